"""What a hand-written optimizer changes outside itself is refused, until the program says whose it is."""

import collections
import datetime
import datetime as dt
import functools
import io
import json
import os
import random
import time
import types
import uuid
from time import time as reading

import numpy as np
import pytest
import torch
from torch import nn
from tqdm import tqdm

import instep
import instep.torch
from harness import await_flag, log
from torch_replicas import Worker, hashed


def reset():
    """Gives the global variables the values that they have in a new process."""
    global SETTINGS, COUNTS, MOMENTA, NORMS, TOTAL, DECAY, NOISE, WARMUP, STATISTICS, LINES, MASKS, FUNCTIONS
    global WARNED, METER, READY, SUM, lines_so_far, updates
    SETTINGS = {"rate": 1.0, "process": os.getpid(), "batches": 0}
    COUNTS, MOMENTA, NORMS = collections.defaultdict(int), {}, collections.deque(maxlen=3)
    TOTAL, DECAY, NOISE, WARMUP = torch.zeros(()), np.ones(1), random.Random(0), Warmup()
    STATISTICS, LINES, MASKS, FUNCTIONS = collections.defaultdict(list), [], {}, {}
    WARNED, METER, READY, lines_so_far = set(), Meter(), {"is_set_up": False}, 0
    SUM, updates = torch.zeros(()), 0
    InItsClass.history, KeepingStatistics.norms = [], []


