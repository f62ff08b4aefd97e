"""Programs that ran rightly on 0.2.0, and that later checks must not refuse."""

import copy
import operator
import types

import numpy as np
import pytest
import torch
from torch import nn

import instep.torch
from in_process import Killed, run_here
from test_diloco import weights

# With one worker, these local steps train as plain ones do.
LOCAL = {"local_steps": 4, "outer_optimizer": lambda parameters: torch.optim.SGD(parameters, 1.0)}


def train(model, loss, options, until=12, between=lambda: None):
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1, **options) as job:
        for step in job.steps(until):
            loss(model, step.number).backward()
            step.advance()
            between()
    return weights(model)


def train_plainly(model, loss, until=12):
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for number in range(1, until + 1):
        optimizer.zero_grad()
        loss(model, number).backward()
        optimizer.step()
    return pytest.approx(weights(model), abs=1e-5)


def square(model, number):
    return model(torch.tensor([[1.0, 0.5], [number % 3 / 4, 0.0]])).square().mean()


class Renormalized(nn.Embedding):
    def forward(self, rows):
        self.weight.data = self.weight.data.renorm(2, 0, 1.0)
        return super().forward(rows)


@pytest.mark.parametrize("is_hand_written", [False, True])
def test_diloco_trains_an_embedding_with_a_largest_norm(is_hand_written):
    def loss(model, number):
        return model(torch.arange(3))[number % 3].sum()

    model = Renormalized(3, 4) if is_hand_written else nn.Embedding(3, 4, max_norm=1.0)
    model.weight.data = -torch.arange(12.0).view(3, 4)
    train_plainly(plain := copy.deepcopy(model), loss)
    train(model, loss, LOCAL, between=lambda: loss(model, 0))
    torch.testing.assert_close(model(torch.arange(3)), plain(torch.arange(3)))


def test_diloco_lets_the_loop_borrow_the_weights_but_not_keep_others():
    def borrow():
        own = copy.deepcopy(model.state_dict())
        model.load_state_dict(first)
        model.load_state_dict(own)

    model = nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 2))
    first, right = copy.deepcopy(model.state_dict()), train_plainly(copy.deepcopy(model), square)
    assert train(model, square, LOCAL, between=borrow) == right
    other = copy.deepcopy(model)
    with pytest.raises(instep.UsageError, match="was changed outside"):
        train(other, square, LOCAL, between=lambda: nn.init.normal_(other[1].weight))


def test_a_local_step_may_submit_a_list():
    model, sums = nn.Linear(2, 2), {}

    def on_apply(update):
        sums[update.step] = update["counts"].tolist()

    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, on_apply=on_apply, **LOCAL) as job:
        for step in job.steps(4):
            step.submit("counts", [1, step.number], "sum")
            with pytest.raises(instep.UnsupportedType):
                step.submit("words", ["one"])
            step.advance()
    assert sums == {1: [4, 10]}


@pytest.mark.parametrize("options", [{}, LOCAL], ids=["plain", "diloco"])
def test_gradients_from_autograd_may_be_zeroed_before_join(options):
    model = nn.Linear(2, 2)
    right = train_plainly(copy.deepcopy(model), square)
    gradients = torch.autograd.grad(square(model, 0), list(model.parameters()))
    for parameter, gradient in zip(model.parameters(), gradients, strict=True):
        parameter.grad = gradient
    model.zero_grad(set_to_none=False)
    assert train(model, square, options) == right


class Scaled(nn.Module):
    def __init__(self, is_compiled):
        super().__init__()
        torch.manual_seed(0)
        self.scale, self.block = 1.0, nn.Linear(2, 2)
        if is_compiled:
            self.block = torch.compile(self.block, backend="eager")

    def forward(self, x):
        return self.scale * self.block(x)

    def get_extra_state(self):
        return {"scale": self.scale}

    def set_extra_state(self, state):
        self.scale = state["scale"]


_SETTABLE = pytest.mark.parametrize("is_compiled, options", [(True, {}), (True, LOCAL), (False, LOCAL)])


