"""What a hand-written optimizer keeps in other objects is refused, until the program says whose it is."""

import argparse
import copy
import dataclasses
import datetime
import functools
import io
import itertools
import logging
import os
import pathlib
import time
import types

import numpy as np
import pytest
import torch
from torch import nn
from tqdm import tqdm

import instep
import instep.torch
from harness import await_flag, log
from torch_replicas import Worker


class Descent(torch.optim.Optimizer):
    """Gradient descent, at the product of the rates that some rules work out."""

    def __init__(self, model, *rules):
        super().__init__(model.parameters(), {})
        self.model = model
        self.rules = [rule(self) for rule in rules]

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            rate = np.prod([float(rule(parameter)) for rule in self.rules])
            parameter.sub_(0.1 * rate * parameter.grad)


class Moments:
    __slots__ = ("owner", "steps", "sum")

    def __init__(self, parameter, owner=None):
        self.owner, self.steps, self.sum = owner, 0, torch.zeros_like(parameter)

    def add(self, gradient):
        self.steps += 1
        self.sum.data.add_(gradient)
        return 1 + self.sum.norm() / self.steps


@dataclasses.dataclass
class Counted:
    calls: int = 0
    history: list = dataclasses.field(default_factory=list)

    def next(self, _):
        self.calls += 1
        self.history.append(self.calls)
        return 1 + 1 / sum(self.history)


def helpers_by_parameter(optimizer):
    optimizer.moments = {each: Moments(each) for each in optimizer.model.parameters()}
    return lambda parameter: optimizer.moments[parameter].add(parameter.grad)


def late_helpers_that_share_an_object(optimizer):
    optimizer.late = {}

    def rule(parameter):
        if parameter not in optimizer.late:
            shared = vars(optimizer).setdefault("shared", Counted())
            optimizer.late[parameter] = Moments(parameter, owner=(shared, optimizer, parameter, parameter.device))
        moments = optimizer.late[parameter]
        return moments.add(moments.owner[2].grad) * moments.owner[0].next(None) + 1 / optimizer.shared.calls

    return rule


def method(_):
    return Counted().next


def closure(_):
    calls = 0

    def rule(_):
        nonlocal calls
        calls += 1
        return 1 + 1 / calls

    return rule


def switching_functions(optimizer):
    optimizer.function = None

    def rule(parameter):
        optimizer.function = torch.cos if optimizer.function is None else torch.exp
        return optimizer.function(parameter.mean())

    return rule


def module(optimizer):
    optimizer.slow = copy.deepcopy(optimizer.model)
    return lambda _: 1 + optimizer.slow.weight.data.lerp_(optimizer.model.weight, 0.5).sum() / 10


def arrays_by_module(optimizer):
    optimizer.by_module = {optimizer.model: np.ones(1)}

    def rule(_):
        optimizer.by_module[optimizer.model] *= 0.99
        return optimizer.by_module[optimizer.model][0]

    return rule


def trainer(optimizer):
    optimizer.trainer = types.SimpleNamespace(
        model=optimizer.model, optimizer=optimizer, updates=0, batch=torch.ones(1)
    )

    def rule(_):
        optimizer.trainer.updates += 1
        return 1 + 1 / optimizer.trainer.updates

    return rule


class Timer:
    def __init__(self, clock=time.monotonic):
        self.clock, self.began, self.laps = clock, clock(), []


def what_is_each_workers_own(optimizer):
    optimizer.args, optimizer.timer = argparse.Namespace(process=os.getpid(), seen=0), Timer()
    optimizer.bar = tqdm(file=io.StringIO(), mininterval=0)

    def rule(_):
        optimizer.bar.update()
        optimizer.timer.laps.append(optimizer.timer.clock() - optimizer.timer.began)
        return optimizer.args.process == os.getpid()

    return rule


class MetricLogger:
    def __init__(self):
        self.lines, self.total = [], torch.zeros(())


def a_logger_that_the_loop_uses_too(optimizer):
    optimizer.logger = MetricLogger()
    return lambda _: optimizer.logger.lines.append(str(datetime.datetime.now())) or 1


@dataclasses.dataclass
class Config:
    epochs: int = 2

    @functools.cached_property
    def steps(self):
        return 10 * self.epochs


class Settings:
    __slots__ = ("values",)

    def __init__(self, **values):
        self.values = values

    def __getattr__(self, name):
        return self.values[name]


