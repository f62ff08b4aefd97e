"""A job that is ended, killed and run again trains the model of a plain loop, whatever its optimizer keeps."""

import collections
import copy
import enum
import time
import types
from time import perf_counter

import numpy as np
import pytest
import torch
from torch import nn

import instep
import instep.torch
from harness import log
from in_process import Killed, run_here

LAYERS = 12


def network():
    torch.manual_seed(0)
    return nn.Sequential(*[nn.Linear(4, 4, bias=False) for _ in range(LAYERS)])


class Scaled(torch.optim.Optimizer):
    """Gradient descent, at a rate that a subclass works out from what it keeps."""

    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.parameters = self.param_groups[0]["params"]
        self.begin()

    def begin(self):
        pass

    @torch.no_grad()
    def step(self):
        for parameter in self.parameters:
            parameter.sub_(self.rate(parameter) * parameter.grad)


class Retracting(Scaled):
    """`torch.linalg` returns its matrices in column-major order."""

    def rate(self, parameter):
        parameter.data = torch.linalg.qr(parameter.data).Q
        return 0.1


Moments = collections.namedtuple("Moments", "steps sum")


class KeepingTuples(Scaled):
    def rate(self, parameter):
        state = self.state[parameter]
        if not state:
            self.basis = state["basis"] = torch.linalg.eigh(parameter @ parameter.T)
            state |= {"moments": Moments(0, parameter.clone()), "array": np.ones(2)}
        state["moments"] = Moments(state["moments"].steps + 1, state["moments"].sum + parameter.grad)
        state["array"] *= 0.9
        return (
            state["array"][0] * (state["basis"].eigenvalues[-1] + self.basis.eigenvalues[-1]) / state["moments"].steps
        )


class KeepingDicts(Scaled):
    def begin(self):
        self.statistics, self.by_shape = {"norms": {}}, {}
        self.rates = {parameter: 1 / (index + 2) for index, parameter in enumerate(self.parameters)}

    def rate(self, parameter):
        if not hasattr(self, "visits"):
            self.visits, self.late = collections.Counter(), collections.defaultdict(float)
        self.visits.update([parameter])
        self.late[len(self.late)] += 1
        self.state[parameter].setdefault("index", len(self.state))
        key = parameter.shape, parameter.dtype
        self.by_shape[key] = self.statistics["norms"]["count"] = self.by_shape.get(key, 0) + 1
        third_from_last = list(self.rates.values())[-3] / list(self.state.values())[-1]["index"]
        return third_from_last + 1 / self.by_shape[key] + 0.1 / self.visits[parameter]


class Rule(str, enum.Enum):
    FAST = "fast"


class Level(enum.IntEnum):
    HIGH = 2


class Phase(enum.Enum):
    WARMUP, MAIN = 1, 2


class KeepingMembers(Scaled):
    def begin(self):
        self.param_groups[0]["rule"] = self.rule = Rule.FAST
        self.level, self.phase = Level.HIGH, Phase.WARMUP

    def rate(self, parameter):
        phase, self.phase = self.phase, Phase.MAIN
        is_fast = self.param_groups[0]["rule"] is self.rule is Rule.FAST and self.level is Level.HIGH
        return phase.value * (0.2 if is_fast else 0.1)


class MakingAnObjectLate(Scaled):
    def begin(self):
        self.schedule = None

    def rate(self, parameter):
        self.schedule = self.schedule or types.SimpleNamespace(calls=0)
        self.schedule.calls += 1
        return 1 / self.schedule.calls


class KeepingSchedulers(Scaled):
    def begin(self):
        self.param_groups[0]["lr"] = 0.1
        self.schedulers = [torch.optim.lr_scheduler.LambdaLR(self, lambda count: 1 / (count + 1))]

    def rate(self, parameter):
        self.schedulers[0].step()
        return self.param_groups[0]["lr"]


class Timed(Scaled):
    def begin(self):
        self.total, self.durations, self.decay = 0.0, [], 1.0

    def rate(self, parameter):
        began = perf_counter()
        self.decay *= 0.99
        self.last = self.state[parameter]["duration"] = perf_counter() - began
        self.total += self.last
        self.durations.append(round(1000 * (time.time() - time.time()), 6))
        return self.decay


