"""Hand-written optimizers whose state looks like statistics, or the reverse. The program must say which it is."""

import collections
import functools
import importlib
import os
import queue
import sys
import time
import types

import numpy as np
import pytest
import torch
from torch import nn

import instep
import instep.torch
from harness import await_flag, local_rank, log
from torch_replicas import Worker, hashed


def reset(rank):
    """Gives the global variables the values that they have in a new process."""
    global RANK, MOMENTA, LAST, RESIDUAL, HISTORY, TABLE, WEIGHTS, NORMS, SHOWN, QUEUE, writer, WARMUPS
    global MASKS, WORKSPACES, SCRATCH, iterations, say_once, calls, SIZES, METER
    RANK, MOMENTA, LAST, RESIDUAL, iterations = rank, {}, {}, torch.zeros(()), 0
    HISTORY, TABLE, WEIGHTS = collections.deque([1.0] * 2000, 2000), dict.fromkeys(range(2000), 1.0), np.ones(70_000)
    NORMS, SHOWN, QUEUE, MASKS, WORKSPACES, WARMUPS = [], [], queue.Queue(), {}, {}, [Warmup(), Warmup()]
    say_once, calls, SIZES, METER = once(print), 0, [], AverageMeter()
    writer = types.SimpleNamespace(add_histogram=print) if rank == 0 else None
    # It stands for what `torch.empty` happens to hold.
    SCRATCH = torch.full((100,), float(rank))
    Decorated.rate, decay.calls = warming_up(Decorated.constant), 0


class Descent(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})

    def in_the_loop(self):
        pass

    def declared(self):
        """`extra_state` and `local`."""
        return UPGRADES.get(type(self).__name__, lambda _: ({}, []))(self)

    @torch.no_grad()
    def step(self):
        for index, parameter in enumerate(self.param_groups[0]["params"]):
            parameter.sub_(0.1 * self.rate(index, parameter) * parameter.grad)


class MomentaByIndex(Descent):
    def rate(self, index, parameter):
        if index not in MOMENTA:
            MOMENTA[index] = torch.zeros_like(parameter)
        momentum = MOMENTA[index]
        momentum.mul_(0.9).add_(parameter.grad)
        return momentum.norm()


class KeepingTheLastNorm(Descent):
    def rate(self, index, parameter):
        before = LAST.get(index, 1.0)
        LAST[index] = parameter.grad.norm().item()
        return before


def apply_error_feedback(gradient, residual):
    gradient.add_(residual)
    residual.copy_(gradient.mean())


class FeedingErrorsBack(Descent):
    def rate(self, index, parameter):
        apply_error_feedback(parameter.grad, RESIDUAL)
        return 1


class SavingNowAndThen(Descent):
    saved = 1.0

    def rate(self, index, parameter):
        global iterations
        iterations += 1
        if iterations % 3 == 0:
            self.save_norm(parameter)
        return self.saved

    def save_norm(self, parameter):
        self.saved = parameter.norm().item()


class RecordingInItself(Descent):
    """Its records steer nothing, but are hashed."""

    def __init__(self, parameters):
        super().__init__(parameters)
        self.records, self.mean = [], 0.0

    def rate(self, index, parameter):
        global calls
        calls += 1
        records = self.records
        records.append(calls)
        SIZES.append(parameter.norm().item())
        self.mean = sum(SIZES) / len(SIZES)
        return 1


class WithLargeContainers(Descent):
    def rate(self, index, parameter):
        history = HISTORY
        history.append(parameter.grad.norm().item())
        TABLE[index] *= 0.9
        WEIGHTS[index] *= 0.9
        return history[-3] + TABLE[index] + WEIGHTS[index]


def warming_up(function):
    calls, norms = 0, []

    @functools.wraps(function)
    def wrapper(self, index, parameter):
        nonlocal calls
        calls += 1
        norms.append(parameter.grad.norm().item())
        return function(self) * calls / 10 + max(norms) / len(norms)

    return wrapper