class Descent(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.begin()

    def begin(self):
        pass

    def in_the_loop(self):
        pass

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.sub_(0.1 * self.rate(parameter) * parameter.grad)


class InGlobalDicts(Descent):
    def rate(self, parameter):
        assert SETTINGS["process"] == os.getpid()
        SETTINGS["rate"] *= 0.9
        SETTINGS["written"] = str(datetime.datetime.now())
        COUNTS[parameter.dim()] += 1
        if parameter not in MOMENTA:
            MOMENTA[parameter] = torch.zeros_like(parameter)
        return SETTINGS["rate"] / COUNTS[parameter.dim()] + MOMENTA[parameter].add_(parameter.grad).norm()

    def in_the_loop(self):
        SETTINGS["batches"] += 1


class Warmup:
    def __init__(self):
        self.calls = 0

    def next(self):
        self.calls += 1
        return min(1, self.calls / 20)


class InOtherGlobals(Descent):
    def rate(self, parameter):
        NORMS.append(parameter.grad.norm().item())
        DECAY[0] *= 0.9
        return sum(NORMS) + TOTAL.add_(0.1) + DECAY[0] + NOISE.random() + WARMUP.next()


class InItsClass(Descent):
    def rate(self, parameter):
        self.history.append(parameter.grad.norm().item())
        return self.history[-1] / max(self.history) + 1 / len(self.history)


class InAClosure(Descent):
    def begin(self):
        warmup, decay = Warmup(), np.ones(1)
        self.rate = lambda _: warmup.next() + np.multiply(decay, 0.9, out=decay)[0]


class CountingInAGlobalForItsBase(torch.optim.SGD):
    """Only PyTorch reads what it computes from its counter."""

    def step(self):
        global updates
        updates += 1
        for settings in self.param_groups:
            settings["lr"] = 0.1 / updates
        super().step()

    def in_the_loop(self):
        pass


class CountingForItsBase(CountingInAGlobalForItsBase):
    updates = 0

    def step(self):
        self.updates += 1
        for settings in self.param_groups:
            settings["lr"] = 0.1 / self.updates
        torch.optim.SGD.step(self)


class Meter:
    def __init__(self):
        self.sum, self.count, self.mean, self.values = 0.0, 0, 0.0, []

    def record(self, value):
        self.sum += value
        self.count += 1
        self.mean = self.sum / self.count
        self.values.append(value)

    def median(self):
        if not self.values:
            return 0
        return np.median(self.values)


def say(message):
    global lines_so_far
    lines_so_far += 1
    LINES.append(f"{lines_so_far} {os.getpid()} {message}")
    if len(LINES) > 3:
        with io.StringIO() as file:
            json.dump(LINES, file)
        LINES.clear()


class KeepingStatistics(Descent):
    def begin(self):
        self.bar = tqdm(file=io.StringIO())

    def rate(self, parameter):
        norm = parameter.grad.norm().item()
        STATISTICS["norm"].append(norm)
        self.norms.append(norm)
        METER.record(norm)
        SUM.mul_(0.9).add_(norm)
        say("a step")
        if METER.count % 2 == 0:
            self.bar.set_postfix(mean=METER.mean, median=METER.median(), largest=max(STATISTICS["norm"]))
        return 1

    def in_the_loop(self):
        say(self.summary())
        METER.record(os.getpid())
        STATISTICS.clear()
        SUM.zero_()
        self.norms.clear()

    def summary(self):
        return sum(self.norms)


def mask(size):
    if size not in MASKS:
        MASKS[size] = torch.ones(size, size).triu_()
    return MASKS[size]


class FillingCaches(Descent):
    def rate(self, parameter):
        if not READY["is_set_up"]:
            FUNCTIONS[parameter.device] = FUNCTIONS["mean"] = lambda tensor: tensor.mean()
            READY["is_set_up"] = True
        if parameter.shape not in WARNED:
            print("a new shape")
            WARNED.add(parameter.shape)
        return FUNCTIONS["mean"](mask(parameter.numel()))

    def in_the_loop(self):
        mask(3), mask(4 + len(MASKS))
        WARNED.add(len(WARNED))


def milliseconds():
    return int(time.time() * 1000)


class ReportingTimes(Descent):
    def begin(self):
        self.total, self.durations, self.last_report, self.decay = 0, collections.deque(maxlen=4), 0, 1.0
        self.timer = types.SimpleNamespace(laps=np.zeros(2))

    def rate(self, parameter):
        began, moment = time.perf_counter_ns(), datetime.datetime.now()
        self.decay *= 0.9
        self.keep(reading())
        self.state[parameter]["when"] = moment.isoformat()
        self.param_groups[0]["took"] = torch.tensor(time.perf_counter_ns() - began)
        self.durations.append((datetime.datetime.now() - moment).total_seconds())
        self.timer.laps[0] = time.perf_counter_ns() - began
        self.total += int(time.perf_counter_ns() - began)
        if milliseconds() - self.last_report > 5:
            print(self.stamp, 1 / self.total, np.mean(self.durations))
            self.last_report = milliseconds()
        return self.decay

    def keep(self, moment):
        self.stamp = f"at {moment}"


SOUND = (
    CountingForItsBase,
    InGlobalDicts,
    InOtherGlobals,
    InItsClass,
    InAClosure,
    KeepingStatistics,
    FillingCaches,
    ReportingTimes,
)


class KeepingADeadlineInAnInteger(Descent):
    def begin(self):
        self.deadline = None

    def rate(self, parameter):
        self.deadline = self.deadline or milliseconds() + 86_400_000
        return 1 if milliseconds() < self.deadline else 0


class InALibrarysObject(Descent):
    def begin(self):
        self.bar = tqdm(file=io.StringIO())

    def rate(self, parameter):
        self.bar.update()
        return 1 / self.bar.n


class KeepingAStartInTheState(Descent):
    def rate(self, parameter):
        if "start" not in self.state[parameter]:
            self.state[parameter]["start"] = int(time.time() * 1e6)
        return 1 if self.state[parameter]["start"] / 1e6 > time.time() - 86_400 else 0


class KeepingAStartInAHelper(Descent):
    def begin(self):
        self.timer = types.SimpleNamespace(start=None)

    def rate(self, parameter):
        if self.timer.start is None:
            self.timer.start = milliseconds()
        return 1 if milliseconds() < self.timer.start + 86_400_000 else 0


class KeepingAStartFromARenamedModule(Descent):
    def rate(self, parameter):
        if "start" not in self.state[parameter]:
            self.state[parameter]["start"] = dt.datetime.now().isoformat()
        return 1 if self.state[parameter]["start"][:10] == dt.date.today().isoformat() else 0


class KeepingAStartInPlaceOfNone(Descent):
    def rate(self, parameter):
        entry = self.state.setdefault(parameter, {"start": None})
        if entry["start"] is None:
            entry["start"] = milliseconds()
        return 1 if milliseconds() < entry["start"] + 86_400_000 else 0


class KeepingAStartThatWasAssignedNone(Descent):
    def rate(self, parameter):
        entry = self.state[parameter]
        if not entry:
            entry["start"] = None
        if entry["start"] is None:
            entry["start"] = milliseconds()
        return 1 if milliseconds() < entry["start"] + 86_400_000 else 0


class KeepingAStartWhoseKeywordWasNone(Descent):
    def rate(self, parameter):
        entry = self.state.setdefault(parameter, dict(start=None))
        if entry["start"] is None:
            entry["start"] = milliseconds()
        return 1 if milliseconds() < entry["start"] + 86_400_000 else 0


class KeepingAStartAsADefault(Descent):
    def rate(self, parameter):
        start = self.state[parameter].setdefault("start", int(time.time() * 1e6))
        return 1 if start / 1e6 > time.time() - 86_400 else 0


class KeepingAStartWhoseNameIsAKeyword(Descent):
    def rate(self, parameter):
        if "start" not in self.state[parameter]:
            self.state[parameter]["start"] = int(time.time() * 1e6)
        return sum([], start=1) if self.state[parameter]["start"] / 1e6 > time.time() - 86_400 else 0


class KeepingAStartFromALibrary(Descent):
    def rate(self, parameter):
        if "start" not in self.state[parameter]:
            self.state[parameter]["start"] = uuid.uuid1(node=0).time
        return 1 if uuid.uuid1(node=0).time < self.state[parameter]["start"] + 10**12 else 0


class ReadingNoClock(Descent):
    """Each of its entries has the name of a time, or would be one with other settings."""

    def begin(self):
        self.seed, self.budget = 3, None

    def rate(self, parameter, offset=2):
        entry, line = self.state[parameter], {}
        line["count"] = milliseconds()
        entry["count"] = entry.get("count", 0) + 1
        entry["seed"] = self.seed or milliseconds()
        entry["bound"] = min(7, milliseconds())
        if offset is None:
            offset = milliseconds()
        entry["offset"] = offset
        if self.budget:
            entry["end"] = milliseconds() + self.budget
        else:
            entry["end"] = 5
        began = time.time()
        entry["norm"] = self.norm_of(parameter, began)
        entry["phase"] = int(self.time())
        numbers = entry["count"] + entry["seed"] + entry["bound"] + entry["offset"] + entry["end"]
        return 1 / (numbers + entry["norm"] + entry["phase"])

    def norm_of(self, parameter, began):
        print(time.time() - began)
        return parameter.norm()

    def time(self):
        return self.seed


class AskingOthersForTheTime(Descent):
    def begin(self):
        self.count, self.date = 0, datetime.date(2020, 1, 5)
        self.now = lambda: self.count

    def rate(self, parameter):
        self.count += 1
        self.state[parameter]["seen"] = self.now()
        self.state[parameter]["day"] = int(self.date.strftime("%j"))
        return 1 / (self.state[parameter]["seen"] + self.state[parameter]["day"])


class PrintingTimesUnderItsKeys(Descent):
    def rate(self, parameter):
        if parameter not in self.state:
            self.state[parameter] = {"start": 1}
        entry, line = self.state[parameter], {}
        entry.setdefault("end", 2)
        entry.update(last=3)
        entry["whole"], entry["rest"] = divmod(9, 2)
        line["start"] = line["end"] = line["last"] = line["rest"] = milliseconds()
        print(line)
        return 1 / (entry["start"] + entry["end"] + entry["last"] + entry["rest"])


class LeavingATimeOutOfItsStateDict(Descent):
    def rate(self, parameter):
        if time.time() > self.state[parameter].get("synced", 0) + 10:
            self.state[parameter]["synced"] = int(time.time())
            torch.cpu.synchronize()
        return 1

    def state_dict(self):
        return super().state_dict() | {"state": {}}


# For each class, a function from the optimizer to `extra_state` and `local`.
UPGRADES = {
    InGlobalDicts: lambda _: (
        {"own": SETTINGS, "counts": COUNTS, "momenta": MOMENTA},
        ["process", "written", "batches"],
    ),
    InOtherGlobals: lambda _: ({"norms": NORMS, "decay": DECAY, "total": TOTAL, "noise": NOISE, "warmup": WARMUP}, []),
    InItsClass: lambda it: ({"history": it.history}, []),
    InAClosure: lambda it: ({"closure": [cell.cell_contents for cell in it.rate.__closure__]}, []),
    KeepingStatistics: lambda it: ({}, [STATISTICS, it.norms, METER, SUM, LINES, it.bar, "lines_so_far"]),
    FillingCaches: lambda _: ({}, [READY, FUNCTIONS, WARNED, MASKS]),
    ReportingTimes: lambda it: ({}, ["stamp", "when", "took", "durations", "total", "last_report", it.timer]),
    LeavingATimeOutOfItsStateDict: lambda _: ({}, ["synced"]),
}


def declared(optimizers):
    upgrades = [UPGRADES[type(each)](each) for each in optimizers if type(each) in UPGRADES]
    extra_state = {name: part for parts, _ in upgrades for name, part in parts.items()}
    return {"extra_state": extra_state, "local": [each for _, local in upgrades for each in local]}


def build(names):
    reset()
    torch.manual_seed(0)
    model = nn.Sequential(*[nn.Linear(3, 3) for _ in names])
    return model, [globals()[name](layer.parameters()) for name, layer in zip(names, model, strict=True)]


def compute(model, optimizers):
    for optimizer in optimizers:
        optimizer.in_the_loop()
    model(torch.ones(3)).sin().mean().backward()


def weights(model):
    return [each.tolist() for each in model.parameters()]


def plain_loop(names, until):
    model, optimizers = build(names)
    for _ in range(until):
        compute(model, optimizers)
        for optimizer in optimizers:
            optimizer.step()
        model.zero_grad()
    return weights(model)


def train(names, until, killed_in=None):
    model, optimizers = build(names)
    options = declared(optimizers)
    # A large state keeps the log short beside it, so that no snapshot is taken and a kill leaves steps to replay.
    options["extra_state"]["ballast"] = nn.Linear(512, 512)
    with instep.torch.join(model, optimizers, batch=1, shared_losses=False, **options) as job:
        for step in job.steps(until):
            if step.number == killed_in:
                log("waiting")
                await_flag("never")
            compute(model, optimizers)
            step.commit()
    return weights(model)


def train_and_compare(**arguments):
    log("ended", is_right=train(**arguments) == plain_loop(arguments["names"], arguments["until"]))


def test_a_job_that_is_ended_and_killed_ends_like_a_plain_loop(cluster):
    directory, names = cluster.dir / "job", [kind.__name__ for kind in SOUND]
    cluster.finish(cluster.host(train_and_compare, 2, {"names": names, "until": 1}, dir=directory))
    killed = cluster.host(train_and_compare, 1, {"names": names, "until": 7, "killed_in": 5}, dir=directory)
    cluster.wait_events("waiting")
    killed.kill()
    cluster.finish(cluster.host(train_and_compare, 2, {"names": names, "until": 7}, dir=directory))
    assert [event.is_right for event in cluster.events("ended")] == [True] * 4


def resumed(name, saved_after, until):
    """The weights and the state of a new optimizer that has loaded another's state."""
    saved = None
    for steps in saved_after, until - saved_after:
        model, optimizers = build([name])
        worker = Worker(model, optimizers, **declared(optimizers))
        if saved is not None:
            worker.load(saved)
        saved = worker.take_steps(steps, functools.partial(compute, model, optimizers))
    return weights(model), hashed(saved)


@pytest.mark.parametrize("saved_after", [1, 2])
@pytest.mark.parametrize(
    "kind",
    [
        *SOUND,
        ReadingNoClock,
        AskingOthersForTheTime,
        PrintingTimesUnderItsKeys,
        LeavingATimeOutOfItsStateDict,
    ],
)
def test_a_worker_that_has_loaded_the_state_reaches_that_of_one_that_has_not(kind, saved_after):
    model, state = resumed(kind.__name__, saved_after, 5)
    assert model == plain_loop([kind.__name__], 5)
    assert state == resumed(kind.__name__, 0, 5)[1]


@pytest.mark.parametrize(
    "kind",
    [*UPGRADES, CountingInAGlobalForItsBase, InALibrarysObject, KeepingAStartInAHelper, KeepingAStartFromALibrary],
)
def test_without_its_upgrade_it_is_refused_in_the_first_step(kind):
    model, optimizers = build([kind.__name__])
    with pytest.raises(instep.UsageError, match=r"local=\["):
        Worker(model, optimizers).take_steps(1, lambda: compute(model, optimizers))


def test_a_time_that_steers_the_steps_is_refused_at_once():
    with pytest.raises(instep.UsageError, match=r"optimizer/deadline .* from a clock"):
        train(["KeepingADeadlineInAnInteger"], 1)


@pytest.mark.parametrize(
    "kind",
    [
        KeepingAStartInTheState,
        KeepingAStartFromARenamedModule,
        KeepingAStartInPlaceOfNone,
        KeepingAStartThatWasAssignedNone,
        KeepingAStartWhoseKeywordWasNone,
        KeepingAStartAsADefault,
        KeepingAStartWhoseNameIsAKeyword,
    ],
)
def test_so_is_one_that_is_not_in_an_attribute_of_the_optimizer(kind):
    with pytest.raises(instep.UsageError, match=r"start.* from a clock"):
        train([kind.__name__], 1)
