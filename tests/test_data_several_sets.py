"""Several `instep.data` sets in one job: two that differ only in their batch sizes, many at once, and successors."""

import pytest

import instep
from harness import local_rank, log
from in_process import run_here
from instep.data import Shards

SIZE = 24


def shards(batch, seed=0, size=SIZE):
    return Shards([size], lambda _, start: range(start, size), global_batch=batch, micro_batch=2, seed=seed)


def run(cluster, program, **args):
    """An earlier error may keep its data sets alive, and they would count as made."""
    instep._sampling.board._entries.clear()
    run_here(cluster, program, args)


def used(cluster):
    return sorted(tuple(item) for each in cluster.events("items") for item in each.items)


def in_turns(until, sizes, turns="01", is_copied=False):
    """Each step reads one of the sets. A job that reads copies saves no order, like one of an earlier release."""
    sets = [list(shards(size)) if is_copied else shards(size) for size in sizes]
    turns *= 24
    with instep.join({}, id, global_batch=4) as job:
        for step in job.steps(until):
            turn = turns[step.number - 1]
            start = 4 * turns[: step.number - 1].count(turn)
            items = [(int(turn), sets[int(turn)][start + it % 4]) for it in step.samples]
            assert step.commit()
            log("items", items=items)


def each_once(sets, size=SIZE):
    return [(each, item) for each in range(sets) for item in range(size)]


def test_in_an_older_job_sets_that_differ_only_in_their_sizes_keep_their_items(cluster):
    run(cluster, in_turns, until=4, sizes=(4, 8), is_copied=True)
    run(cluster, in_turns, until=5, sizes=(4, 8))
    with pytest.raises(instep.StateMismatch, match="leave these data sets their sizes"):
        run(cluster, in_turns, until=12, sizes=(6, 12))
    run(cluster, in_turns, until=12, sizes=(4, 8))
    assert used(cluster) == each_once(2)


def test_in_an_older_job_a_set_may_get_other_sizes_beside_one_that_no_step_reads(cluster):
    run(cluster, in_turns, until=2, sizes=(4, 2), turns="0", is_copied=True)
    run(cluster, in_turns, until=3, sizes=(4, 2), turns="0")
    with pytest.raises(instep.StateMismatch, match="leave these data sets their sizes"):
        run(cluster, in_turns, until=6, sizes=(2, 2), turns="0")
    run(cluster, in_turns, until=4, sizes=(4, 6), turns="0")
    run(cluster, in_turns, until=6, sizes=(8, 2), turns="0")
    assert used(cluster) == each_once(1)


def test_sets_that_share_an_order_cannot_begin_a_pass_together_with_different_sizes(cluster):
    def program(sizes):
        sets = [shards(size) for size in sizes]
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(13):
                turns = {1: [0], 2: [1]}.get(step.number, [0, 1])
                start = 4 * max(0, step.number - 2)
                items = [(each, sets[each][start + it % 4]) for each in turns for it in step.samples]
                assert step.commit()
                log("items", items=items)

    with pytest.raises(instep.StateMismatch, match="give them the same"):
        run(cluster, program, sizes=(4, 8))
    run(cluster, program, sizes=(4, 4))
    assert used(cluster) == sorted(each_once(2) * 2)


def mixture(until, count, batch=4, changed=None):
    """Each step reads two items of every set."""
    sets = [shards(batch, 1000 if each == changed else each) for each in range(count)]
    with instep.join({}, id, global_batch=2 * count) as job:
        for step in job.steps(until):
            turns = [(it // 2 % count, 2 * (step.number - 1) + it % 2) for it in step.samples]
            items = [(each, sets[each][position]) for each, position in turns]
            if step.commit():
                log("items", items=items)


@pytest.mark.parametrize("workers, count", [(1, 64), (2, 4), (2, 20)])
def test_all_sets_enter_with_the_first_step_that_reads_them(cluster, workers, count):
    """Two workers read different halves of them."""
    options = {"dir": cluster.dir / "job", "min_workers": workers, "patience": 600}
    cluster.finish(cluster.host(mixture, workers, {"until": 1, "count": count}, **options))
    for changed in 0, count - 1:
        with pytest.raises(instep.StateMismatch, match="trained twice"):
            run(cluster, mixture, until=2, count=count, changed=changed)
    run(cluster, mixture, until=2, count=count, batch=2)
    run(cluster, mixture, until=SIZE // 2, count=count, batch=8)
    assert used(cluster) == each_once(count)


def uneven_mixture(until, count):
    """Only the first worker has made some held-out sets, so the members offer different lists."""
    _held_out = [shards(4, 2000 + each) for each in range(0 if local_rank() else 3)]
    mixture(until, count)


@pytest.mark.parametrize("program, workers, count", [(mixture, 1, 150), (mixture, 3, 150), (uneven_mixture, 2, 4)])
def test_sets_that_the_report_lacks_enter_with_their_first_step_too(cluster, program, workers, count):
    options = {"dir": cluster.dir / "job", "min_workers": workers, "patience": 600}
    cluster.finish(cluster.host(program, workers, {"until": 1, "count": count}, **options))

    def saved_orders():
        with instep.join({}, id, global_batch=2 * count) as job:
            list(job.steps(1))
            return len(job._replica._structure.data.all)

    assert run_here(cluster, saved_orders) == count
    for changed in 0, count - 1:
        with pytest.raises(instep.StateMismatch, match="trained twice"):
            run(cluster, mixture, until=2, count=count, changed=changed)
    run(cluster, mixture, until=SIZE // 2, count=count, batch=8)
    assert used(cluster) == each_once(count)


@pytest.mark.parametrize("size", [4, 10, SIZE])
def test_other_data_that_begin_where_a_pass_ends_have_a_whole_pass(cluster, size):
    """The second run has another seed, which a program with a set for each epoch has too."""

    def program(seed, until):
        data = shards(4, seed, size)
        with instep.join({}, id, global_batch=2) as job:
            for step in job.steps(until):
                items = [(seed, data[it % size]) for it in step.samples]
                assert step.commit()
                log("items", items=items)

    run(cluster, program, seed=0, until=size // 2)
    run(cluster, program, seed=1, until=size)
    assert used(cluster) == each_once(2, size)


def test_a_set_may_be_left_with_less_than_a_batch_of_its_pass(cluster):
    """So this is all that is missed if a set of one batch is replaced by mistake."""

    def program(seed, until):
        data = shards(6, seed, 6)
        with instep.join({}, id, global_batch=2) as job:
            for step in job.steps(until):
                items = [(seed, data[it - 4 * seed]) for it in step.samples]
                assert step.commit()
                log("items", items=items)

    run(cluster, program, seed=0, until=2)
    run(cluster, program, seed=1, until=5)
    assert used(cluster) == [item for item in each_once(2, 6) if item not in [(0, 4), (0, 5)]]