class Decorated(Descent):
    def constant(self):
        return 1


class Warmup:
    def __init__(self):
        self.taken = 0

    def next(self):
        self.taken += 1
        return self.taken / 10


class WithAListOfObjects(Descent):
    def rate(self, index, parameter):
        return WARMUPS[index].next()


def decay():
    decay.calls += 1
    return 1 / decay.calls


class CountingInAFunction(Descent):
    def rate(self, index, parameter):
        return decay()


class Stamping(Descent):
    """Another optimizer counts its steps under the same name."""

    def rate(self, index, parameter):
        self.state[parameter]["t"] = int(time.time())
        return 1


class Counting(Descent):
    def rate(self, index, parameter):
        self.state[parameter]["t"] = self.state[parameter].get("t", 0) + 1
        return 1 / self.state[parameter]["t"]


def plot(values):
    os.makedirs(os.curdir, exist_ok=True)
    QUEUE.put(list(values))


class ReportingOnOneRank(Descent):
    def rate(self, index, parameter):
        if RANK == 0:
            NORMS.append(parameter.grad.norm().item())
            SHOWN.append(parameter.norm().item())
        if writer is not None:
            writer.add_histogram("norms", torch.tensor(NORMS))
        if len(SHOWN) > 2:
            plot(SHOWN)
        return 1


class AverageMeter:
    def __init__(self):
        self.sum, self.values = 0.0, []

    def record(self, value):
        self.sum += value
        self.values.append(value)


class WithAMeter(Descent):
    """The meter's attributes have the names of methods that the step calls."""

    def rate(self, index, parameter):
        METER.record(parameter.norm().item())
        return 1 + parameter.grad.square().sum() + len(self.state.values())

    def in_the_loop(self):
        METER.record(RANK)


def mask(size):
    found = MASKS.get(size)
    if found is None:
        found = torch.ones(size, size)
        found.triu_()
        MASKS[size] = found
    return found


def workspace(size):
    if size in WORKSPACES:
        return WORKSPACES[size]
    WORKSPACES[size] = torch.empty(size)
    return WORKSPACES[size]


def once(function):
    seen = set()

    def wrapper(message):
        if message not in seen:
            seen.add(message)
            function(message)

    return wrapper


class WithCaches(Descent):
    def rate(self, index, parameter):
        say_once("a step")
        squares = workspace(parameter.shape)
        torch.square(parameter.grad, out=squares)
        return mask(parameter.numel()).mean() + squares.mean()

    def in_the_loop(self):
        mask(3 + 6 * RANK)
        say_once(f"rank {RANK}")


class WithAScratchTensor(Descent):
    def rate(self, index, parameter):
        squares = SCRATCH[: parameter.numel()].view_as(parameter)
        torch.square(parameter.grad, out=squares)
        return 1 + squares.mean()

    def in_the_loop(self):
        SCRATCH[:3].fill_(RANK)


class CarryingATensorOver(Descent):
    """It looks like a scratch tensor, but is overwritten only now and then."""

    def rate(self, index, parameter):
        if parameter.grad.norm() > 1e9 or not RESIDUAL.any():
            RESIDUAL.copy_(parameter.grad.norm())
        return 1 + RESIDUAL


class SavingByItsOwnCount(SavingNowAndThen):
    """The upgrade of each optimizer that counts in a global variable, a closure or a function."""

    iterations = 0

    def rate(self, index, parameter):
        self.iterations += 1
        if self.iterations % 3 == 0:
            self.save_norm(parameter)
        return self.saved


def defaults_of(function):
    return [*function.__defaults__, *(function.__kwdefaults__ or {}).values()]


