"""A hand-written optimizer may read clocks. What it keeps of them must be declared as each worker's own."""

import contextlib
import io
import threading
import time

import pytest
import torch
from torch import nn

import instep.torch
from harness import log
from in_process import Killed, run_here
from instep.torch._checks import backups, rehearsal

DAY = 86_400


class Clocked(torch.optim.Optimizer):
    """Gradient descent that stops once a subclass says that its day is over, which it never is in a test."""

    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.kept = None

    @torch.no_grad()
    def step(self):
        if not self.is_over():
            for parameter in self.param_groups[0]["params"]:
                parameter.sub_(parameter.grad)


class KeepingItsStart(Clocked):
    def is_over(self):
        self.kept = self.kept or time.time()
        return time.time() - self.kept > DAY


class KeepingADeadline(Clocked):
    def is_over(self):
        self.kept = self.kept or time.monotonic() + DAY
        return time.monotonic() > self.kept


class CountingDown(Clocked):
    def is_over(self):
        began = time.perf_counter()
        self.kept = (self.kept or DAY) - (time.perf_counter() - began)
        return self.kept < DAY / 2


class KeepingItsStartInMilliseconds(Clocked):
    def is_over(self):
        self.kept = self.kept or time.time() * 1000
        return time.time_ns() // 1_000_000 - self.kept > 1000 * DAY


class KeepingADurationInItsGroup(Clocked):
    def is_over(self):
        began = time.perf_counter()
        self.param_groups[0]["duration"] = time.perf_counter() - began


class KeepingADurationInItsStateDict(Clocked):
    def is_over(self):
        began = time.perf_counter()
        self.kept = time.perf_counter() - began

    def state_dict(self):
        return super().state_dict() | {"duration": self.kept}

    def load_state_dict(self, state):
        self.kept = state["duration"]
        super().load_state_dict(state)


OPTIMIZERS = {kind.__name__: kind for kind in Clocked.__subclasses__()}


def train(make_optimizer, until, local=("kept", "duration")):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = make_optimizer(model.parameters())
    with instep.torch.join(model, optimizer, batch=1, local=local) as job:
        for step in job.steps(until):
            model.weight.sum().backward()
            step.commit()
    return model, optimizer


def train_and_log(name, until):
    model, _ = train(OPTIMIZERS[name], until)
    log("ended", weight=model.weight.item())


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_a_resumed_job_ends_like_a_plain_loop(cluster, name):
    for until in 2, 4:
        run_here(cluster, train_and_log, {"name": name, "until": until})
    assert [event.weight for event in cluster.events("ended")] == [-2, -4]


@pytest.mark.parametrize("name", ["KeepingItsStart", "CountingDown", "KeepingADurationInItsGroup"])
def test_a_time_that_is_not_declared_is_refused_and_the_corrected_program_goes_on(cluster, name):
    with pytest.raises(instep.UsageError, match=r"local=\['(kept|duration)'\]"):
        run_here(cluster, train, {"make_optimizer": OPTIMIZERS[name], "until": 2, "local": ()})
    for until in 2, 4:
        run_here(cluster, train_and_log, {"name": name, "until": until})
    assert [event.weight for event in cluster.events("ended")] == [-2, -4]


class StoringLate(Clocked):
    def __init__(self, parameters, reading, ballast=0):
        super().__init__(parameters)
        self.reading, self.count, self.ballast = reading, 0, torch.zeros(ballast, dtype=torch.uint8)

    def is_over(self):
        began, self.count = time.perf_counter(), self.count + 1
        if self.count % 3 == 0:
            self.kept = {"seconds": int(time.time()), "duration": time.perf_counter() - began}.get(self.reading, 0.5)


@pytest.mark.parametrize("reading, ballast", [("seconds", 0), ("duration", 0), ("duration", 257 << 20)])
def test_a_time_that_a_later_step_stores_is_refused_too(cluster, reading, ballast):
    args = {"make_optimizer": lambda parameters: StoringLate(parameters, reading, ballast), "until": 4}
    with pytest.raises(instep.UsageError, match=r"local=\['kept'\]"):
        run_here(cluster, train, args | {"local": ()})
    assert run_here(cluster, train, args)[0].weight.item() == -4


