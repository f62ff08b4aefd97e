"""Subclasses of tensors and parametrizations are restored, or refused as soon as they appear."""

import pytest
import torch
from torch import nn
from torch.nn.utils import parametrizations, parametrize, prune

import instep
import instep.torch
from harness import log
from in_process import run_here


class Doubling(torch.Tensor):
    @classmethod
    def __torch_function__(cls, function, types, args=(), kwargs=None):
        result = super().__torch_function__(function, types, args, kwargs or {})
        return 2 * result if function is torch.Tensor.sum else result


class Wrapper(torch.Tensor):
    """It has no memory of its own, like a quantized or a sharded tensor."""

    @classmethod
    def __torch_dispatch__(cls, function, types, args=(), kwargs=None):
        return args[0]


class Summing(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            total = self.state[parameter].setdefault("total", torch.zeros_like(parameter).as_subclass(Doubling))
            parameter.sub_(0.1 * float(total.add_(parameter.grad).sum()) * parameter.grad)


def build():
    torch.manual_seed(0)
    model = nn.Sequential(*[nn.Linear(3, 3) for _ in range(5)])
    parametrizations.weight_norm(model[0])
    parametrizations.spectral_norm(model[1])
    parametrizations.orthogonal(model[2])
    prune.l1_unstructured(model[3], "weight", 0.3)
    model[4].weight = nn.Parameter(model[4].weight.data.as_subclass(Doubling))
    return model, Summing(model.parameters())


def train(until):
    model, optimizer = build()
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until):
            model(torch.ones(3)).sin().mean().backward()
            step.commit()
    plain, optimizer = build()
    for _ in range(until):
        plain(torch.ones(3)).sin().mean().backward()
        optimizer.step()
        plain.zero_grad()
    log("ended", is_right=all(map(torch.equal, model.parameters(), plain.parameters())))


def test_a_resumed_job_ends_like_a_plain_loop(cluster):
    for until in 2, 4:
        run_here(cluster, train, {"until": until})
    assert [event.is_right for event in cluster.events("ended")] == [True, True]


def with_an_attribute():
    tensor = torch.ones(1)
    tensor.scale = 3
    return tensor


@pytest.mark.parametrize(
    ("make", "error"),
    [
        (with_an_attribute, "the attribute `scale`"),
        (lambda: torch.ones(1).as_subclass(type("Local", (torch.Tensor,), {})), "a new Local"),
        (lambda: torch.Tensor._make_wrapper_subclass(Wrapper, (1,)), "not a dense tensor with data"),
    ],
)
def test_a_new_tensor_that_a_load_could_not_make_is_refused(make, error):
    state = {}
    with pytest.raises(instep.UnsupportedType, match=error):
        with instep.join(state, lambda _: state.update(late=make()), batch=1) as job:
            for step in job.steps(until=1):
                step.commit()


def test_a_parametrization_that_on_apply_registers_is_refused():
    model = nn.Linear(3, 3)

    def register(_):
        parametrize.register_parametrization(model, "weight", nn.Identity())

    with pytest.raises(instep.UsageError, match="before join"):
        with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, on_apply=register) as job:
            for step in job.steps(until=1):
                step.commit()
