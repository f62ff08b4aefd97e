"""Samplers that follow one another, or take turns, each give every item once in each pass."""

import pytest
import torch
from torch.utils.data import DataLoader

import instep.torch
from harness import log
from in_process import Killed, run_here
from instep.data import Shards

BATCH, SIZES = 4, (40, 56)


def join(local_steps=None, model=None, **options):
    model = model or torch.nn.Linear(1, 1)
    outer = local_steps and torch.optim.SGD(model.parameters())
    inner = torch.optim.SGD(model.parameters())
    options = {"global_batch": BATCH} | options
    return instep.torch.join(model, inner, local_steps=local_steps, outer_optimizer=outer, **options)


def loader_of(job, size, kind="shuffled", place=None, **options):
    place = place or {}
    if kind == "shards":
        data = Shards([8] * (size // 8), lambda shard, start: range(8 * shard, 8 * shard + 8)[start:], window=3)
        return DataLoader(data, batch_sampler=data.sampler(job, **place), **options)
    sampler = instep.torch.Sampler(job, size, shuffle=kind == "shuffled", **place)
    return DataLoader(range(size), batch_sampler=sampler, **options)


def assert_whole_passes(batches, size):
    items = [item for batch in batches for item in batch]
    assert len(items) >= size
    for start in range(0, len(items), size):
        assert len(set(items[start : start + size])) == len(items[start : start + size])


def take_turns(kind, local_steps, are_made_at_once, last):
    with join(local_steps) as job:
        made = {size: loader_of(job, size, kind) for size in SIZES if are_made_at_once}
        for turn in range(10):
            size = SIZES[turn % 2]
            loader = made[size] if made else loader_of(job, size, kind)
            for step, batch in loader.batch_sampler.steps(loader, min(6 * turn + 6, last)):
                log("items", size=size, step=step.number, items=batch.tolist())
                assert step.advance()


@pytest.mark.parametrize(
    "kind, local_steps, are_made_at_once",
    [("shuffled", None, True), ("shards", None, False), ("in order", 2, True), ("shuffled", 2, False)],
)
def test_samplers_that_take_turns_go_on_with_their_passes_through_a_restart(
    cluster, kind, local_steps, are_made_at_once
):
    for last in 21, 60:
        args = {"kind": kind, "local_steps": local_steps, "are_made_at_once": are_made_at_once, "last": last}
        cluster.finish(cluster.host(take_turns, 2, args, dir=cluster.dir / "job", min_workers=2, patience=600))
    for size in SIZES:
        events = sorted(cluster.events("items", size=size), key=lambda each: each.step)
        assert_whole_passes([each.items for each in events], size)


def test_two_open_loops_that_fetch_ahead_may_alternate_in_every_step():
    batches = {size: [] for size in SIZES}
    with join() as job:
        loaders = {size: loader_of(job, size, num_workers=1, prefetch_factor=4) for size in SIZES}
        loops = {size: loader.batch_sampler.steps(loader) for size, loader in loaders.items()}
        for size in SIZES * 28:
            step, batch = next(loops[size])
            batches[size].append(batch.tolist())
            assert step.advance()
        for loop in loops.values():
            loop.close()
    for size in SIZES:
        assert_whole_passes(batches[size], size)


ENDS = 6, 12, 18, 24, 30, 36, 38, 46, 50, 60


def place_in(turn):
    """What a program says of this turn's sampler, if the turn is that sampler's first in the job."""
    starts = [0, *ENDS]
    others = sum(starts[each + 1] - starts[each] for each in range(turn % 2 + 1, turn, 2))
    return {"begins_at": BATCH * starts[turn % 2], "missed": BATCH * others}


def run_stages(kind, taken, killed_at=None, states_places=False, **options):
    """Returns the items that `index` names at the end, for each step of the job."""
    with join(**options) as job:
        samplers = []
        for turn, until in enumerate(ENDS):
            loader = loader_of(job, SIZES[turn % 2], kind, place_in(turn) if states_places else None)
            samplers += [loader.batch_sampler] * (until - len(samplers))
            for step, batch in loader.batch_sampler.steps(loader, until):
                if step.number == killed_at:
                    raise Killed
                taken[step.number] = batch.tolist()
                step.commit()
        data = {size: loader_of(job, size, kind).dataset for size in SIZES}
        return {
            at + 1: [data[each._size][each.index(BATCH * at + offset)] for offset in range(BATCH)]
            for at, each in enumerate(samplers)
            if at >= options.get("start_step", 0) * (options.get("local_steps") or 1)
        }


@pytest.mark.parametrize("kind, local_steps", [("shuffled", None), ("shards", 2)])
def test_index_names_the_items_of_every_earlier_turn_also_in_a_new_process(cluster, kind, local_steps):
    taken = {}
    run_here(cluster, lambda: run_stages(kind, taken, 41, local_steps=local_steps))
    for _ in range(2):
        assert run_here(cluster, lambda: run_stages(kind, taken, local_steps=local_steps)) == taken


@pytest.mark.parametrize(
    "kind, options",
    [
        ("shuffled", {"start_step": 9}),
        ("shards", {"start_step": 24}),
        ("in order", {"start_step": 15, "start_cursor": 15 * BATCH, "batch": BATCH, "global_batch": None}),
        ("shuffled", {"start_step": 10, "local_steps": 2}),
    ],
)
def test_a_job_from_a_checkpoint_goes_on_with_each_samplers_pass(cluster, kind, options):
    taken, local_steps = {}, options.get("local_steps")
    whole = run_here(cluster, lambda: run_stages(kind, {}, local_steps=local_steps), folder="whole")
    with pytest.raises(instep.UsageError, match="give every sampler begins_at="):
        run_here(cluster, lambda: run_stages(kind, taken, **options))
    run_here(cluster, lambda: run_stages(kind, taken, 41, states_places=True, **options))
    assert run_here(cluster, lambda: run_stages(kind, taken, states_places=True, **options)) == taken
    assert taken == {step: it for step, it in whole.items() if step > options["start_step"] * (local_steps or 1)}


@pytest.mark.parametrize("first_loop, first_batch", [(0, BATCH), (1, BATCH), (0, 2 * BATCH)])
def test_a_job_from_a_checkpoint_is_told_where_the_second_samplers_pass_began(cluster, first_loop, first_batch):
    def train(loops, places=None, **options):
        with join(**options) as job:
            for size, until in loops:
                loader = loader_of(job, size, place={"begins_at": (places or {}).get(size)})
                for step, batch in loader.batch_sampler.steps(loader, until):
                    items[size] += batch.tolist()
                    step.commit()

    (first, second), items = SIZES, {size: [] for size in SIZES}
    switch = first // first_batch
    loops = [(first, switch), (second, switch + second // BATCH)]
    run_here(cluster, lambda: train(loops[:1], global_batch=first_batch))
    run_here(cluster, lambda: train([loops[0], (second, switch + 7)]))
    start = {"start_step": switch + 7, "start_cursor": first + 7 * BATCH}
    with pytest.raises(instep.UsageError, match="give every sampler begins_at="):
        run_here(cluster, lambda: train(loops[first_loop:], **start), folder="new")
    del items[second][7 * BATCH :]
    run_here(cluster, lambda: train(loops[first_loop:], {first: 0, second: first}, **start), folder="new")
    assert len(items[second]) == second
    assert len(set(items[second])) == second, "the pass repeats and misses items"


@pytest.mark.parametrize("local_steps", [None, 2])
def test_a_job_that_exists_ignores_start_step_even_if_it_has_no_places(cluster, local_steps):
    def begin():
        with join(local_steps, model := torch.nn.Linear(1, 1)) as job:
            for step in job.steps(10):
                model(torch.ones(1)).backward()
                step.commit()

    def resume(folder, **options):
        taken = {}
        run_here(cluster, begin, folder=folder)
        run_here(cluster, lambda: run_stages("shuffled", taken, 20, local_steps=local_steps, **options), folder=folder)
        return taken

    assert resume("with", start_step=10 // (local_steps or 1)) == resume("without") != {}


def switch_between_local_steps(local_steps, uses_loader):
    with join(local_steps) as job:
        until = 0
        for size in SIZES:
            loader, until = loader_of(job, size), until + size // BATCH
            sampler = loader.batch_sampler
            for step in (step for step, _ in sampler.steps(loader)) if uses_loader else job.steps():
                items = list(map(sampler.index, step.samples))
                step.advance()
                log("items", size=size, items=items)
                if step.number == until:
                    break


@pytest.mark.parametrize("workers, uses_loader", [(1, True), (2, True), (2, False)])
def test_a_sampler_may_take_over_only_between_the_jobs_steps(cluster, workers, uses_loader):
    def start(local_steps):
        args = {"local_steps": local_steps, "uses_loader": uses_loader}
        return cluster.host(switch_between_local_steps, workers, args, min_workers=workers, patience=600)

    refused = start(4)
    assert refused.wait(240) != 0 and "only after a multiple of 4 local steps" in refused.output()
    assert not cluster.events("items", size=SIZES[1])
    cluster.finish(host := start(2))
    for size in SIZES:
        assert_whole_passes([each.items for each in cluster.events("items", size=size, host=host.name)], size)


_BARE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Shuffle knows nothing of the job")


@pytest.mark.parametrize("subtracts", [True, pytest.param(False, marks=_BARE)])
def test_a_second_shuffle_begins_a_pass(subtracts):
    first, size = SIZES
    shuffle = instep.torch.Shuffle(size)
    assert_whole_passes([[shuffle(position - first * subtracts) for position in range(first, first + size)]], size)