class TimedInIntegers(Scaled):
    def rate(self, parameter):
        self.last = time.perf_counter_ns()
        return 0.1


class TimedWithADeadline(Scaled):
    def rate(self, parameter):
        self.next_report = time.time() + 60
        return 0.1


class TimedInAnArray(Scaled):
    def rate(self, parameter):
        self.last = np.array([time.time()])
        return 0.1


class KeepingAnObject(Scaled):
    def begin(self):
        self.schedule = types.SimpleNamespace(calls=0)

    def rate(self, parameter):
        self.schedule.calls += 1
        return 1 / self.schedule.calls


OPTIMIZERS = {kind.__name__: kind for kind in Scaled.__subclasses__()}


def backward(model, number):
    model(torch.randn(3, 4, generator=torch.Generator().manual_seed(number))).sin().mean().backward()


def weights(model):
    return [parameter.tolist() for parameter in model.parameters()]


def plain_loop(name, until):
    model = network()
    optimizer = OPTIMIZERS[name](model.parameters())
    for number in range(1, until + 1):
        backward(model, number)
        optimizer.step()
        model.zero_grad()
    return weights(model)


def train(name, until, killed_in=None):
    model = network()
    # A large state keeps the log short beside it, so that no snapshot is taken and a kill leaves steps to replay.
    ballast = nn.Linear(512, 512)
    optimizer = OPTIMIZERS[name](model.parameters())
    extra_state = {"ballast": ballast} | ({"schedule": optimizer.schedule} if name == "KeepingAnObject" else {})
    local = ["last", "duration", "total", "durations", "next_report"] if name.startswith("Timed") else []
    with instep.torch.join(model, optimizer, batch=1, extra_state=extra_state, local=local) as job:
        for step in job.steps(until):
            if step.number == killed_in:
                raise Killed
            backward(model, step.number)
            step.commit()
    log("ended", step=job.applied, is_right=weights(model) == plain_loop(name, until))


@pytest.mark.parametrize(
    "name",
    [
        "Retracting",
        "KeepingTuples",
        "KeepingDicts",
        "KeepingMembers",
        "KeepingSchedulers",
        "MakingAnObjectLate",
        "KeepingAnObject",
    ],
)
def test_a_resumed_job_ends_like_a_plain_loop(cluster, name):
    for until in 2, 4:
        run_here(cluster, train, {"name": name, "until": until})
    assert [event.is_right for event in cluster.events("ended")] == [True, True]


@pytest.mark.parametrize(
    "name",
    [
        "Timed",
        "TimedInIntegers",
        "TimedWithADeadline",
        "TimedInAnArray",
    ],
)
def test_the_log_of_an_optimizer_that_keeps_durations_can_be_replayed(cluster, name):
    run_here(cluster, train, {"name": name, "until": 8, "killed_in": 6})
    run_here(cluster, train, {"name": name, "until": 8})
    assert [event.is_right for event in cluster.events("ended")] == [True]


def train_an_average(until, is_adapted):
    """The average is a module whose weight gets other strides, in `extra_state` or as the whole state."""
    model = network()
    average = copy.deepcopy(model)

    def apply(_):
        average[0].weight.data = torch.linalg.qr(average[0].weight.data + model[0].weight.data).Q

    if is_adapted:
        optimizer = torch.optim.SGD(model.parameters())
        job = instep.torch.join(model, optimizer, batch=1, extra_state={"average": average}, on_apply=apply)
    else:
        job = instep.join(average, apply, batch=1)
    with job:
        for step in job.steps(until):
            step.commit()
    log("ended", strides=average[0].weight.stride())


@pytest.mark.parametrize("is_adapted", [False, True])
def test_a_module_gets_the_strides_that_apply_gave_its_weights(cluster, is_adapted):
    for _ in range(2):
        args = {"until": 2, "is_adapted": is_adapted}
        run_here(cluster, train_an_average, args)
    assert [event.strides for event in cluster.events("ended")] == [[1, 4]] * 2
