"""The job's plan of its data holds through losses, retries and every kind of worker, and each refusal's hint works."""

import gc
import os
import re
import signal

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, DataLoader

import instep.torch
from harness import await_flag, first_to, log
from in_process import Killed, run_here
from instep.data import Shards, mix

SIZE = 28


@pytest.fixture(autouse=True)
def forget_the_last_job():
    """A process keeps the plan of a job that it has left, and that decides what its data sets give."""
    instep._sampling.board.begin_job()


def numbers(number, batch=4, **options):
    def read(shard, start):
        return range(100 * number + 7 * shard + start, 100 * number + 7 * shard + 7)

    return Shards([7] * 4, read, **{"global_batch": batch, "micro_batch": 2, "window": 3, "seed": number} | options)


def mixed(position, batch=4):
    return mix([numbers(0, batch), numbers(1, batch)], {0: [1, 0], position: [1, 1]})


def join(local_steps=None, **options):
    model = torch.nn.Linear(1, 1)
    outer = local_steps and torch.optim.SGD(model.parameters())
    options = {"global_batch": 4, "local_steps": local_steps, "outer_optimizer": outer} | options
    return instep.torch.join(model, torch.optim.SGD(model.parameters()), **options)


def run(cluster, program, **args):
    """The data sets of an earlier run would count as made."""
    gc.collect()
    instep._sampling.board._entries.clear()
    return run_here(cluster, program, args)


def take(step, items):
    if step.commit():
        log("items", pairs=list(zip(step.samples, items, strict=True)))


def by_index(job, data, until, states=None):
    for step in job.steps(until):
        if states is not None:
            step.use(*states)
        take(step, [data[position] for position in step.samples])


def trained(cluster):
    return dict(sorted(tuple(pair) for each in cluster.events("items") for pair in each.pairs))


