"""`apply` runs no compiled code, since a compiler's rounding depends on what the process has compiled before."""

import pytest
import torch

import instep
import instep.torch
from released_archives import AT_594FB2CB
from released_features import LAST, Job, start, turns
from test_released_features import unpack

STEPS = 3


def compiled(function):
    """It stands in for a compiler that rounds otherwise, and needs no C++."""

    def backend(graph, _):
        def run(*inputs):
            results = graph(*inputs)
            for each in inputs:
                if isinstance(each, torch.nn.Parameter):
                    each.data.add_(1e-3)
            return results

        return run

    return torch.compile(function, backend=backend)


def shrink(weight):
    weight.data.mul_(0.9)


class Shrinking(torch.optim.SGD):
    def step(self):
        super().step()
        self.shrink(self.param_groups[0]["params"][0])


def build(place):
    torch.compiler.reset()
    torch.manual_seed(0)
    model = torch.nn.Linear(3, 1, bias=False)
    maybe_compiled = {name: compiled if name == place else lambda it: it for name in PLACES}
    Shrinking.shrink = staticmethod(maybe_compiled["inside the optimizer"](lambda weight: shrink(weight)))
    optimizer = (Shrinking if place == "inside the optimizer" else torch.optim.AdamW)(model.parameters(), 0.1)
    in_hook, after = (maybe_compiled[name](lambda weight: shrink(weight)) for name in ("hook", "on_apply"))
    optimizer.register_step_post_hook(lambda *_: in_hook(model.weight))
    if place == "step":
        optimizer.step = compiled(optimizer.step)
    return model, optimizer, lambda _: after(model.weight), maybe_compiled["around commit"]


PLACES = ["step", "inside the optimizer", "hook", "on_apply", "around commit"]


@pytest.mark.parametrize("place", PLACES)
def test_a_step_has_the_bits_of_the_uncompiled_program(place):
    plain, optimizer, on_apply, _ = build(place)
    with torch.compiler.set_stance("force_eager"):
        for _ in range(STEPS):
            optimizer.zero_grad()
            plain(torch.ones(3)).backward()
            optimizer.step()
            on_apply(None)

    model, optimizer, on_apply, around = build(place)
    commit = around(lambda step: step.commit())
    with instep.torch.join(model, optimizer, on_apply=on_apply, batch=1) as job:
        for step in job.steps(STEPS):
            model(torch.ones(3)).backward()
            commit(step)
    assert torch.equal(model.weight, plain.weight)


def test_the_loop_is_still_compiled_after_a_step():
    model, optimizer, _, _ = build(None)
    is_compiled = torch.compile(lambda it: it + torch.compiler.is_compiling(), backend="eager")
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(STEPS):
            assert is_compiled(torch.zeros(1)) == 1
            model(torch.ones(3)).backward()
            step.commit()


def turns_without_compiling(until, hang):
    torch.compile = lambda **_: lambda function: function
    turns(until, hang)


def test_a_released_step_that_was_compiled_names_that_if_it_replays_otherwise(cluster):
    """test_released_features.py replays the same job with its own program."""
    unpack(cluster, "turns", AT_594FB2CB)
    start(cluster, Job(turns_without_compiling), LAST)
    assert cluster.hosts[0].wait(200) == 1
    assert "has used torch.compile on the optimizer or in on_apply" in cluster.hosts[0].output()


def test_a_pytorch_that_cannot_turn_compiled_code_off_is_refused(monkeypatch):
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    monkeypatch.delattr(torch.compiler, "set_stance")
    with pytest.raises(instep.UsageError, match=r"install PyTorch 2\.6 or later"):
        instep.torch.join(model, optimizer, batch=1)
