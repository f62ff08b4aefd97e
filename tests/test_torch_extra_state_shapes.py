"""Extra state of many shapes, which a loop changes in many ways. One model has a module for each combination."""

import copy
import itertools
from collections import OrderedDict, namedtuple

import numpy as np
import pytest
import torch
from torch import nn

import instep.torch
from in_process import Killed, run_here
from test_torch_released_programs import LOCAL, Holding, square, train, train_plainly

Pair = namedtuple("Pair", "values count")


def tensor(value):
    return torch.full((2,), value)


def deep(leaf):
    return {"a": [{"a": [{"a": [leaf]}]}]}


def in_deep(held):
    return held["a"][0]["a"][0]["a"][0]


def twice(leaf):
    return {"a": leaf, "b": leaf}


# How to make the leaf, how to wrap it, where the loop writes to it, and where it reads it.
SHAPES = {
    "flat": (tensor, lambda it: {"a": it}, lambda it: it["a"], lambda it: it["a"]),
    "tuple": (tensor, lambda it: (it, 1), lambda it: it[0], lambda it: it[0]),
    "named": (lambda it: [it], lambda it: {"a": Pair(it, 1)}, lambda it: it["a"][0], lambda it: it["a"].values),
    "deep": (tensor, deep, in_deep, in_deep),
    "tensor twice": (tensor, twice, lambda it: it["a"], lambda it: it["b"]),
    "array twice": (lambda it: np.full(2, it), twice, lambda it: it["a"], lambda it: it["b"]),
    "list twice": (lambda it: [it], twice, lambda it: it["a"], lambda it: it["b"]),
}
HABITS = "table", "own name", "late own name", "attribute", "running", "running and replaced", "moved", "late moved"


class DeepCopying(Holding):
    def set_extra_state(self, state):
        self.held = copy.deepcopy(state)


class Overwriting(Holding):
    def set_extra_state(self, state):
        overwrite(self.held, state)


def overwrite(old, new):
    if isinstance(old, torch.Tensor | np.ndarray):
        old[...] = new
        return
    for key, value in new.items() if isinstance(new, dict) else enumerate(new):
        if not isinstance(value, int | float):
            overwrite(old[key], value)
        elif not isinstance(old, tuple):
            old[key] = value


def case(module, shape, habit):
    """Returns the loop's part of a step, which returns what it has read."""
    leaf, wrap, written, read = SHAPES[shape]
    table = [wrap(leaf(value)) for value in (1.0, 0.5, 0.25)]
    module.held = table[0]
    own_name = written(module.held)
    if habit == "attribute":
        module.alias = own_name

    def step(number):
        if habit == "table":
            module.held = table[number % 3]
        elif habit == "running and replaced" and number % 5 == 0:
            module.held = wrap(leaf(0.75))
        elif habit.endswith("moved"):
            module.held = wrap(written(module.held))
        if habit != "table" and (number > 9 or not habit.startswith("late")):
            target = written(module.held) if habit.startswith("running") else getattr(module, "alias", own_name)
            target[0] = float(target[0]) / 2 + number
        return float(read(module.held)[0])

    return step


def queue(module):
    module.held = OrderedDict(c=1.0, a=2.0, e=3.0, b=4.0, d=5.0)

    def step(_):
        module.held.move_to_end(next(iter(module.held)))
        return next(iter(module.held.values()))

    return step


def best_and_last(module):
    module.held = {"best": tensor(1.0), "last": tensor(1.0)}

    def step(number):
        module.held["last"] = module.held["last"] / 2 + number
        if number % 4 == 0:
            module.held["best"] = module.held["last"]
        return float(module.held["best"][0])

    return step


def shared(one, other):
    one.held = other.held = [1.0]

    def step(number):
        if number % 5 == 0:
            one.held = other.held = [0.75]
        one.held[0] += number
        return other.held[0]

    return step


def program(kind, is_compiled):
    def module():
        return model.append(kind(is_compiled))[-1]

    model = nn.ModuleList()
    steps = {(shape, habit): case(module(), shape, habit) for shape, habit in itertools.product(SHAPES, HABITS)}
    steps |= {"best and last": best_and_last(module()), "shared": shared(module(), module())}
    if kind is not Overwriting:
        steps["queue"] = queue(module())
    return model, lambda number: {name: step(number) for name, step in steps.items()}


_MODES = pytest.mark.parametrize("is_compiled, options", [(True, {}), (False, LOCAL)], ids=["compiled", "diloco"])


@_MODES
@pytest.mark.parametrize("kind", [Holding, DeepCopying, Overwriting])
def test_each_step_reads_what_it_would_without_instep(cluster, kind, is_compiled, options):
    if kind is Holding:
        # Under DiLoCo, the job's model then gets the objects of the worker's own.
        options = options | {"on_apply": lambda _: None}
    plain = program(kind, False)[1]
    right, wrong, numbers = {number: plain(number) for number in range(1, 13)}, set(), set()

    def run(until, kill=0):
        (model, change), aborts = program(kind, is_compiled), {2, 9}
        weight = next(model.parameters())
        with instep.torch.join(model, torch.optim.SGD([weight], 0.1), batch=1, **options) as job:
            for step in job.steps(until):
                wrong.update(name for name, it in change(step.number).items() if it != right[step.number][name])
                numbers.add(step.number)
                weight.sum().backward()
                if step.number == kill:
                    raise Killed
                if step.number in aborts:
                    aborts.remove(step.number)
                    step.abort()
                    continue
                step.commit()
                if step.number % 4 == 0:
                    with job.evaluation():
                        change(2)

    for args in {"until": 8, "kill": 6}, {"until": 8}, {"until": 12}:
        run_here(cluster, run, args)
    assert numbers == right.keys()
    # The last test shows that this one is wrong.
    assert wrong <= ({"shared"} if kind is DeepCopying and not is_compiled else set())


@_MODES
def test_an_order_that_the_module_could_not_load_is_refused_before_its_step(is_compiled, options):
    model = Overwriting(is_compiled)
    change = queue(model)
    with pytest.raises(instep.UsageError, match="can't undo or repeat"):
        train(model, lambda _, number: change(number) * square(model, number), options, between=pytest.fail)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the job's model holds the two apart")
@pytest.mark.parametrize("is_view", [False, True])
def test_diloco_keeps_the_ties_of_a_replaced_object(is_view):
    def program():
        model = nn.Sequential(DeepCopying(False), DeepCopying(False))
        model[0].held = {"all": tensor(1.0), "part": torch.ones(1)}
        model[1].held = {}

        def loss(model, number):
            one, other = model
            if number == 1:
                whole = tensor(1.0)
                one.held = {"all": whole, "part": whole[:1]} if is_view else {"all": whole}
                other.held = {} if is_view else one.held
            one.held["all"].mul_(0.9)
            return float((one.held["part"] if is_view else other.held["all"])[0]) * square(model, number)

        return model, loss

    assert train(*program(), LOCAL) == train_plainly(*program())