def test_a_later_step_that_stores_something_else_counts_once():
    model, optimizer = train(lambda parameters: StoringLate(parameters, None), 7, local=())
    assert (model.weight.item(), optimizer.count, optimizer.kept) == (-7, 7, 0.5)


def test_it_does_so_in_a_large_state_whose_log_is_replayed(cluster):
    def make(parameters):
        return StoringLate(parameters, None, 257 << 20)

    def die(*_):
        raise Killed

    def make_dying(parameters):
        optimizer = make(parameters := list(parameters))
        parameters[0].register_hook(lambda _: die() if optimizer.count == 5 else None)
        return optimizer

    run_here(cluster, lambda: train(make_dying, 7, local=()))
    model, optimizer = run_here(cluster, lambda: train(make, 7, local=()))
    assert (model.weight.item(), optimizer.count, optimizer.kept) == (-7, 7, 0.5)


@pytest.mark.parametrize("length", [4, 257 << 17])
def test_a_time_that_a_later_step_writes_into_an_array_is_refused(length):
    class Filling(StoringLate):
        def is_over(self):
            self.count += 1
            if self.count == 3:
                self.reading[1] = time.time()

    with pytest.raises(instep.UsageError, match=r"local=\['reading'\]"):
        train(lambda parameters: Filling(parameters, torch.zeros(length, dtype=torch.float64)), 4, local=())


class AfterAWarmUp(Clocked):
    """It stores something else in the same place until step 4."""

    def __init__(self, parameters, way):
        super().__init__(parameters)
        self.way, self.count, self.kept = way, 0, torch.zeros(9999, dtype=torch.float64) if way == "array" else None

    def is_over(self):
        began, self.count = time.perf_counter(), self.count + 1
        duration = time.perf_counter() - began
        if self.way == "array":
            self.kept[-1] = int(time.time()) if self.count > 3 else self.count
        elif self.way == "branch":
            self.kept = duration if self.count > 3 else self.count / 8
        else:
            self.kept = duration * (self.count // 4)


@pytest.mark.parametrize("way", ["array", "branch", "product"])
def test_a_time_that_replaces_another_value_is_refused(way):
    with pytest.raises(instep.UsageError, match=r"local=\['kept'\]"):
        train(lambda parameters: AfterAWarmUp(parameters, way), 4, local=())


@pytest.mark.parametrize("reading", ["duration", None])
def test_a_host_without_spare_memory_checks_on_its_disk(monkeypatch, reading):
    monkeypatch.setattr(backups, "spare_bytes", lambda: 0)
    monkeypatch.setattr(rehearsal, "_MOST_BYTES", 0)
    with pytest.raises(instep.UsageError, match="kept") if reading else contextlib.nullcontext():
        model, optimizer = train(lambda parameters: StoringLate(parameters, reading, 9999), 4, local=())
        assert (model.weight.item(), optimizer.count) == (-4, 4)


def test_steps_that_run_nothing_new_are_taken_once():
    calls = []

    def make(parameters):
        optimizer = KeepingADurationInItsGroup(parameters)
        optimizer.register_step_post_hook(lambda *_: calls.append(0))
        return optimizer

    train(make, 20, local=["duration", calls])
    assert len(calls) == 21


def test_the_clocks_work_as_before_in_a_class_in_another_thread_and_after_an_error():
    seen, original = {}, time.time

    class Failing(Clocked):
        def is_over(self):
            # As in a module that is first imported during a step.
            seen["timer"] = type("Timer", (), {"clock": time.time})()
            thread = threading.Thread(target=lambda: seen.update(reading=time.time()))
            thread.start()
            thread.join()
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        train(Failing, 1)
    assert time.time is original
    assert type(seen["timer"].clock()) is type(seen["reading"]) is float


def test_a_checkpoint_of_the_programs_own_with_a_duration_loads_as_weights_only():
    _, optimizer = train(KeepingADurationInItsGroup, 1)
    torch.save(optimizer.state_dict(), file := io.BytesIO())
    torch.load(io.BytesIO(file.getvalue()), weights_only=True)