def settings_that_raise_key_errors(optimizer):
    optimizer.options = types.SimpleNamespace(settings=Settings(rate=0.9))
    return lambda _: optimizer.options.settings.rate


def a_cached_property_that_the_loop_reads_first(optimizer):
    optimizer.config = Config()
    return lambda _: optimizer.config.steps / 20


def a_trainer_with_a_wrapped_model_and_generators(optimizer):
    optimizer.runner = types.SimpleNamespace(model=nn.Sequential(optimizer.model), optimizers=[optimizer])
    vars(optimizer.runner).update(batch=torch.ones(1), own=np.random.default_rng(), noise=np.random.default_rng(0))
    optimizer.runner.checkpoint = optimizer.model.state_dict()
    return lambda _: optimizer.runner.noise.random()


def standard_values_that_a_step_works_out(optimizer):
    optimizer.plan = None

    def rule(parameter):
        if optimizer.plan is None:
            clamp = functools.partial(torch.clamp, min=0.5)
            others = range(3), frozenset("ab"), b"ab", torch.finfo(parameter.dtype), logging.getLogger(__name__)
            optimizer.directory = pathlib.Path("runs")
            optimizer.plan = slice(1, None), clamp, *others
        rows, clamp, numbers, letters, data, limits, logger = optimizer.plan
        logger.debug("a step")
        return clamp(parameter[rows].mean()) * numbers[-1] * len(letters) / (data[0] - 95) + limits.eps

    return rule


def attribute_of_a_class(_):
    class Shared:
        calls = 0

        def __call__(self, _):
            Shared.calls += 1
            # A cache that no other worker could restore.
            Shared.function = getattr(Shared, "function", lambda number: 1 / number)
            return 1 + Shared.function(Shared.calls)

    return Shared()


calls_so_far, last_report = 0, 0.0


def count_a_call():
    global calls_so_far, last_report
    calls_so_far += 1
    if time.time() - last_report > 0.01:
        last_report = time.time()
    return calls_so_far


def global_variable(_):
    global calls_so_far
    calls_so_far = 0
    return lambda _: 1 + 1 / count_a_call()


CALLS = {}


def global_container(_):
    CALLS["count"] = 0
    return lambda _: CALLS.update(count=CALLS["count"] + 1) or 1 + 1 / CALLS["count"]


def tensor_in_a_closure(_):
    total = torch.zeros(())
    return lambda parameter: 1 + total.add_(parameter.grad.norm()) / 10


def counter_in_an_attribute(optimizer):
    """The upgrade of a counter in a closure, a class or a global variable."""
    optimizer.calls = 0

    def rule(_):
        optimizer.calls += 1
        return 1 + 1 / optimizer.calls

    return rule


def trainer_with_its_count_in_the_optimizer(optimizer):
    optimizer.trainer = types.SimpleNamespace(model=optimizer.model, optimizer=optimizer, batch=torch.ones(1))
    optimizer.updates = 0
    return lambda _: setattr(optimizer, "updates", optimizer.updates + 1) or 1 + 1 / optimizer.updates


def made_by(optimizer, rule):
    return next(each for each in optimizer.rules if each.__qualname__.startswith(rule))


# For each rule, a function from the optimizer to `extra_state` and `local`.
UPGRADES = {
    helpers_by_parameter: lambda it: ({"moments": it.moments}, []),
    method: lambda it: ({"counted": made_by(it, "Counted").__self__}, []),
    module: lambda it: ({"slow": it.slow}, []),
    what_is_each_workers_own: lambda it: ({}, [it.bar, it.timer]),
    a_logger_that_the_loop_uses_too: lambda it: ({}, [it.logger]),
    a_cached_property_that_the_loop_reads_first: lambda it: ({}, [it.config]),
    a_trainer_with_a_wrapped_model_and_generators: lambda it: ({"noise": it.runner.noise}, []),
    global_container: lambda _: ({"calls": CALLS}, []),
    tensor_in_a_closure: lambda it: ({"total": made_by(it, "tensor_in_a").__closure__[0].cell_contents}, []),
}
RULES = (
    *UPGRADES,
    late_helpers_that_share_an_object,
    switching_functions,
    arrays_by_module,
    standard_values_that_a_step_works_out,
    settings_that_raise_key_errors,
    counter_in_an_attribute,
    trainer_with_its_count_in_the_optimizer,
)


def declared(optimizer, rules):
    upgrades = [UPGRADES[rule](optimizer) for rule in rules if rule in UPGRADES]
    extra_state = {name: part for parts, _ in upgrades for name, part in parts.items()}
    return {"extra_state": extra_state, "local": [each for _, local in upgrades for each in local]}