def assert_whole_passes(items, *sets):
    for number in sets:
        own = [item for item in items if item // 100 == number]
        assert len(own) >= SIZE
        assert len({(count // SIZE, item) for count, item in enumerate(own)}) == len(own)


@pytest.mark.parametrize("from_a_checkpoint", [False, True])
def test_a_first_sampler_begins_a_pass_where_the_job_stands(from_a_checkpoint):
    with join(start_step=3 * from_a_checkpoint) as job:
        for step in job.steps(3):
            step.commit()
        sampler = instep.torch.Sampler(job, SIZE, begins_at="next")
        steps = sampler.steps(DataLoader(range(SIZE), batch_sampler=sampler), 10)
        assert sorted(item for step, batch in steps if step.commit() for item in batch.tolist()) == list(range(SIZE))


@pytest.mark.parametrize("first", [numbers, lambda _: range(100)])
def test_a_second_set_may_not_begin_in_mid_pass(cluster, first):
    def program(**beginning):
        with instep.join({}, id, global_batch=4) as job:
            by_index(job, first(0), 3)
            by_index(job, numbers(1, **beginning), 10)

    with pytest.raises(instep.StateMismatch, match="pass begins_at=12 to the new data set"):
        run(cluster, program)
    run(cluster, program, begins_at=12)
    assert_whole_passes(trained(cluster).values(), 1)


def test_sets_that_look_alike_are_told_apart_by_begins_at_and_by_their_places_in_a_mix(cluster):
    def program(until, is_stale=False):
        first, third = numbers(0), numbers(2, seed=0)
        data = first if is_stale else mix([first, numbers(1, seed=0)], {0: [1, 0], 10: [1, 2]})
        later = data if is_stale else numbers(2, seed=0, begins_at=80)
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(until):
                take(step, [(data if position < 80 else later)[position] for position in step.samples])
        del third

    for until in 6, 21:
        run(cluster, program, until=until)
        with pytest.raises(instep.StateMismatch):
            run(cluster, program, until=30, is_stale=True)
    run(cluster, program, until=30)
    assert_whole_passes(trained(cluster).values(), 0, 1, 2)


def test_a_set_that_was_shuffled_goes_into_a_mix_with_a_new_pass(cluster):
    def shuffled():
        data, shuffle = numbers(0), instep.torch.Shuffle(SIZE)
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(3):
                assert [data[shuffle(position)] for position in step.samples] and step.commit()

    def in_a_mix(until, **beginning):
        data = mix([numbers(0, **beginning), numbers(1)], {0: [1, 0], 20: [1, 1]})
        with instep.join({}, id, global_batch=4) as job:
            by_index(job, data, until, [data] if beginning else None)

    run(cluster, shuffled)
    with pytest.raises(instep.StateMismatch, match=r"pass begins_at=12 to that set.*step.use\(data\)"):
        run(cluster, in_a_mix, until=8)
    for until in 8, 20:
        run(cluster, in_a_mix, until=until, begins_at=12)
    assert_whole_passes(trained(cluster).values(), 0, 1)


def test_a_set_that_is_read_at_other_positions_keeps_its_sizes(cluster):
    def program(until, batch):
        data = numbers(0, batch)
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(until):
                take(step, [(data[2 * position], data[2 * position + 1]) for position in step.samples])

    run(cluster, program, until=1, batch=4)
    with pytest.raises(instep.StateMismatch, match="their sizes, which are global_batch=4, micro_batch=2"):
        run(cluster, program, until=5, batch=8)
    for until, batch in (5, 4), (12, 8):
        run(cluster, program, until=until, batch=batch)
    assert [item for pair in trained(cluster).values() for item in pair] == list(map(numbers(0).__getitem__, range(96)))


def test_a_further_set_is_compared_beside_a_sampler_and_may_be_left_out(cluster):
    def program(until, seed=1, states=True, is_left_out=False):
        data, labels = numbers(0), numbers(1, seed=seed)
        with join() as job:
            sampler = data.sampler(job)
            for step, items in sampler.steps(DataLoader(data, batch_sampler=sampler, collate_fn=list), until):
                if states:
                    step.use(data, *[labels] * (not is_left_out))
                labels[step.samples[0]]
                take(step, items)

    with pytest.raises(instep.UsageError, match=re.escape("step.use(first, second)")):
        run(cluster, program, until=3, states=False)
    run(cluster, program, until=3)
    with pytest.raises(instep.StateMismatch, match=re.escape("leave them out of step.use()")):
        run(cluster, program, until=5, seed=2)
    run(cluster, program, until=5, is_left_out=True)
    run(cluster, program, until=8, seed=2, is_left_out=True)
    assert_whole_passes(trained(cluster).values(), 0)


def test_step_use_takes_only_data_sets_and_only_in_its_step():
    with instep.join({}, id, global_batch=4) as job:
        data = numbers(0)
        for step in job.steps(1):
            with pytest.raises(instep.UnsupportedType, match="not a list"):
                step.use([data])
            step.use(data)
            step.commit()
            with pytest.raises(instep.UsageError, match="after the step had ended"):
                step.use(data)


def test_a_first_step_that_makes_both_its_data_and_a_held_out_mix_states_the_data(cluster):
    def program(until):
        data = None
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(until):
                if step.number % 3 == 0:
                    mix([numbers(1), numbers(2)])[0]
                data = data or numbers(0)
                take(step, [data[position] for position in step.samples])

    for until in 2, 5, 8:
        run(cluster, program, until=until)
    assert_whole_passes(trained(cluster).values(), 0)


def test_samplers_that_are_only_asked_for_indexes_take_turns_too():
    sets, items = [numbers(0), numbers(1)], []
    with join() as job:
        samplers = [data.sampler(job) for data in sets]
        for step in job.steps(30):
            turn = step.number // 3 % 2
            items += [sets[turn][samplers[turn].index(position)] for position in step.samples]
            with pytest.raises(instep.UsageError, match="only one can have its positions"):
                samplers[1 - turn].index(step.samples[0])
            assert step.advance()
    assert_whole_passes(items, 0, 1)


def read_shard(shard, start):
    return range(7 * shard + start, 7 * shard + 7)


def read_other_shard(shard, start):
    return range(100 + 7 * shard + start, 107 + 7 * shard)


def with_two_loaders(method):
    sets = [Shards([7] * 4, read, window=3, seed=seed) for seed, read in enumerate([read_shard, read_other_shard])]
    with join() as job:
        options = {"num_workers": 1, "prefetch_factor": 4, "collate_fn": list, "multiprocessing_context": method}
        loaders = [DataLoader(it, batch_sampler=it.sampler(job), **options) for it in (sets[0], mix(sets, [1, 2]))]
        loops = [loader.batch_sampler.steps(loader) for loader in loaders]
        for turn in [0, 0, 1, 1, 1, 0, 1] * 5:
            take(*next(loops[turn]))
        for loop in loops:
            loop.close()


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_loaders_that_fetch_ahead_follow_a_set_in_and_out_of_a_mix(cluster, method):
    cluster.finish(cluster.host(with_two_loaders, args={"method": method}, patience=600))
    assert_whole_passes(trained(cluster).values(), 0, 1)


def test_a_stage_enters_with_a_step_that_is_aborted_first_and_then_undone(cluster):
    def program(until, position):
        data, state, has_aborted = mixed(position), {"w": np.zeros(2)}, False

        def apply(update):
            state["w"] += update["grad/w"]

        with instep.join(state, apply, global_batch=4) as job:
            for step in job.steps(until):
                items = [data[each] for each in step.samples]
                step.submit("grad/w", np.full(2, np.nan if step.number == 3 else 1.0))
                if step.number == 3 and not has_aborted:
                    has_aborted = True
                    step.abort()
                take(step, items)
                if job.applied == 3:
                    raise Killed

    run(cluster, program, until=3, position=10)
    with pytest.raises(instep.StateMismatch, match="under position 12 or later"):
        run(cluster, program, until=20, position=12)
    run(cluster, program, until=20, position=10)
    assert list(trained(cluster).values()) == list(map(mixed(10).__getitem__, range(80)))


def losing_one(position, lost, **sizes):
    data = mixed(position)
    with instep.join({}, id, **sizes) as job:
        for step in job.steps(20):
            items = [data[each] for each in step.samples]
            if lost in step.samples and first_to("die"):
                os.kill(os.getpid(), signal.SIGKILL)
            step.submit("sum", sum(items), "sum")
            if receipt := step.commit():
                log("items", pairs=[(each, data[each]) for each in receipt.samples])


@pytest.mark.parametrize(
    "sizes, position, lost",
    [({"batch": 2}, 28, 28), ({"batch": 2}, 27, 24), ({"global_batch": 6, "additive": True}, 27, 26)],
)
def test_a_worker_may_be_lost_in_the_step_that_changes_the_weights(cluster, sizes, position, lost):
    args = {"position": position, "lost": lost} | sizes
    host = cluster.host(losing_one, 3, args, min_workers=2, restarts=1, patience=600)
    assert host.wait(120) == 0 and "mismatch" not in host.output().lower()
    items, data = trained(cluster), mixed(position)
    assert len(items) >= 80 and items == {each: data[each] for each in range(len(items))}


def with_few_samples(until, is_torch=False):
    data, _held_out = mixed(9, 2), numbers(2)
    with (join if is_torch else lambda **sizes: instep.join({}, id, **sizes))(global_batch=2, micro_batch=2) as job:
        by_index(job, data, until)


def test_members_without_samples_follow_the_plan_although_they_are_the_majority(cluster):
    for until in 3, 40:
        options = {"dir": cluster.dir / "job", "min_workers": 3, "patience": 600, "restarts": 0}
        cluster.finish(cluster.host(with_few_samples, 3, {"until": until}, **options))
    assert list(trained(cluster).values()) == list(map(mixed(9, 2).__getitem__, range(80)))


def in_a_rollout(kind, is_stale):
    data = numbers(0, 8) if is_stale else mixed(42, 8)
    sizes = {"global_batch": 4 if kind == "idle process" else 8, "micro_batch": 2}
    with join(2, **sizes) if kind == "diloco" else instep.join({}, id, **sizes) as job:
        sampler = data.sampler(job) if kind == "diloco" else None
        loader = sampler and DataLoader(data, batch_sampler=sampler, collate_fn=list)
        for step, items in sampler.steps(loader, 24) if sampler else ((each, None) for each in job.steps(24)):
            pairs = list(zip(step.samples, items or [data[position] for position in step.samples], strict=True))
            log("read", step=getattr(step, "outer_number", step.number), pairs=pairs)
            if receipt := step.commit():
                log("receipt", step=receipt.step)


@pytest.mark.parametrize("kind, processes", [("diloco", None), ("group", 2), ("idle process", 2)])
def test_a_stale_host_trains_up_to_the_new_weights_and_is_refused_there(cluster, kind, processes):
    cluster.coordinator(store=cluster.store(), min_workers=2, patience=600)
    stale, new = (cluster.host(in_a_rollout, 1, {"kind": kind, "is_stale": it}, processes=processes) for it in (1, 0))
    assert stale.wait(120) == 1 and "this worker lacks them" in stale.output()
    cluster.operate("resize", "--min-workers", 1)
    cluster.finish(new)
    steps = {each.step for each in cluster.events("receipt", host=stale.name)}
    assert steps
    read = [*cluster.events("read", host=new.name), *(it for it in cluster.events("read") if it.step in steps)]
    items, data = {position: item for each in read for position, item in each.pairs}, mixed(42, 8)
    assert len(items) >= 96 and items == {position: data[position] for position in range(len(items))}


def test_a_trainer_compares_the_sets_inside_its_data_set(cluster):
    import lightning

    from instep.lightning import InstepStrategy

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(1, 1)

        def training_step(self, batch, _):
            items.extend(batch.tolist())
            return self.layer(torch.ones(1)).sum()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    def fit(until, seed=1, batch=4):
        quiet = dict.fromkeys(["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"], False)
        loader = DataLoader(ConcatDataset([numbers(0, batch), numbers(1, seed=seed)]), batch_size=4, shuffle=True)
        lightning.Trainer(strategy=InstepStrategy(), max_steps=until, **quiet).fit(Model(), loader)

    items = []
    run(cluster, fit, until=5)
    with pytest.raises(instep.StateMismatch, match="same data"):
        run(cluster, fit, until=14, seed=2)
    del items[20:]
    run(cluster, fit, until=14, batch=8)
    assert len(set(items)) == len(items) == 2 * SIZE


def test_a_run_may_begin_with_a_step_that_reads_nothing(cluster):
    def program(until):
        data = mixed(10)
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(until):
                take(step, [-1 if step.number == 5 else data[position] for position in step.samples])

    for until in 4, 8:
        run(cluster, program, until=until)
    assert list(trained(cluster).values())[20:] == list(map(mixed(10).__getitem__, range(20, 32)))


def test_a_false_statement_is_refuted(cluster):
    def program(named):
        sets = [numbers(0), numbers(1)]
        with instep.join({}, id, global_batch=4) as job:
            by_index(job, sets[0], 7, [sets[named]])

    with pytest.raises(instep.UsageError, match="name the data that it trains on"):
        run(cluster, program, named=1)
    run(cluster, program, named=0)
    assert_whole_passes(trained(cluster).values(), 0)


def test_local_steps_may_be_cut_into_loops_and_read_held_out_data_between_them():
    data, held_out, items = mixed(10), numbers(2), []
    with join(3) as job:
        for last in 2, 7, 12:
            for step in job.steps():
                items += [data[position] for position in step.samples]
                step.advance()
                held_out[0]
                if step.number == last:
                    break
    assert items == list(map(mixed(10).__getitem__, range(48)))


def test_a_mix_that_follows_another_sampler_begins_a_pass_of_each_set():
    data = mix([numbers(0), numbers(1)])
    with join() as job:
        first = instep.torch.Sampler(job, 50)
        assert all(step.commit() for step, _ in first.steps(DataLoader(range(50), batch_sampler=first), 3))
        loader = DataLoader(data, batch_sampler=data.sampler(job), collate_fn=list)
        items = [item for step, batch in loader.batch_sampler.steps(loader, 17) if step.commit() for item in batch]
    assert_whole_passes(items, 0, 1)


def test_sets_of_a_mix_that_share_an_order_cannot_begin_a_pass_with_different_sizes(cluster):
    def program(batch):
        data = mix([numbers(0), numbers(1, batch, seed=0)], {0: [1, 0], 10: [1, 1]})
        with instep.join({}, id, global_batch=4) as job:
            by_index(job, data, 30)

    with pytest.raises(instep.StateMismatch, match="give them the same"):
        run(cluster, program, batch=8)
    run(cluster, program, batch=4)
    assert_whole_passes(trained(cluster).values(), 0, 1)


def with_a_pause(is_new):
    data = mixed(66) if is_new else numbers(0)
    with instep.join({}, id, global_batch=4) as job:
        by_index(job, data, 13)
        log("waiting")
        job.excuse(120)
        await_flag("go on")
        job.excuse(0)
        by_index(job, data, 20)


def test_a_version_on_trial_cannot_end_the_others_with_its_weights(cluster):
    cluster.coordinator(store=cluster.store(), patience=600)
    old = cluster.host(with_a_pause, args={"is_new": False}, program_version="old")
    cluster.wait_events("waiting")
    # So the new version takes part before its weights begin, and too briefly to be proved.
    cluster.operate("resize", "--min-workers", 2)
    new = cluster.host(with_a_pause, args={"is_new": True}, program_version="new")
    cluster.flag("go on")
    assert new.wait(120) == 1 and "StateMismatch" in new.output() and cluster.events("items", host=new.name)
    cluster.operate("resize", "--min-workers", 1)
    cluster.finish(old)
    assert list(trained(cluster).values()) == list(map(numbers(0).__getitem__, range(80)))


def test_a_loop_on_its_own_arrays_says_that_its_held_out_set_is_not_the_jobs(cluster):
    def program(until, seed, states):
        held_out = numbers(0, seed=seed)
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(until):
                if states:
                    step.use()
                if step.number % 3 == 0:
                    list(held_out)
                take(step, step.samples)

    with pytest.raises(instep.UsageError, match=re.escape("call step.use() if that leaves none")):
        run(cluster, program, until=4, seed=0, states=False)
    for until in 5, 9:
        run(cluster, program, until=until, seed=until, states=True)
    assert list(trained(cluster)) == list(range(36))


def by_sampler(job, data, until, **keywords):
    sampler = data.sampler(job, **keywords)
    for step, items in sampler.steps(DataLoader(data, batch_sampler=sampler, collate_fn=list), until):
        take(step, items)


def test_a_run_that_leaves_out_finished_epochs_is_told_to_make_their_sets(cluster):
    def program(until, makes_all=False):
        with join() as job:
            for epoch in range(2):
                data = numbers(epoch) if makes_all else None
                if job.applied < 7 * (epoch + 1) <= until:
                    by_sampler(job, data or numbers(epoch), 7 * (epoch + 1))

    run(cluster, program, until=7)
    with pytest.raises(instep.StateMismatch, match="make the sets of finished epochs too"):
        run(cluster, program, until=14)
    run(cluster, program, until=14, makes_all=True)
    assert_whole_passes(trained(cluster).values(), 0, 1)


@pytest.mark.parametrize("of_sets, of_sampler", [(44, 20), (None, 0)])
def test_a_mix_that_took_over_before_a_checkpoint_is_refused_and_its_hints_work(cluster, of_sets, of_sampler):
    def make(begins_at):
        return mix([numbers(number, begins_at=begins_at) for number in range(2)])

    def program(of_sets, of_sampler):
        with join(start_step=11) as job:
            by_sampler(job, make(of_sets), 30, begins_at=of_sampler)

    counted_from_zero = {position: make(None)[position] for position in range(44, 120)}
    with pytest.raises(instep.UsageError, match=r"begins_at=44 to each set(.|\n)*begins_at=0 to its sampler"):
        run(cluster, program, of_sets=None, of_sampler=20)
    run(cluster, program, of_sets=of_sets, of_sampler=of_sampler)
    if of_sets:
        assert_whole_passes(trained(cluster).values(), 0, 1)
    else:
        assert trained(cluster) == counted_from_zero


def test_a_mix_is_not_moved_away_from_one_beside_it(cluster):
    def make(number, first, begins_at):
        def read(shard, start):
            return range(first + 7 * shard + start, first + 7 * shard + 7)

        return Shards([7] * 4, read, window=3, seed=number, begins_at=begins_at, _content=first + 1)

    def program(begins_at):
        inputs, targets = (mix([make(it, 100 * it + first, begins_at) for it in range(2)]) for first in (0, 1000))
        with join() as job:
            by_sampler(job, make(0, 0, None), 3)
            for step in job.steps(20):
                step.use(inputs, targets)
                take(step, [targets[position] - inputs[position] for position in step.samples])

    with pytest.raises(instep.StateMismatch, match="pass begins_at=12 to the sets of both mixes"):
        run(cluster, program, begins_at=None)
    run(cluster, program, begins_at=12)
    assert list(trained(cluster).values())[12:] == [1000] * 68


def test_a_set_with_other_items_takes_a_place_only_between_passes_or_with_a_seed(cluster):
    def program(seed):
        with join() as job:
            for number, until, its_seed in (0, 7, 0), (1, 10, 0), (2, 17, seed):
                by_sampler(job, numbers(number, seed=its_seed, _items=number + 1), until)
            by_sampler(job, numbers(1, seed=0, _items=2), 21)

    with pytest.raises(instep.StateMismatch, match="give this set a seed of its own"):
        run(cluster, program, seed=0)
    run(cluster, program, seed=1)
    assert_whole_passes(trained(cluster).values(), 0, 1, 2)