UPGRADES = {
    "MomentaByIndex": lambda _: ({"momenta": MOMENTA}, []),
    "KeepingTheLastNorm": lambda _: ({"last": LAST}, []),
    "FeedingErrorsBack": lambda _: ({"residual": RESIDUAL}, []),
    "WithLargeContainers": lambda _: ({"history": HISTORY, "table": TABLE, "weights": WEIGHTS}, []),
    "WithAListOfObjects": lambda _: ({"warmups": WARMUPS}, []),
    "Stamping": lambda it: ({}, [it.state]),
    "ReportingOnOneRank": lambda _: ({}, [NORMS, SHOWN]),
    "WithAMeter": lambda _: ({}, [METER]),
    "WithCaches": lambda _: ({}, [say_once, WORKSPACES, MASKS]),
    "WithAScratchTensor": lambda _: ({}, [SCRATCH]),
    "CarryingATensorOver": lambda _: ({"residual": RESIDUAL}, []),
    "CountingInADefault": lambda _: ({"seen": count.__defaults__[0]}, []),
    "PassingStatisticsOn": lambda _: ({}, [NORMS]),
    "WithStateInDefaults": lambda it: ({"defaults": defaults_of(it.rate)}, []),
    "WithCachesInDefaults": lambda it: ({}, defaults_of(it.ones)),
    "WithAGlobalAsADefault": lambda _: ({"last": LAST}, []),
    "WithArraysAsDefaults": lambda _: ({"residual": RESIDUAL, "weights": WEIGHTS, "history": HISTORY}, []),
    "PrintingThroughGet": lambda _: ({}, [LAST]),
}
for way in "Get", "APartial", "Values", "AView":
    UPGRADES[f"ReadingThrough{way}"] = lambda _: ({"table": TABLE}, [])


def declared(optimizers):
    upgrades = [each.declared() for each in optimizers]
    extra_state = {name: part for parts, _ in upgrades for name, part in parts.items()}
    return {"extra_state": extra_state, "local": [each for _, local in upgrades for each in local]}


COUNTING_OUTSIDE = ["SavingNowAndThen", "RecordingInItself", "Decorated", "CountingInAFunction"]
SOUND = [
    ["MomentaByIndex"],
    ["KeepingTheLastNorm"],
    ["FeedingErrorsBack"],
    ["SavingByItsOwnCount"],
    ["WithLargeContainers"],
    ["WithAListOfObjects"],
    ["Stamping", "Counting"],
    ["ReportingOnOneRank"],
    ["WithAMeter"],
    ["WithCaches"],
    ["WithAScratchTensor"],
    ["CarryingATensorOver"],
]


def build(names, rank):
    reset(rank)
    torch.manual_seed(0)
    model = nn.Sequential(*[nn.Linear(3, 3) for _ in names])
    return model, [globals()[name](layer.parameters()) for name, layer in zip(names, model, strict=True)]


def compute(model, optimizers):
    for optimizer in optimizers:
        optimizer.in_the_loop()
    model(torch.ones(3)).sin().mean().backward()


def weights(model):
    return [each.tolist() for each in model.parameters()]


def plain_loop(model, optimizers, until):
    for _ in range(until):
        compute(model, optimizers)
        for optimizer in optimizers:
            optimizer.step()
        model.zero_grad()
    return weights(model)


def train(model, optimizers, steps, saved=None):
    """The state after that many more steps."""
    worker = Worker(model, optimizers, **declared(optimizers))
    if saved is not None:
        worker.load(saved)
    return worker.take_steps(steps, lambda: compute(model, optimizers))


def check_resumes(make, saved_after=1):
    """`make` gets a rank. A worker of rank 1 goes on from the state of one of rank 0."""
    saved = train(*make(0), saved_after)
    model, optimizers = make(1)
    resumed = train(model, optimizers, 5 - saved_after, saved)
    assert weights(model) == plain_loop(*make(0), 5)
    assert hashed(resumed) == hashed(train(*make(0), 5))


@pytest.mark.parametrize("name", [*UPGRADES, *COUNTING_OUTSIDE])
def test_without_its_upgrade_it_is_refused_in_the_first_step(name):
    model, optimizers = build([name], 0)
    with pytest.raises(instep.UsageError, match=r"local=\["):
        Worker(model, optimizers).take_steps(1, lambda: compute(model, optimizers))


