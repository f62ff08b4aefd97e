"""A state that is an object: a step may change whatever its `state_dict` saves, and nothing else."""

import collections
import copy
import random

import numpy as np
import pytest

import instep
from replicas import Worker, check_exact, refusal_of, snapshots_of


class Averages:
    """Its `state_dict` returns only copies."""

    def __init__(self, count=3):
        self.arrays = [np.zeros(3) for _ in range(count)]
        self.steps, self.recent, self.draw, self.by_name = 0, collections.deque(maxlen=2), random.Random(0), {}

    def step(self, step):
        self.steps += 1
        self.recent.append(step)
        self.by_name[f"step {step}"] = self.draw.random()
        for array in self.arrays:
            array += sum(self.recent) / self.steps

    def state_dict(self):
        arrays = [array.copy() for array in self.arrays]
        return {"arrays": arrays, "rest": (self.steps, list(self.recent), self.draw.getstate(), dict(self.by_name))}

    def load_state_dict(self, saved):
        self.arrays = [array.copy() for array in saved["arrays"]]
        self.steps, recent, drawn, by_name = saved["rest"]
        self.recent, self.by_name = collections.deque(recent, 2), dict(by_name)
        self.draw.setstate(drawn)


def program_of(kind, *arguments):
    return lambda: ((state := kind(*arguments)), state.step)


def test_a_state_dict_may_return_copies():
    check_exact(program_of(Averages))


class Forgetful(Averages):
    """It saves one array twice, and an equal one not at all."""

    def state_dict(self):
        saved = super().state_dict()
        saved["arrays"][-2] = self.arrays[0].copy()
        return saved


class Rounding(Averages):
    def step(self, step):
        self.share += 0.001

    def __init__(self):
        super().__init__()
        self.share = 0.5

    def state_dict(self):
        return {"share": round(self.share, 1)}


class Remembering(Averages):
    def step(self, step):
        super().step(step)
        if step == 6:
            self.best = self.arrays[0].copy()


@pytest.mark.parametrize(
    ("program", "start"),
    [
        (program_of(Forgetful, 3), "step 1 has changed `self.arrays[1]`"),
        (program_of(Forgetful, 100), "step 1 has changed `self.arrays[98]`"),
        (program_of(Rounding), "step 1 has changed `self.share`"),
        (program_of(Remembering), "step 6 has changed `self.best`"),
    ],
)
def test_a_change_that_state_dict_leaves_out_is_refused(program, start):
    assert refusal_of(program).startswith(start)


class Counted(Averages):
    calls = 0

    def state_dict(self):
        self.calls += 1
        return super().state_dict()


def test_hundreds_of_copied_arrays_are_proved_in_a_few_calls_and_only_once():
    state = Counted(400)
    worker, calls = Worker(lambda: (state, state.step, ["calls"])), {}
    for step in range(1, 8):
        state.calls = 0
        worker.apply(step)
        calls[step] = state.calls
    # Two calls are for the record of ties.
    assert calls[1] < 30 and calls[5] == calls[6] == calls[7] == 2


class Queue:
    def __init__(self):
        self.waiting, self.served = collections.OrderedDict(), []

    def step(self, step):
        self.waiting[str(9 - step)] = step
        if len(self.waiting) > 2:
            self.served.append(self.waiting.popitem(last=False)[1])

    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, saved):
        vars(self).update(saved)


def test_an_ordered_dict_keeps_its_order():
    check_exact(program_of(Queue))


class Pair:
    """Its state is a list, and step 3 ties the two items."""

    def __init__(self):
        self.first, self.second = {"n": 0}, {"n": 0}

    def step(self, step):
        self.first["n"] += step
        if step == 3:
            self.second = self.first

    def state_dict(self):
        return [self.first, self.second]

    def load_state_dict(self, saved):
        self.first, self.second = saved


def test_a_state_that_is_no_dict_keeps_its_ties():
    check_exact(program_of(Pair))


class Parting(Pair):
    def load_state_dict(self, saved):
        self.first, self.second = map(copy.deepcopy, saved)


def test_a_tie_that_load_state_dict_has_cut_is_an_error_once_it_matters():
    worker = Worker(program_of(Parting))
    worker.load(snapshots_of(program_of(Parting))[3])
    with pytest.raises(instep.UsageError, match='"0" and "1" are one container in the job'):
        worker.apply(4)


class Training:
    """Plain PyTorch, without the adapter."""

    def __init__(self):
        import torch

        torch.manual_seed(0)
        self.model = torch.nn.Sequential(torch.nn.Linear(3, 3), torch.nn.BatchNorm1d(3))
        self.optimizer = torch.optim.AdamW(self.model.parameters())
        self.scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(self.optimizer, 10)

    def step(self, step):
        for parameter in self.model.parameters():
            parameter.grad = parameter.detach().sin() * step
        self.optimizer.step()
        self.scheduler.step()

    def state_dict(self):
        return {name: part.state_dict() for name, part in vars(self).items()}

    def load_state_dict(self, saved):
        for name, part in saved.items():
            getattr(self, name).load_state_dict(part)


class WithoutScheduler(Training):
    def state_dict(self):
        return {"model": self.model.state_dict(), "optimizer": self.optimizer.state_dict()}


def test_pytorchs_own_objects_may_make_up_a_state_if_none_is_left_out():
    check_exact(program_of(Training))
    assert refusal_of(program_of(WithoutScheduler)).startswith("step 1 has changed `self.scheduler.")


@pytest.mark.parametrize(
    ("index", "through_data", "found_in"), [(0, False, 3), (0, True, 3), (99, False, 3), (99, True, 4)]
)
def test_a_write_to_one_of_many_tensors_beside_the_state_is_refused(index, through_data, found_in):
    """PyTorch counts no write through `data`. Among many tensors, such a write is found in steps 1, 2, 4 and so on."""
    import torch

    teacher = [torch.zeros(3) for _ in range(100)]

    def apply(step):
        for tensor in teacher[:99]:
            tensor.copy_(tensor.clone())
        if step > 2:
            (teacher[index].data if through_data else teacher[index]).add_(1)

    assert refusal_of(lambda: ({}, apply)).startswith(f"step {found_in} has changed `teacher[{index}]`")
