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


def in_turns(until, sizes, turns="01", is_copied=False, states=True):
    """Each step reads one of the sets. A job that reads copies saves no order, like one of an earlier release."""
    sets = [list(shards(size)) if is_copied else shards(size) for size in sizes]
    turns *= 24
    with instep.join({}, id, global_batch=4) as job:
        for step in job.steps(until):
            if states and not is_copied:
                step.use(*sets)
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
    for until, sizes in (3, (4, 2)), (4, (4, 6)), (5, (2, 2)), (6, (8, 2)):
        run(cluster, in_turns, until=until, sizes=sizes, turns="0", states=False)
    assert used(cluster) == each_once(1)


def test_in_an_older_job_a_stated_set_that_no_step_reads_keeps_its_sizes_too(cluster):
    run(cluster, in_turns, until=2, sizes=(4, 2), turns="0", is_copied=True)
    run(cluster, in_turns, until=3, sizes=(4, 2), turns="0")
    for sizes in (2, 2), (4, 6), (8, 2):
        with pytest.raises(instep.StateMismatch, match="leave these data sets their sizes"):
            run(cluster, in_turns, until=6, sizes=sizes, turns="0")
    run(cluster, in_turns, until=6, sizes=(4, 2), turns="0")
    assert used(cluster) == each_once(1)


def test_sets_that_look_alike_begin_a_pass_together_each_with_its_own_sizes(cluster):
    def program(sizes):
        sets = [shards(size) for size in sizes]
        with instep.join({}, id, global_batch=4) as job:
            for step in job.steps(13):
                step.use(*sets)
                turns = {1: [0], 2: [1]}.get(step.number, [0, 1])
                start = 4 * max(0, step.number - 2)
                items = [(each, sets[each][start + it % 4]) for each in turns for it in step.samples]
                assert step.commit()
                log("items", items=items)

    run(cluster, program, sizes=(4, 8))
    assert used(cluster) == sorted(each_once(2) * 2)


def mixture(until, count, batch=4, changed=None):
    """Each step reads two items of every set."""
    sets = [shards(batch, 1000 if each == changed else each) for each in range(count)]
    with instep.join({}, id, global_batch=2 * count) as job:
        for step in job.steps(until):
            step.use(*sets)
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
            return len(job._replica._structure.data.orders.all)

    assert run_here(cluster, saved_orders) == count
    for changed in 0, count - 1:
        with pytest.raises(instep.StateMismatch, match="trained twice"):
            run(cluster, mixture, until=2, count=count, changed=changed)
    run(cluster, mixture, until=SIZE // 2, count=count, batch=8)
    assert used(cluster) == each_once(count)


@pytest.mark.parametrize("size, first", [(4, 4), (10, 10), (SIZE, SIZE), (6, 4)])
def test_other_data_are_refused_also_where_a_pass_ends_and_the_hint_gives_them_a_whole_pass(cluster, size, first):
    """In the last case, less than a batch of the first pass is left."""

    def program(seed, until, begins_at=None):
        options = {"global_batch": 6, "micro_batch": 2, "seed": seed, "begins_at": begins_at}
        data = Shards([size], lambda _, start: range(start, size), **options)
        with instep.join({}, id, global_batch=2) as job:
            for step in job.steps(until):
                items = [(seed, data[it if begins_at else it - first * seed]) for it in step.samples]
                assert step.commit()
                log("items", items=items)

    run(cluster, program, seed=0, until=first // 2)
    with pytest.raises(instep.StateMismatch, match=f"pass begins_at={first} to the new data set"):
        run(cluster, program, seed=1, until=(first + size) // 2)
    run(cluster, program, seed=1, until=(first + size) // 2, begins_at=first)
    missed = [(0, 4), (0, 5)] if first < size else []
    assert used(cluster) == [item for item in each_once(2, size) if item not in missed]