@pytest.mark.parametrize("saved_after", [0, 1, 2])
@pytest.mark.parametrize("names", SOUND, ids="-".join)
def test_another_worker_goes_on_from_the_state_like_a_plain_loop(names, saved_after):
    check_resumes(functools.partial(build, names), saved_after)


def count(seen=[]):  # noqa: B006
    seen.append(None)
    return len(seen)


class CountingInADefault(Descent):
    def __init__(self, parameters):
        super().__init__(parameters)
        count.__defaults__ = ([],)

    def rate(self, index, parameter):
        return 1 / count()


class PassingStatisticsOn(Descent):
    callback = len

    def rate(self, index, parameter):
        NORMS.append(parameter.norm().item())
        self.callback(NORMS)
        return 1

    def in_the_loop(self):
        NORMS.clear()


@pytest.mark.parametrize("name", ["CountingInADefault", "PassingStatisticsOn"])
def test_so_does_one_that_counts_in_a_default_or_passes_statistics_on(name):
    check_resumes(functools.partial(build, [name]))


class WithStateInDefaults(Descent):
    def __init__(self, parameters):
        super().__init__(parameters)

        def rate(index, parameter, counts={"t": 0}, momenta={}, *, total=torch.zeros(()), warmup=Warmup()):  # noqa: B006, B008
            counts["t"] += 1
            if index not in momenta:
                momenta[index] = torch.zeros_like(parameter)
            momenta[index].mul_(0.9).add_(parameter.grad)
            total.add_(parameter.grad.norm())
            return 1 / counts["t"] + momenta[index].norm() + total + warmup.next()

        self.rate = rate


class WithCachesInDefaults(Descent):
    def __init__(self, parameters):
        super().__init__(parameters)

        def ones(size, cache={}, warned=set(), sizes=[]):  # noqa: B006
            sizes.append(size)
            if f"size {size}" not in warned:
                warned.add(f"size {size}")
                print(sizes)
            if size not in cache:
                cache[size] = torch.ones(size)
            return cache[size]

        self.ones = ones

    def rate(self, index, parameter):
        return self.ones(parameter.numel()).mean()

    def in_the_loop(self):
        self.ones(20 + RANK)


class WithAGlobalAsADefault(Descent):
    """It reads the dict under one name, and updates it under the other."""

    def __init__(self, parameters):
        super().__init__(parameters)
        self.before = lambda index, last=LAST: last.get(index, 1.0)

    def rate(self, index, parameter):
        before = self.before(index)
        LAST[index] = parameter.grad.norm().item()
        return before + LAST[index]


@pytest.mark.parametrize("saved_after", [0, 1, 2])
@pytest.mark.parametrize("name", ["WithStateInDefaults", "WithCachesInDefaults", "WithAGlobalAsADefault"])
def test_default_arguments_count_like_global_variables(name, saved_after):
    check_resumes(functools.partial(build, [name]), saved_after)


class WithArraysAsDefaults(Descent):
    """Like the last, with a tensor, and with an array and a container that are too large to be watched otherwise."""

    def __init__(self, parameters):
        super().__init__(parameters)
        self.before = lambda total=RESIDUAL, large=WEIGHTS, long=HISTORY: total.item() + large[0].item() + long[-1]

    def rate(self, index, parameter):
        before = self.before()
        RESIDUAL.add_(parameter.grad.norm())
        WEIGHTS[0] += 1
        HISTORY.append(parameter.grad.norm().item())
        return before


@pytest.mark.parametrize("saved_after", [0, 1, 2])
def test_an_array_may_be_read_as_a_default_and_updated_as_a_global(saved_after):
    check_resumes(functools.partial(build, ["WithArraysAsDefaults"]), saved_after)


class ReadingThroughGet(Descent):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.get = TABLE.get

    def rate(self, index, parameter):
        TABLE[index] *= 0.9
        return self.get(index)


class ReadingThroughAPartial(ReadingThroughGet):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.get = functools.partial(dict.get, TABLE)