def build(*rules):
    torch.manual_seed(0)
    model = nn.Linear(3, 3)
    return model, Descent(model, *rules)


def backward(model):
    model(torch.ones(3)).sin().mean().backward()


def plain_loop(rules, until):
    model, optimizer = build(*rules)
    for _ in range(until):
        backward(model)
        optimizer.step()
        model.zero_grad()
    return model.weight.tolist()


def train(until, killed_in=None):
    model, optimizer = build(*RULES)
    options = declared(optimizer, RULES)
    # A large state keeps the log short beside it, so that no snapshot is taken and a kill leaves steps to replay.
    options["extra_state"]["ballast"] = nn.Linear(512, 512)
    with instep.torch.join(model, optimizer, batch=1, **options) as job:
        for step in job.steps(until):
            if step.number == killed_in:
                log("waiting")
                await_flag("never")
            optimizer.args.seen += 1
            optimizer.trainer.batch = torch.randn(2)
            if step.number > 1:
                optimizer.runner.checkpoint = None
            optimizer.runner.batch = torch.tensor(optimizer.runner.own.random())
            optimizer.logger.lines.append(optimizer.logger.total.add_(optimizer.config.steps).item())
            backward(model)
            step.commit()
    log("ended", is_right=model.weight.tolist() == plain_loop(RULES, until))


def test_a_job_that_is_ended_and_killed_ends_like_a_plain_loop(cluster):
    directory = cluster.dir / "job"
    cluster.finish(cluster.host(train, 2, {"until": 2}, dir=directory))
    killed = cluster.host(train, args={"until": 7, "killed_in": 5}, dir=directory)
    cluster.wait_events("waiting")
    killed.kill()
    cluster.finish(cluster.host(train, args={"until": 7}, dir=directory))
    assert [event.is_right for event in cluster.events("ended")] == [True] * 3


@pytest.mark.parametrize("rule", [*UPGRADES, closure, trainer, attribute_of_a_class, global_variable])
def test_a_change_to_what_the_program_has_not_declared_is_refused_in_the_first_step(rule):
    model, optimizer = build(rule)
    with pytest.raises(instep.UsageError, match=r"(?s)step 1 has changed.*extra_state=.*local="):
        Worker(model, [optimizer]).take_steps(1, lambda: backward(model))


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("saved_after", [0, 1])
def test_a_worker_that_goes_back_forgets_what_later_steps_have_changed(rule, saved_after):
    model, optimizer = build(rule)
    worker = Worker(model, [optimizer], **declared(optimizer, [rule]))
    saved = worker.take_steps(saved_after, lambda: backward(model))
    worker.take_steps(2, lambda: backward(model))
    worker.load(saved)
    worker.take_steps(3, lambda: backward(model))
    assert model.weight.tolist() == plain_loop([rule], saved_after + 3)


def test_a_step_and_the_loop_may_call_one_function_that_counts_its_calls():
    model, optimizer = build(lambda _: lambda _: count_a_call() and 1)
    with instep.torch.join(model, optimizer, batch=1, local=["calls_so_far", "last_report"]) as job:
        for step in job.steps(3):
            count_a_call()
            backward(model)
            step.commit()
    assert job.applied == 3


@pytest.mark.parametrize(
    ("at_join", "change"),
    [
        (lambda: None, lambda _: lambda: 1),
        (dict, lambda _: {"norm": nn.LayerNorm(3)}),
        (lambda: None, lambda _: types.SimpleNamespace(file=io.StringIO())),
        (itertools.count, lambda counter: (next(counter), counter)[1]),
        (lambda: itertools.cycle("ab"), lambda cycle: (next(cycle), cycle)[1]),
        (lambda: (number for number in range(9)), lambda numbers: (next(numbers), numbers)[1]),
    ],
    ids=["lambda", "module", "file", "count", "cycle", "generator"],
)
def test_a_step_that_changes_what_no_worker_could_restore_is_refused_at_once(at_join, change):
    def rule(optimizer):
        optimizer.kept = at_join()
        return lambda _: setattr(optimizer, "kept", change(optimizer.kept)) or 1

    model, optimizer = build(rule)
    with (
        pytest.raises(instep.UsageError, match=r"optimizer[./]kept"),
        instep.torch.join(model, optimizer, batch=1) as job,
    ):
        step = next(job.steps())
        backward(model)
        step.commit()