@_SETTABLE
def test_a_loop_that_sets_extra_state_is_refused_and_may_set_another_attribute(cluster, is_compiled, options):
    def loss(model, number):
        model.scale_now = 1 / number
        return model.scale_now**2 * square(model, number)

    def mistaken(model, number):
        model.scale = 1 / number
        return square(model, number)

    def dies(model, number):
        if number == 7:
            raise Killed
        return loss(model, number)

    with pytest.raises(instep.UsageError, match=r"set an attribute that get_extra_state\(\) leaves out"):
        train(Scaled(is_compiled), mistaken, options)
    run_here(cluster, lambda: train(Scaled(is_compiled), dies, options))
    model = Scaled(is_compiled)
    assert run_here(cluster, lambda: train(model, loss, options)) == train_plainly(Scaled(False), loss)
    assert model.scale_now == 1 / 12


@_SETTABLE
@pytest.mark.parametrize("is_set_once", [False, True])
def test_extra_state_that_a_step_takes_over_from_another_is_refused(is_compiled, options, is_set_once):
    def loss(model, number):
        if number == 2 or not is_set_once:
            model.scale *= 0.5
        return square(model, number)

    with pytest.raises(instep.UsageError, match=r"Scaled\.scale was changed outside"):
        train(Scaled(is_compiled), loss, options)


class ScaledByADict(Scaled):
    def get_extra_state(self):
        return self.settings

    def set_extra_state(self, state):
        self.settings = dict(state)


_UNWATCHED = pytest.mark.xfail(
    strict=True, raises=instep.UsageError, reason="only a module's own attributes can be watched"
)


@_UNWATCHED
def test_a_loop_may_set_extra_state_inside_a_container():
    def loss(model, number):
        model.settings["scale"] = 1 / number
        return model.settings["scale"] * square(model, number)

    model = ScaledByADict(is_compiled=False)
    model.settings = {"scale": 1.0}
    train(model, loss, LOCAL)


class Holding(Scaled):
    def get_extra_state(self):
        return self.held

    def set_extra_state(self, state):
        self.held = state


HOLDERS = {
    "nested": (lambda: {"a": [1.0]}, lambda it: it["a"][0], lambda it, x: operator.setitem(it["a"], 0, x)),
    "new key": (dict, lambda it: it.get("a", 1.0), lambda it, x: it.update(a=x)),
    "tensor": (lambda: torch.ones(()), torch.clone, lambda it, x: it.data.fill_(x)),
    "new tensor": (lambda: {"a": torch.ones(())}, lambda it: it["a"], lambda it, x: it.update(a=torch.tensor(x))),
}


def holding(kind, is_compiled):
    model = Holding(is_compiled)
    model.held = HOLDERS[kind][0]()
    return model


@_SETTABLE
@pytest.mark.parametrize("kind", HOLDERS)
@_UNWATCHED
def test_it_may_do_so_through_a_kill(cluster, kind, is_compiled, options):
    _, read, write = HOLDERS[kind]

    def loss(model, number):
        if number in kills:
            raise Killed(kills.pop())
        write(model.held, 1 / number)
        return read(model.held) * square(model, number)

    kills = [7]
    run_here(cluster, lambda: train(holding(kind, is_compiled), loss, options))
    result = run_here(cluster, lambda: train(holding(kind, is_compiled), loss, options))
    assert result == train_plainly(holding(kind, False), loss)


@_SETTABLE
@pytest.mark.parametrize("kind", HOLDERS)
@pytest.mark.parametrize("step", [2, 4])
def test_but_no_step_may_use_what_another_has_put_there(kind, step, is_compiled, options):
    _, read, write = HOLDERS[kind]

    def loss(model, number):
        if number == step:
            write(model.held, 0.5)
        return square(model, number) * read(model.held)

    with pytest.raises(instep.UsageError, match=r"the extra state Holding.* was changed outside"):
        train(holding(kind, is_compiled), loss, options)


