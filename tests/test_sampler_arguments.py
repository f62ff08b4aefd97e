"""A sampler's arguments are the job's: on every member, for a joiner and after a resume."""

import pytest
import torch
from torch.utils.data import DataLoader

import instep.torch
from harness import local_rank, log
from in_process import run_here


def join():
    model = torch.nn.Linear(1, 1)
    return instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=2)


def loop(sampler, until):
    return (step for step, _ in sampler.steps(DataLoader(range(200), batch_sampler=sampler), until))


DIFFERENCES = [{"seed": 8}, {"size": 101}, {"shuffle": False}]


def differ_on_one_of_three(uses_loader):
    with join() as job:
        for difference in [*DIFFERENCES, {}]:
            instep.torch.Sampler(job, 100, seed=7)
            until = job.applied + 1
            for own in (difference if local_rank() == 2 else {}, {}):
                sampler = instep.torch.Sampler(job, **{"size": 100, "seed": 7} | own)
                step = next(loop(sampler, None) if uses_loader else job.steps())
                try:
                    step.advance()
                except instep.MismatchError as error:
                    log("error", rank=local_rank(), step=step.number, text=str(error))
                if job.applied == until:
                    break


@pytest.mark.parametrize("uses_loader", [True, False])
def test_a_member_with_other_arguments_is_named_before_the_step_is_agreed(cluster, uses_loader):
    cluster.run(differ_on_one_of_three, hosts=1, workers=3, args={"uses_loader": uses_loader}, patience=600)
    errors = cluster.events("error")
    assert [(error.rank, error.step) for error in errors] == [(2, 1), (2, 2), (2, 3)]
    for error, own in zip(errors, ["100, seed=8", "101, seed=7", "100, shuffle=False"], strict=True):
        assert f"Sampler(job, {own})" in error.text and "Sampler(job, 100, seed=7)" in error.text
        assert "hint: give the sampler" in error.text


def phases(seeds):
    """Each seed has a sampler of its own, for three steps."""
    with join() as job:
        for phase, seed in enumerate(seeds, 1):
            for step in loop(instep.torch.Sampler(job, 100, seed=seed), 3 * phase):
                if step.commit():
                    log("receipt", step=step.number, seed=seed)


def test_a_resumed_program_may_go_on_to_another_sampler_only_if_it_makes_the_jobs(cluster):
    def run(*seeds):
        host = cluster.host(phases, args={"seeds": seeds}, dir=cluster.dir / "job", restarts=3)
        return host.wait(), host.output()

    assert run(1)[0] == 0
    code, output = run(5, 5)
    assert code != 0 and "restart 1 of" not in output
    assert "has Sampler(job, 100, seed=5), but the job has trained with Sampler(job, 100, seed=1)" in output
    assert run(1, 2)[0] == 0
    assert [(each.step, each.seed) for each in cluster.events("receipt")] == list(enumerate([1, 1, 1, 2, 2, 2], 1))


def endless(seed):
    with join() as job:
        for step in loop(instep.torch.Sampler(job, 100, seed=seed), None):
            if step.commit():
                log("receipt", seed=seed)


def seed_by_rank():
    endless(local_rank())


def test_workers_that_are_seeded_by_rank_fail_at_once(cluster):
    cluster.coordinator(min_workers=2, patience=600, store=cluster.store())
    host = cluster.host(seed_by_rank, 2, restarts=3)
    assert host.wait(120) == 1 and "restart 1 of" not in host.output()
    assert not cluster.events("receipt")


def mix_two_data_sets(seeds):
    with join() as job:
        other = instep.torch.Sampler(job, 50, seed=seeds[local_rank()])
        for step in loop(instep.torch.Sampler(job, 100), job.applied + 2):
            if local_rank() == 0:
                other.index(step.samples[0])
            step.advance()


def test_a_second_sampler_in_the_same_steps_is_compared_too(cluster):
    def run(*seeds):
        host = cluster.host(mix_two_data_sets, 2, {"seeds": seeds}, dir=cluster.dir / "job", min_workers=2)
        return host.wait(), "Sampler(job, 50, seed=2)" in host.output()

    assert [run(1, 2), run(1, 1), run(2, 2)] == [(1, True), (0, False), (1, True)]


def test_a_joiner_with_another_seed_is_refused_and_one_with_the_jobs_takes_part(cluster):
    cluster.coordinator(store=cluster.store(), patience=600)
    first = cluster.host(endless, args={"seed": 1})
    cluster.wait_committed(2, 120)
    wrong, right = (cluster.host(endless, args={"seed": seed}) for seed in (2, 1))
    assert wrong.wait(120) != 0 and "StateMismatch: this worker has Sampler(job, 100, seed=2)" in wrong.output()
    cluster.wait_events("receipt", host=right.name, timeout=120)
    assert first.running and not cluster.events("receipt", seed=2)


def alternate(last, are_made_at_once):
    """Takes turns in passes over two data sets, up to step `last`."""
    with join() as job:
        made = {size: instep.torch.Sampler(job, size) for size in (22, 14) if are_made_at_once}
        until = 0
        for phase, size in enumerate([22, 14, 22, 14]):
            sampler, until = made.get(size) or instep.torch.Sampler(job, size), until + size // 2
            for step, batch in sampler.steps(DataLoader(range(size), batch_sampler=sampler), min(until, last)):
                if step.commit():
                    log("items", phase=phase, items=batch.tolist())


@pytest.mark.parametrize("are_made_at_once", [False, True])
def test_each_phase_is_a_whole_pass_also_through_restarts(cluster, are_made_at_once):
    for last in 14, 18, 36:
        args = {"last": last, "are_made_at_once": are_made_at_once}
        cluster.finish(cluster.host(alternate, args=args, dir=cluster.dir / "job"))
    for phase, size in enumerate([22, 14, 22, 14]):
        assert sorted(item for each in cluster.events("items", phase=phase) for item in each.items) == list(range(size))


def test_the_hint_for_another_sampler_begins_a_whole_pass(cluster):
    def train(size, until, **place):
        with join() as job:
            sampler = instep.torch.Sampler(job, size, **place)
            return [sampler.index(it) for step in loop(sampler, until) if step.commit() for it in step.samples]

    run_here(cluster, lambda: train(20, 3))
    for place in {}, {"begins_at": 4}, {"begins_at": "next"}:
        with pytest.raises(instep.StateMismatch, match="pass begins_at=6 to the new sampler"):
            run_here(cluster, train, {"size": 30, "until": 4, **place})
    with pytest.raises(instep.UsageError, match="is to go on at position 8, but it has a step at 6"):
        run_here(cluster, lambda: train(30, 4, begins_at=8))
    items = run_here(cluster, lambda: train(30, 9, begins_at=6)) + run_here(cluster, lambda: train(30, 18, begins_at=6))
    assert sorted(items) == list(range(30))
