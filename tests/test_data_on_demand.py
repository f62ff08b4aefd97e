"""A program with an `instep.data` set for each file or epoch states them all, or is told to."""

import functools

import pytest

import instep
from harness import log
from in_process import run_here
from instep.data import Shards

SIZE = 24


@pytest.fixture(autouse=True)
def forget_earlier_sets():
    """An earlier test's error may keep its data sets alive, and they would count as made."""
    instep._sampling.board._entries.clear()


def shards(batch, seed):
    return Shards([SIZE], lambda _, start: range(start, SIZE), global_batch=batch, micro_batch=2, window=3, seed=seed)


def train(until, batch=10, kind="file", ahead=0, evaluated=(), first_seed=0, states=True):
    """The batch doesn't divide a set, so some steps read two."""
    held_out, made = shards(2, 99), functools.cache(lambda number: shards(batch, first_seed + number))

    def item(position):
        return made(position // SIZE)[position % SIZE if kind == "file" else position]

    with instep.join({}, id, global_batch=batch) as job:
        for step in job.steps(until):
            if states:
                step.use(*map(made, range(12)))
            items = list(map(item, step.samples))
            for samples in job.upcoming(ahead):
                list(map(item, samples))
            if step.number in evaluated:
                held_out[5]
            if step.commit():
                log("items", items=items)


def check_passes(cluster, count):
    assert sorted(item for each in cluster.events("items") for item in each.items) == sorted([*range(SIZE)] * count)


@pytest.mark.parametrize("kind", ["file", "epoch"])
@pytest.mark.parametrize("ahead", [0, 1])
def test_a_program_that_goes_from_set_to_set_is_told_to_state_them_and_then_resumes_anywhere(cluster, kind, ahead):
    with pytest.raises(instep.UsageError, match=r"step.use\(first, second\)"):
        run_here(cluster, train, {"until": 3, "kind": kind, "ahead": ahead, "states": False})
    for until in 3, 6, 12, 24:
        run_here(cluster, train, {"until": until, "kind": kind, "ahead": ahead})
    check_passes(cluster, 10)


def test_a_program_that_reads_ahead_may_resume_where_a_set_begins(cluster):
    run_here(cluster, train, {"until": 6, "batch": 4})
    run_here(cluster, train, {"until": 12, "batch": 4, "ahead": 2})
    check_passes(cluster, 2)


def test_a_held_out_set_may_be_read_in_a_step(cluster):
    """In step 2, only the second worker has made the second set."""
    args = {"batch": 16, "evaluated": [1, 3]}
    cluster.finish(cluster.host(train, 2, args | {"until": 2}, dir=cluster.dir / "job", min_workers=2, patience=600))
    run_here(cluster, train, args | {"until": 6})
    check_passes(cluster, 4)


def test_a_set_goes_on_after_a_pass_at_whose_end_another_was_made(cluster):
    def program(until):
        data = shards(4, 0)
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(until):
                items = [data[it] for it in step.samples]
                if step.number == SIZE // 4:
                    shards(2, 99)[5]
                assert step.commit()
                log("items", items=items)

    for until in SIZE // 4, SIZE // 2:
        run_here(cluster, program, {"until": until})
    check_passes(cluster, 2)


@pytest.mark.parametrize("until", [1, 3, 6])
def test_another_set_is_refused_in_the_middle_of_a_pass(cluster, until):
    run_here(cluster, train, {"until": until, "batch": 10})
    with pytest.raises(instep.StateMismatch, match="trained twice"):
        run_here(cluster, train, {"until": until + 1, "first_seed": 100})


def test_sets_may_be_read_ahead_between_steps(cluster):
    def program(until, states):
        made = functools.cache(lambda number: shards(4, number))
        item = functools.cache(lambda position: made(position // SIZE)[position % SIZE])
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(until):
                if states:
                    step.use(*map(made, range(3)))
                items = list(map(item, step.samples))
                assert step.commit()
                log("items", items=items)
                for samples in job.upcoming(2):
                    list(map(item, samples))

    with pytest.raises(instep.UsageError, match=r"step.use\(first, second\)"):
        run_here(cluster, program, {"until": 8, "states": False})
    for until in 8, 12:
        run_here(cluster, program, {"until": until, "states": True})
    check_passes(cluster, 2)
