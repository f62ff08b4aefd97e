"""A program that is corrected late in a job may add to what the job saves, and go on."""

import collections
import random

import numpy as np
import pytest
import torch
from torch import nn

import instep.torch
from harness import flagged, local_rank, log
from in_process import Killed, run_here


class Counter:
    def __init__(self):
        self.count, self.sums = 0, [torch.zeros(2, dtype=torch.bfloat16)]

    def next(self):
        self.count += 1
        return self.count + float(self.sums[0].add_(1).sum())


class CounterWithAStateDict(Counter):
    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, state):
        vars(self).update(state)


# Each is a new part, and a function that changes it and returns a positive number.
PARTS = {
    "object": (Counter, Counter.next),
    "state_dict": (CounterWithAStateDict, Counter.next),
    "module": (lambda: nn.LayerNorm(2), lambda it: float(it.weight.data.add_(1).sum())),
    "list": (list, lambda it: it.append(0) or len(it)),
    "dict": (collections.Counter, lambda it: it.update("a") or it["a"]),
    "tensor": (lambda: torch.zeros(3), lambda it: float(it.add_(1).sum())),
    "array": (lambda: np.zeros(3), lambda it: float(np.add(it, 1, out=it).sum())),
    "generator": (lambda: random.Random(0), lambda it: 1 + it.random()),
    "torch generator": (lambda: torch.Generator().manual_seed(0), lambda it: 1 + float(torch.rand((), generator=it))),
}


def build(kind):
    torch.manual_seed(0)
    model, (make, advance) = nn.Linear(3, 3), PARTS[kind]
    optimizer, part = torch.optim.AdamW(model.parameters(), 0.1), make()

    def steer(number):
        if number >= 4:
            optimizer.param_groups[0]["lr"] = 0.1 / advance(part)

    return model, optimizer, part, steer


def plain_loop(kind, until):
    model, optimizer, _, steer = build(kind)
    for number in range(1, until + 1):
        model(torch.ones(3)).sin().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
        steer(number)
    return model.weight.tolist()


def take_steps(job, model, until, killed_in=None):
    with job:
        for step in job.steps(until):
            if step.number == killed_in:
                raise Killed
            model(torch.ones(3)).sin().sum().backward()
            step.commit()
    return model.weight.tolist()


def train(kind, until, is_corrected=True, killed_in=None):
    model, optimizer, part, steer = build(kind)
    # A large state keeps the log short beside it, so that no snapshot is taken and a kill leaves steps to replay.
    extra_state = {"ballast": nn.Linear(512, 512)} | ({"part": part} if is_corrected else {})
    job = instep.torch.join(model, optimizer, batch=1, extra_state=extra_state, on_apply=lambda it: steer(it.step))
    return take_steps(job, model, until, killed_in)


@pytest.mark.parametrize("kind", PARTS)
def test_a_corrected_program_adds_a_part_and_ends_like_a_plain_loop(cluster, kind):
    run_here(cluster, train, {"kind": kind, "until": 2, "is_corrected": False})
    with pytest.raises(instep.UsageError, match="step 4 has changed"):
        run_here(cluster, train, {"kind": kind, "until": 9, "is_corrected": False})
    run_here(cluster, train, {"kind": kind, "until": 9, "killed_in": 7})
    for until in 9, 11:
        assert run_here(cluster, train, {"kind": kind, "until": until}) == plain_loop(kind, until)
    with pytest.raises(instep.StateMismatch, match="only one of this worker and the job has: extra/part"):
        run_here(cluster, train, {"kind": kind, "until": 12, "is_corrected": False})


def test_it_may_also_add_an_attribute_to_its_optimizer(cluster):
    class Counting(torch.optim.SGD):
        def step(self):
            super().step()
            if hasattr(self, "calls"):
                self.calls += 1

    def calls_after(until, is_corrected):
        model = nn.Linear(3, 3)
        optimizer = Counting(model.parameters())
        if is_corrected:
            optimizer.calls = 0
        take_steps(instep.torch.join(model, optimizer, batch=1), model, until)
        return getattr(optimizer, "calls", None)

    counts = [run_here(cluster, calls_after, {"until": until, "is_corrected": until > 2}) for until in (2, 4, 7)]
    assert counts == [None, 2, 5]


def test_an_amended_job_still_refuses_another_model(cluster):
    def join(width, extra_state):
        model = nn.Linear(3, width)
        job = instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, extra_state=extra_state)
        take_steps(job, model, job.applied + 1)

    for extra_state in {}, {"sum": torch.zeros(2)}:
        run_here(cluster, join, {"width": 3, "extra_state": extra_state})
    with pytest.raises(instep.StateMismatch, match=r"model/weight. is float32\[4, 3\] here"):
        run_here(cluster, join, {"width": 4, "extra_state": extra_state})


def train_with_a_part_of_its_own(until, has_part):
    model, part = nn.Linear(3, 3), torch.full((2,), 1.0 + local_rank())
    options = {"extra_state": {"part": part}, "on_apply": lambda _: part.mul_(10)} if has_part else {}
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, **options) as job:
        for step in job.steps(until):
            if flagged("done"):
                break
            step.commit()
    log("ended", until=until, part=part.tolist())


def test_workers_that_have_made_the_new_part_differently_all_get_one_value(cluster):
    run_here(cluster, train_with_a_part_of_its_own, {"until": 2, "has_part": False})
    args = {"until": 4, "has_part": True}
    cluster.finish(cluster.host(train_with_a_part_of_its_own, 2, args, dir=cluster.dir / "job", min_workers=2))
    first, second = (event.part for event in cluster.events("ended", until=4))
    assert first == second and first in ([100, 100], [200, 200])


def test_a_joiner_can_not_add_a_part_to_a_running_job(cluster):
    cluster.coordinator(patience=60)
    member = cluster.host(train_with_a_part_of_its_own, 1, {"until": None, "has_part": False})
    cluster.wait_committed(2, 120)
    joiner = cluster.host(train_with_a_part_of_its_own, 1, {"until": None, "has_part": True})
    assert joiner.wait(120) != 0 and "only one of this worker and the job has: extra/part" in joiner.output()
    cluster.wait_committed(cluster.wait_committed(2)["committed"] + 2)
    cluster.flag("done")
    cluster.finish(member)


@pytest.mark.parametrize("part", [3, "text", None, len, iter([1])], ids=lambda part: type(part).__name__)
def test_a_part_that_no_load_could_change_is_refused(part):
    model = nn.Linear(3, 3)
    with pytest.raises(instep.UnsupportedType, match="which a load can't change"):
        instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, extra_state={"part": part})