@_SETTABLE
@_UNWATCHED
def test_on_apply_may_change_another_item_of_that_container(is_compiled, options):
    def loss(model, number):
        model.held["a"][0] = 1 / number
        return model.held["a"][0] * square(model, number) + model.held["count"]

    def on_apply(_):
        model.held["count"] += 1

    model = holding("nested", is_compiled)
    model.held["count"] = 0
    train(model, loss, options | {"on_apply": on_apply})
    assert model.held == {"a": [1 / 12], "count": 3 if options else 12}


@pytest.mark.xfail(strict=True, raises=instep.UsageError, reason="nothing shows that a forward pass made the change")
def test_a_hand_written_layer_may_first_change_its_weights_in_an_evaluation():
    class Functional(nn.Embedding):
        def forward(self, rows):
            return nn.functional.embedding(rows, self.weight, None, 1.0)

    def run(kind, is_evaluated):
        model = kind.from_pretrained(-torch.arange(12.0).view(3, 4), freeze=False)
        with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1, **LOCAL) as job:
            with job.evaluation() if kind is Functional else torch.no_grad():
                if is_evaluated:
                    model(torch.arange(3))
            for step in job.steps(8):
                model(torch.arange(3)).sum().backward()
                step.advance()
        return weights(model)

    for kind in Renormalized, Functional:
        assert run(kind, is_evaluated=True) == run(kind, is_evaluated=False)


@_UNWATCHED
def test_a_loop_may_set_a_field_of_a_record_in_extra_state():
    class Configured(Scaled):
        def get_extra_state(self):
            return dict(vars(self.config))

        def set_extra_state(self, state):
            vars(self.config).update(state)

    def loss(model, number):
        config.scale = 1 / number
        return model.config.scale * square(model, number)

    model, plain = Configured(False), Configured(False)
    config = model.config = plain.config = types.SimpleNamespace(scale=1.0)
    assert train(model, loss, LOCAL) == train_plainly(plain, loss)


@_SETTABLE
def test_a_record_that_would_not_be_saved_is_refused(is_compiled, options):
    def loss(model, number):
        model.held[number] = 0.5
        return square(model, number)

    with pytest.raises(instep.UsageError, match=r"the extra state Holding\.1 was changed outside"):
        train(holding("new key", is_compiled), loss, options)


@_UNWATCHED
def test_modules_may_share_the_container_through_evaluations_and_steps_without_gradients():
    class Sharing(Holding):
        def set_extra_state(self, state):
            self.held.update(state)

    model, aborts = nn.Sequential(Sharing(False), Sharing(False)), [6]
    held = model[0].held = model[1].held = {"scale": 1.0, "last": None, "pair": (1, 2)}
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1, **LOCAL) as job:
        for step in job.steps(12):
            if step.number in aborts:
                aborts.clear()
                step.abort()
                continue
            if step.number % 5:
                held.update(scale=1 / step.number, pair=(step.number, 2))
                held["last"] = held["scale"] * square(model, held["pair"][0])
                held["last"].backward()
            step.advance()
            job.evaluate(lambda _: {"loss": held["scale"] * square(model, 0).item()}, 1)
    assert model[1].held is held
    assert (type(held["scale"]), held["pair"]) == (float, (12, 2))


class Copying(Holding):
    def set_extra_state(self, state):
        self.held = copy.deepcopy(state)


@pytest.mark.parametrize("zeros", [torch.zeros, np.zeros])
@pytest.mark.parametrize("after", [2, 4])
def test_diloco_keeps_a_change_to_one_element_by_on_apply_and_refuses_the_loops(zeros, after):
    def change(_=None):
        model.held[1] += 1

    model, numbers = Copying(False), iter(range(1, 13))
    model.held = zeros(100)
    train(model, square, LOCAL | {"on_apply": change})
    assert model.held[1] == 3
    with pytest.raises(instep.UsageError, match="the extra state Copying was changed outside"):
        train(model, square, LOCAL, between=lambda: next(numbers) == after and change())


def test_extra_state_may_be_derived_from_the_weights():
    class Derived(Copying):
        def get_extra_state(self):
            return self.block.weight.detach().repeat(5, 5)

    assert train(Derived(False), square, LOCAL) == train_plainly(Derived(False), square)
