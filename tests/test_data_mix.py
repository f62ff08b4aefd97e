"""`instep.data.mix`: its proportions and passes, and the changes of weights that a job takes or refuses."""

import collections
import os
import pickle
import random
import re
import signal
from pathlib import Path

import numpy as np
import pytest
import torch

import instep
import instep.torch
from harness import local_rank, log, wait_until
from in_process import run_here
from instep.data import Shards, mix

SIZES = 31, 17, 11


def read(number, shard, start):
    half = SIZES[number] // 2
    return (100 * number + item for item in (range(half), range(half, SIZES[number]))[shard][start:])


def one_set(number, batch=4):
    lengths = [SIZES[number] // 2, SIZES[number] - SIZES[number] // 2]
    return Shards(lengths, lambda shard, start: read(number, shard, start), global_batch=batch, seed=number)


def mixed(weights, order=None, batch=4):
    """`weights` is a list of pairs, since a worker's arguments go through JSON."""
    return mix([one_set(number, batch) for number in order or range(len(weights[0][1]))], dict(weights))


def assert_whole_passes(items):
    for number, size in enumerate(SIZES):
        own = [item for item in items if item // 100 == number]
        for start in range(0, len(own), size):
            assert len(set(own[start : start + size])) == len(own[start : start + size])


@pytest.mark.parametrize("seed", range(20))
def test_each_set_has_its_share_of_every_stage_and_gives_its_items_in_its_own_order(seed):
    draw = random.Random(seed)
    starts = [0, *sorted(draw.sample(range(1, 400), 3)), 500]
    weights = [(start, [draw.choice([0, 1, 2, 0.3, 7.5]) for _ in "ab"] + [0.1]) for start in starts[:-1]]
    data = mixed(weights)
    items = [data[position] for position in range(500)]
    for (start, each), end in zip(weights, starts[1:], strict=True):
        counts = collections.Counter(item // 100 for item in items[start:end])
        for number, weight in enumerate(each):
            assert abs(counts[number] - (end - start) * weight / sum(each)) <= (1 if weight else 0)
    for number in range(3):
        own, alone = [item for item in items if item // 100 == number], one_set(number)
        assert own == [alone[position] for position in range(len(own))]
    assert_whole_passes(items)


def test_equal_ratios_are_one_mix_and_lengths_are_the_default():
    sets = [one_set(0), one_set(1)]
    ratios = [7, 3], [0.7, 0.3], np.array([0.7, 0.3], np.float32), {0: (70, 30)}, np.array([14, 6])
    assert len({mix(sets, each).content for each in ratios}) == 1
    assert sorted(mix(sets)) == [*range(31), *range(100, 117)]
    assert mix(sets, [3, 1]).source(10**15 + 2) == (1, 25 * 10**13)


def test_a_copy_in_another_process_has_the_same_items(tmp_path):
    np.arange(64, dtype=np.uint16).tofile(tmp_path / "a.bin")
    sets = [instep.data.from_tokens(tmp_path / "a.bin", length, dtype="uint16") for length in (2, 4)]
    data = mix(sets, {0: [1, 2], 9: [1, 0]})
    assert [it.tolist() for it in pickle.loads(pickle.dumps(data))] == [it.tolist() for it in data]


@pytest.mark.parametrize(
    ("make", "words"),
    [
        (lambda a, b: mix([]), "a list of data sets"),
        (lambda a, b: mix(a), "a list of data sets"),
        (lambda a, b: mix([a, [1, 2]]), "set 1 of the mix is a list"),
        (lambda a, b: mix([a, a]), "twice"),
        (lambda a, b: mix([a, b], [1]), "has 2 sets"),
        (lambda a, b: mix([a, b], 1), "has 2 sets"),
        (lambda a, b: mix([a, b], [0, 0]), "not all 0"),
        (lambda a, b: mix([a, b], [1, -1]), "from 0 up"),
        (lambda a, b: mix([a, b], [1, float("nan")]), "finite"),
        (lambda a, b: mix([a, b], ["1", "2"]), "finite numbers"),
        (lambda a, b: mix([a, b], {8: [1, 1]}), "none for position 0"),
        (lambda a, b: mix([a, b], {0: [1, 1], 0.5: [1, 2]}), "a position of weights="),
        (lambda a, b: mix([a, b])[-1], "a position"),
    ],
)
def test_a_mistake_is_named(make, words):
    with pytest.raises(instep.UsageError, match=words):
        make(one_set(0), one_set(1))


def by_index(until, weights=None, order=None, batch=4, start_step=0):
    data = mixed(weights, order, batch) if weights else one_set(0, batch)
    with instep.join({}, id, global_batch=batch, start_step=start_step) as job:
        for step in job.steps(until):
            items = [(position, data[position]) for position in step.samples]
            if step.commit():
                log("items", items=items)


def by_loader(until, weights=None, order=None, batch=4, **sampling):
    data = mixed(weights, order, batch) if weights else one_set(0, batch)
    model = torch.nn.Linear(1, 1)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), global_batch=batch) as job:
        sampler = data.sampler(job, **sampling)
        loader = torch.utils.data.DataLoader(data, batch_sampler=sampler, num_workers=1, prefetch_factor=4)
        for step, items in sampler.steps(loader, until):
            model(torch.ones(1, 1)).sum().backward()
            if step.commit():
                log("items", items=list(zip(step.samples, items.tolist(), strict=True)))


def run(cluster, program, folder="job", **args):
    """An earlier error may keep its data sets alive, and they would count as made."""
    instep._sampling.board._entries.clear()
    run_here(cluster, program, args, folder=folder)


def trained(cluster):
    pairs = sorted(tuple(pair) for each in cluster.events("items") for pair in each.items)
    assert [position for position, _ in pairs] == list(range(pairs[0][0], pairs[0][0] + len(pairs)))
    return [item for _, item in pairs]


@pytest.mark.parametrize("program", [by_index, by_loader])
def test_a_job_takes_new_weights_and_sets_for_what_is_to_come_and_no_others(cluster, program):
    run(cluster, program, until=5, weights=[(0, [3, 1]), (10, [1, 1]), (22, [0, 1])])
    wrong = [
        {"weights": [(0, [3, 1])]},
        {"weights": [(0, [1, 1])]},
        {"weights": [(0, [3, 1]), (11, [1, 1])]},
        {"weights": [(0, [3, 1]), (10, [1, 1]), (19, [1, 0])]},
        {"weights": [(0, [3, 1]), (10, [1, 1])], "order": [1, 0]},
        {"weights": [(0, [3, 1]), (10, [1, 1])], "order": [0, 2]},
    ]
    for each in wrong:
        with pytest.raises(instep.StateMismatch, match="under position 20 or later"):
            run(cluster, program, until=9, **each)
    weights = [(0, [3, 1, 0]), (10, [1, 1, 0]), (20, [1, 2, 3]), (41, [2, 0, 1])]
    run(cluster, program, until=12, weights=weights)
    data = mixed(weights)
    assert trained(cluster) == [data[position] for position in range(48)]
    run(cluster, program, until=30, weights=weights, batch=8)
    assert len(trained(cluster)) == 192
    assert_whole_passes(trained(cluster))


@pytest.mark.parametrize("program", [by_index, by_loader])
def test_a_job_on_one_set_goes_on_with_a_mix_that_begins_with_that_set(cluster, program):
    run(cluster, program, until=5)
    takes_over = {"begins_at": 20} if program is by_loader else {}
    for wrong in [(0, [3, 1])], [(0, [1, 0]), (19, [1, 1])], [(0, [0, 1]), (20, [1, 1])], [(0, [3, 1]), (20, [1, 1])]:
        with pytest.raises(instep.StateMismatch, match=re.escape("begin with {0: [1, 0]}")):
            run(cluster, program, until=9, weights=wrong, **takes_over)
    for until in 9, 30:
        run(cluster, program, until=until, weights=[(0, [1, 0]), (20, [1, 1])], **takes_over)
    assert collections.Counter(item // 100 for item in trained(cluster)) == {0: 70, 1: 50}
    assert_whole_passes(trained(cluster))


def test_a_job_that_begins_at_a_later_step_has_the_earlier_stages_too(cluster):
    weights = [(0, [3, 1]), (10, [1, 1]), (24, [1, 2])]
    run(cluster, by_index, until=8, weights=weights, start_step=5)
    with pytest.raises(instep.StateMismatch):
        run(cluster, by_index, until=10, weights=[(0, [2, 1]), *weights[1:]], start_step=5)
    data = mixed(weights)
    assert trained(cluster) == [data[position] for position in range(20, 32)]


@pytest.mark.parametrize("program", [by_index, by_loader])
@pytest.mark.parametrize("skipped", [range(20, 40), range(28, 36)])
def test_a_fork_may_skip_the_position_at_which_the_weights_change(cluster, program, skipped):
    weights = [(0, [3, 1]), (30, [1, 1])]
    run(cluster, program, until=5, weights=weights)
    flags = "--step", 5, "--skip-samples", f"{skipped.start}:{skipped.stop}", "--dir", cluster.dir / "fork"
    assert cluster.command("fork", "--from", cluster.dir / "job", *flags).returncode == 0
    with pytest.raises(instep.StateMismatch):
        run(cluster, program, "fork", until=15, weights=[(0, [3, 1]), (19, [1, 1])])
    run(cluster, program, "fork", until=15, weights=weights)
    data, positions = mixed(weights), [each for each in range(60 + len(skipped)) if each not in skipped]
    assert [pair for each in cluster.events("items") for pair in each.items] == [[at, data[at]] for at in positions]


def test_a_job_does_not_go_from_a_mix_to_one_of_its_sets_alone(cluster):
    run(cluster, by_index, until=3, weights=[(0, [1, 1])])
    with pytest.raises(instep.StateMismatch, match="a weight of 0 from position 12 on"):
        run(cluster, by_index, until=9)
    run(cluster, by_index, until=9, weights=[(0, [1, 1]), (12, [1, 0])])
    assert len(set(trained(cluster))) == 36


def with_a_second_mix(until, order, states=True):
    """A held-out set's loader reads ahead, and so in a step too."""
    data, second = mixed([(0, [1, 0])]), mixed([(0, [1, 1])], order)
    with instep.join({}, id, global_batch=4) as job:
        for step in job.steps(until):
            if states:
                step.use(data)
            items = [(position, data[position]) for position in step.samples]
            if step.number % 3 == 0:
                second[0]
            if step.commit():
                log("items", items=items)


def test_a_step_may_read_a_second_mix_of_other_sets_from_its_start(cluster):
    with pytest.raises(instep.UsageError, match=re.escape("step.use(data)")):
        run(cluster, with_a_second_mix, until=4, order=[0, 2], states=False)
    for until, order in (4, [1, 2]), (6, [0, 2]), (7, [1, 2]):
        run(cluster, with_a_second_mix, until=until, order=order)
    assert len(set(trained(cluster))) == 28


def with_many_sets(until, batch):
    def numbered(number):
        return Shards([8], lambda _, start: range(8 * number + start, 8 * number + 8), global_batch=batch, seed=number)

    data = mix(list(map(numbered, range(300))))
    with instep.join({}, id, global_batch=100) as job:
        for step in job.steps(until):
            items = [(at, data[at]) for at in step.samples]
            if step.commit():
                log("items", items=items)


def test_each_of_hundreds_of_sets_keeps_its_order_when_its_batch_changes(cluster):
    run(cluster, with_many_sets, until=9, batch=2)
    run(cluster, with_many_sets, until=24, batch=3)
    assert sorted(trained(cluster)) == list(range(2400))


def with_own_weights(until, weights):
    by_index(until, weights[local_rank()], batch=8)


@pytest.mark.parametrize("change", [16, 18, 22])
def test_members_whose_later_weights_differ_commit_no_step_that_has_both(cluster, change):
    versions = [[(0, [3, 1])], [(0, [3, 1]), (change, [1, 1])]]
    host = cluster.host(with_own_weights, 2, {"until": 6, "weights": versions}, min_workers=2, restarts=0)
    wait_until(lambda: "StateMismatch" in host.output(), "a refusal")
    items = trained(cluster)
    mixes = [mixed(each, batch=8) for each in versions]
    assert any(items == [data[position] for position in range(len(items))] for data in mixes)
    assert len(items) <= 24


def test_several_workers_train_each_item_once_through_a_loss(cluster):
    weights = [(0, [3, 1, 1]), (50, [1, 0, 2]), (51, [1, 1, 1]), (130, [1, 4, 0])]
    cluster.host(dying_once, 3, {"weights": weights}, min_workers=2).wait()
    data = mixed(weights, batch=6)
    pairs = [pair for each in cluster.events("items") for pair in each.items]
    assert len(cluster.events("dying")) == 1
    assert len(pairs) == len(dict(pairs)) == 240
    assert all(data[position] == item for position, item in pairs)


def dying_once(weights):
    data, marker = mixed(weights, batch=6), Path(os.environ["HARNESS_DIR"], "has died")
    with instep.join({}, id, global_batch=6) as job:
        for step in job.steps(40):
            items = [(position, data[position]) for position in step.samples]
            if 50 in step.samples and not marker.exists():
                marker.touch()
                log("dying")
                os.kill(os.getpid(), signal.SIGKILL)
            if step.commit():
                log("items", items=items)