class ReadingThroughValues(Descent):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.rates = TABLE.values

    def rate(self, index, parameter):
        TABLE[index] *= 0.9
        return min(self.rates())


class ReadingThroughAView(Descent):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.rates = TABLE.values()

    def rate(self, index, parameter):
        TABLE[index] *= 0.9
        return min(self.rates)


class PrintingThroughGet(Descent):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.lookup = LAST.get

    def rate(self, index, parameter):
        LAST[index] = LAST.get(index, 0) + 1
        print(self.lookup(index))
        return 1

    def in_the_loop(self):
        LAST[0] = RANK


@pytest.mark.parametrize(
    "name",
    [
        "ReadingThroughGet",
        "PrintingThroughGet",
        "ReadingThroughValues",
        "ReadingThroughAView",
        "ReadingThroughAPartial",
    ],
)
def test_a_dict_may_be_read_only_through_a_callable(name):
    check_resumes(functools.partial(build, [name]))


def train_in_a_job(until, killed_in=None):
    names = [name for each in SOUND for name in each if name != "CarryingATensorOver"]
    model, optimizers = build(names, local_rank())
    options = declared(optimizers)
    # A large state keeps the log short beside it, so that no snapshot is taken and a kill leaves steps to replay.
    options["extra_state"]["ballast"] = nn.Linear(1024, 1024)
    with instep.torch.join(model, optimizers, batch=1, shared_losses=False, **options) as job:
        for step in job.steps(until):
            if step.number == killed_in:
                log("waiting")
                await_flag("never")
            compute(model, optimizers)
            step.commit()
    log("ended", is_right=weights(model) == plain_loop(*build(names, 0), until))


def test_a_job_that_is_ended_and_killed_ends_like_a_plain_loop(cluster):
    directory = cluster.dir / "job"
    cluster.finish(cluster.host(train_in_a_job, 2, {"until": 1}, dir=directory))
    killed = cluster.host(train_in_a_job, 1, {"until": 7, "killed_in": 5}, dir=directory)
    cluster.wait_events("waiting")
    killed.kill()
    cluster.finish(cluster.host(train_in_a_job, 2, {"until": 7}, dir=directory))
    assert [event.is_right for event in cluster.events("ended")] == [True] * 4


PROGRAM = """
import torch

SETTINGS, NORMS, lines_printed = {"rate": 0.1}, [], 0


class Decaying(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})

    def in_the_loop(self):
        NORMS.clear()

    def declared(self):
        return {"settings": SETTINGS}, [NORMS, "lines_printed"]

    @torch.no_grad()
    def step(self):
        global lines_printed
        lines_printed += 1
        SETTINGS["rate"] *= 0.9
        for parameter in self.param_groups[0]["params"]:
            NORMS.append(parameter.grad.norm().item())
            parameter.sub_(SETTINGS["rate"] * parameter.grad)
"""


@pytest.mark.parametrize("what", ["has no source", "moves the lines after the import", "imports one more module"])
def test_a_worker_that(what, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    (tmp_path / "evaluation.py").write_text("def count(lines_printed):\n    return len(lines_printed)\n")

    def make(rank):
        for name in "decaying", "evaluation":
            monkeypatch.delitem(sys.modules, name, raising=False)
        (source := tmp_path / "decaying.py").write_text(PROGRAM)
        importlib.invalidate_caches()
        program = importlib.import_module("decaying")
        if what == "has no source":
            source.unlink()
        elif what == "moves the lines after the import" and rank:
            source.write_text("import os\n" + PROGRAM)
        elif what == "imports one more module" and rank:
            importlib.import_module("evaluation")
        torch.manual_seed(0)
        model = nn.Linear(3, 3)
        return model, [program.Decaying(model.parameters())]

    try:
        check_resumes(make, saved_after=0)
        check_resumes(make, saved_after=1)
    finally:
        for name in "decaying", "evaluation":
            sys.modules.pop(name, None)
