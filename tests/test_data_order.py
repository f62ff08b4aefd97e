"""The order of an `instep.data` set is a part of the job, however the program reads it."""

import gc
import multiprocessing
import os
import re
from pathlib import Path

import numpy as np
import pytest

import instep
from harness import local_rank, log
from in_process import Killed, run_here
from instep.data import Shards
from through_faults import meet_faults, run_through_faults

SHARD = 24
SIZE = 4 * SHARD


def read(shard, start):
    return range(SHARD * shard + start, SHARD * (shard + 1))


def shards(batch, count=4, **options):
    return Shards([SHARD] * count, read, global_batch=batch, micro_batch=2, window=5, **options)


def read_anew(positions, batch, options):
    data = shards(batch, **options)
    return [data[position] for position in positions]


def steps_with_items(way, batch, until, options):
    """Each way yields every step with its items."""
    import torch
    from torch.utils.data import DataLoader

    import instep.torch

    model = torch.nn.Linear(1, 1)
    data = None if way == "made in a child" else shards(batch, **options)
    # It is forked before the worker has the job's state.
    with multiprocessing.get_context("fork").Pool(1) as pool:
        if way == "numpy":
            job = instep.join({}, id, global_batch=batch, micro_batch=2)
        else:
            job = instep.torch.join(model, torch.optim.SGD(model.parameters()), global_batch=batch, micro_batch=2)
        with job:
            if way == "sampler":
                loader = DataLoader(data, batch_sampler=data.sampler(job), num_workers=1, collate_fn=list)
                yield from loader.batch_sampler.steps(loader, until)
                return
            for step in job.steps(until):
                if way == "pool":
                    yield step, pool.map(data.__getitem__, step.samples)
                elif way == "made in a child":
                    yield step, pool.apply(read_anew, (step.samples, batch, options))
                else:
                    yield step, [data[position] for position in step.samples]


def train(cluster, way, batch, until, *, is_killed=False, folder="job", **options):
    items = []
    # This ends the processes of a loader that an earlier error has kept, before the next fork copies their pipes.
    gc.collect()

    def program():
        steps = steps_with_items(way, batch, until, options)
        try:
            for step, own in steps:
                assert step.commit()
                items.extend(own)
                if is_killed and step.number == until:
                    raise Killed
        except BaseException as error:
            steps.throw(error)

    run_here(cluster, program, folder=folder)
    return items


WAYS = ["numpy", "torch", "sampler", "pool", "made in a child"]


@pytest.mark.parametrize("way", WAYS)
def test_a_pass_keeps_the_batch_sizes_that_it_began_with(cluster, way):
    items = train(cluster, way, 4, 6, is_killed=True)
    items += train(cluster, way, 8, 9)
    items += train(cluster, way, 12, 15, is_killed=True)
    items += train(cluster, way, 6, 43)
    orders = [shards(batch) for batch in (4, 12, 6)]
    assert items == [orders[position // SIZE][position] for position in range(3 * SIZE)]


@pytest.mark.parametrize("way", WAYS)
def test_other_shards_are_refused_and_the_hint_begins_a_whole_pass(cluster, way):
    train(cluster, way, 4, 7)
    with pytest.raises(instep.StateMismatch, match="trained twice") as refusal:
        train(cluster, way, 4, 8, count=5)
    begins_at = int(re.search(r"pass begins_at=(\d+) to the new data set", str(refusal.value))[1])
    with pytest.raises(instep.StateMismatch, match=f"begins_at={begins_at} "):
        train(cluster, way, 4, 8, count=5, begins_at=begins_at - 4)
    items = train(cluster, way, 4, 13, is_killed=True, count=5, begins_at=begins_at)
    for options in {}, {"count": 5}:
        with pytest.raises(instep.StateMismatch, match="trained twice"):
            train(cluster, way, 4, 14, **options)
    items += train(cluster, way, 8, 25, count=5, begins_at=begins_at)
    assert sorted(items) == list(range(5 * SHARD))


def test_the_order_holds_when_the_program_changes_how_it_reads(cluster):
    items = train(cluster, "numpy", 4, 6, folder="numpy")
    items += train(cluster, "numpy", 8, 15, folder="numpy")
    assert train(cluster, "torch", 4, 6) + train(cluster, "sampler", 8, 15) == items


def test_a_fork_of_a_kept_step_has_the_order_of_that_step(cluster):
    def run(folder, batch, until, **flags):
        args = {"batch": batch, "until": until, "name": folder}
        cluster.finish(cluster.host(log_items, 2, args, dir=cluster.dir / folder, min_workers=2, patience=600, **flags))

    run("old", 4, 30, keep_every=6)
    result = cluster.command("fork", "--from", cluster.dir / "old", "--step", 6, "--dir", cluster.dir / "new")
    assert result.returncode == 0, result.stderr
    run("new", 8, 27)
    items = {position: item for each in cluster.events("items", job="new") for position, item in each.items}
    orders = shards(4), shards(8)
    assert items == {position: orders[position // SIZE][position] for position in range(24, 2 * SIZE)}


def log_items(batch, until, name="", by_rank=(), is_spawned=False):
    data = shards(batch, **by_rank[local_rank()] if by_rank else {})
    with instep.join({}, id, global_batch=batch, micro_batch=2) as job:
        pool = multiprocessing.get_context("spawn").Pool(1) if is_spawned else None
        for step in job.steps(until):
            items = list((pool.map if pool else map)(data.__getitem__, step.samples))
            if step.commit():
                log("items", job=name, items=list(zip(step.samples, items, strict=True)))


def test_a_spawned_process_follows_the_order(cluster):
    for batch, until in (4, 6), (8, 15):
        args = {"batch": batch, "until": until, "is_spawned": True}
        cluster.finish(cluster.host(log_items, args=args, dir=cluster.dir / "job", patience=600))
    assert [item for each in cluster.events("items") for _, item in each.items] == list(shards(4))


@pytest.mark.parametrize("other", [{"seed": 1}, {"count": 5}])
def test_members_with_other_data_commit_no_step(cluster, other):
    args = {"batch": 4, "until": 3, "by_rank": [{}, other]}
    host = cluster.host(log_items, 2, args, min_workers=2, patience=600, restarts=3)
    assert host.wait(240) != 0 and "and another reads the data set" in host.output()
    assert not cluster.events("items") and "restart 1 of" not in host.output()


def endless(count):
    data = shards(4, count)
    with instep.join({}, id, batch=2) as job:
        for step in job.steps():
            items = [data[position] for position in step.samples]
            if step.commit():
                log("items", count=count, items=list(zip(step.samples, items, strict=True)))


def test_a_joiner_with_other_shards_is_refused_and_one_with_the_jobs_takes_part(cluster):
    cluster.coordinator(store=cluster.store(), patience=600)
    first = cluster.host(endless, args={"count": 4})
    cluster.wait_committed(2, 120)
    wrong = cluster.host(endless, args={"count": 5})
    assert wrong.wait(120) != 0 and "StateMismatch: this worker reads the data set" in wrong.output()
    right = cluster.host(endless, args={"count": 4})
    cluster.wait_events("items", host=right.name, timeout=120)
    assert first.running and not cluster.events("items", count=5)
    data = shards(4)
    assert all(data[position] == item for each in cluster.events("items") for position, item in each.items)


def test_other_shards_may_enter_with_a_new_sampler(cluster):
    import torch

    import instep.torch

    def program(count, until, **place):
        data, model = shards(4, count), torch.nn.Linear(1, 1)
        with instep.torch.join(model, torch.optim.SGD(model.parameters()), global_batch=4) as job:
            sampler = instep.torch.Sampler(job, len(data), **place)
            loader = torch.utils.data.DataLoader(data, batch_sampler=sampler, collate_fn=list)
            return [item for step, batch in sampler.steps(loader, until) if step.commit() for item in batch]

    run_here(cluster, lambda: program(1, 3))
    with pytest.raises(instep.StateMismatch, match="pass begins_at=12 to the new sampler"):
        run_here(cluster, lambda: program(2, 15))
    assert sorted(run_here(cluster, lambda: program(2, 15, begins_at=12))) == list(range(2 * SHARD))


def with_sizes_by_rank(batches):
    data = shards(batches[local_rank()])
    with instep.join({}, id, global_batch=8, micro_batch=2) as job:
        for step in job.steps(job.applied + 3 if len(set(batches)) == 1 else None):
            items = [data[position] for position in step.samples]
            if step.commit():
                log("items", items=items)


def test_members_that_would_begin_a_pass_with_different_sizes_are_refused(cluster):
    options = {"dir": cluster.dir / "job", "min_workers": 2, "patience": 600, "restarts": 0}
    cluster.finish(cluster.host(with_sizes_by_rank, 2, {"batches": [4, 4]}, **options))
    host = cluster.host(with_sizes_by_rank, 2, {"batches": [6, 8]}, **options)
    assert host.wait(240) != 0 and "different batch sizes" in host.output()
    assert sorted(item for each in cluster.events("items") for item in each.items) == list(range(SIZE))


def count_uses():
    is_resumed = Path(os.environ["HARNESS_DIR"], "first run").exists()
    data, state = shards(batch := 12 if is_resumed else 4), {"uses": np.zeros(SIZE, np.int64)}

    def apply(update):
        state["uses"] += update["uses"]

    log("joining")
    with instep.join(state, apply, global_batch=batch, micro_batch=2, samples=2 * SIZE) as job:
        for step in job.steps():
            if step.number == 16:
                Path(os.environ["HARNESS_DIR"], "first run").touch()
            meet_faults(step.number, (3, 6, 16), job.excuse)
            step.submit("uses", np.bincount([data[it] for it in step.samples], minlength=SIZE), "sum")
            step.advance()
    log("end", uses=state["uses"].tolist(), steps=job.applied)


@pytest.mark.timeout(900)
def test_a_batch_that_grows_at_a_blackout_uses_each_item_once_in_each_pass(cluster):
    run_through_faults(cluster, count_uses, {}, (3, 6, 16))
    assert [(each.uses, each.steps) for each in cluster.events("end")] == [([2] * SIZE, 26)] * 2


def test_a_set_that_is_only_evaluated_may_change(cluster):
    def program(until, count):
        data, held_out = shards(4), shards(2, count, seed=1)
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(until):
                items.extend(data[position] for position in step.samples)
                assert step.commit()
                held_out[0]
                job.evaluate(lambda share: {"sum": sum(held_out[it] for it in share)}, len(held_out))

    items = []
    for until, count in (9, 1), (24, 2):
        run_here(cluster, program, {"until": until, "count": count})
    assert sorted(items) == list(range(SIZE))


def test_each_of_many_sets_that_take_turns_is_the_jobs(cluster):
    def program(until, batch, last_seed=11):
        sets = [shards(batch, 1, seed=seed) for seed in [*range(11), last_seed]]
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(until):
                step.use(*sets)
                own = [(it % 12, sets[it % 12][it // 12]) for it in step.samples]
                assert step.commit()
                items.extend(own)

    items = []
    run_here(cluster, program, {"until": 30, "batch": 4})
    with pytest.raises(instep.StateMismatch, match="trained twice"):
        run_here(cluster, program, {"until": 72, "batch": 4, "last_seed": 12})
    run_here(cluster, program, {"until": 72, "batch": 6})
    assert sorted(items) == [(each, item) for each in range(12) for item in range(SHARD)]


def test_a_resumed_program_may_leave_out_the_sets_that_the_job_has_gone_on_from(cluster):
    def program(epochs, last):
        with instep.join({}, id, global_batch=8) as job:
            for epoch in epochs:
                data = shards(8, 1, seed=epoch)
                for step in job.steps(min(3 * epoch + 3, last)):
                    items.extend(data[position] for position in step.samples)
                    assert step.commit()

    items = []
    run_here(cluster, program, {"epochs": range(3), "last": 7})
    run_here(cluster, program, {"epochs": range(2, 4), "last": 12})
    assert sorted(items) == sorted([*range(SHARD)] * 4)


def test_more_shards_are_refused_after_a_whole_pass_too(cluster):
    train(cluster, "numpy", 4, SIZE // 4)
    with pytest.raises(instep.StateMismatch, match=f"begins_at={SIZE} "):
        train(cluster, "numpy", 4, SIZE // 4 + 1, count=5)


def test_sets_that_differ_only_in_their_batch_sizes_must_keep_those(cluster):
    def program(until, batch, sizes):
        sets = [shards(size) for size in sizes]
        with instep.join({}, id, global_batch=batch) as job:
            for step in job.steps(until):
                step.use(*sets)
                own = [(it % 2, sets[it % 2][it // 2]) for it in step.samples]
                assert step.commit()
                items.extend(own)

    items = []
    run_here(cluster, program, {"until": 6, "batch": 8, "sizes": (4, 8)})
    with pytest.raises(instep.StateMismatch, match="global_batch=4, micro_batch=2 and global_batch=8, micro_batch=2"):
        run_here(cluster, program, {"until": 15, "batch": 16, "sizes": (8, 16)})
    run_here(cluster, program, {"until": 15, "batch": 16, "sizes": (4, 8)})
    assert sorted(items) == [(each, item) for each in range(2) for item in range(SIZE)]


def with_a_set_on_one_worker():
    held_out = shards(2) if local_rank() else None
    with instep.join({}, lambda update: log("names", names=list(update)), batch=1) as job:
        for step in job.steps(3):
            step.submit("loss", 1.0)
            if step.advance() and held_out:
                held_out[0]


def test_a_worker_may_have_a_set_that_the_others_lack(cluster):
    cluster.finish(cluster.host(with_a_set_on_one_worker, 2, min_workers=2, patience=600, restarts=0))
    assert [each.names for each in cluster.events("names")] == [["loss"]] * 6


def test_a_worker_without_samples_reads_nothing_before_the_beginning():
    import torch

    import instep.torch

    data, model = shards(4, begins_at=8), torch.nn.Linear(1, 1)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), global_batch=4, start_step=2) as job:
        sampler = data.sampler(job)
        loader = torch.utils.data.DataLoader(data, batch_sampler=sampler, collate_fn=list)
        step = next(steps := job.steps())
        step.samples.clear()
        sampler._begin_step(step)
        assert sampler._fetch(step, loader, None)[1] is None
        steps.close()


def test_a_position_before_the_beginning_is_an_error():
    with pytest.raises(instep.UsageError, match="position 7 comes before this data set"):
        shards(4, begins_at=8)[7]
