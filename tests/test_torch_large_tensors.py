"""Large gradients are copied by several threads, and their memory is used again for the results."""

import pytest
import torch

import instep.torch
from instep.torch._update.clipping import clip

ELEMENTS = (3 << 20) + 5


def joined(dtype=torch.float32):
    weight = torch.nn.Parameter(torch.zeros(ELEMENTS, dtype=dtype))
    optimizer = torch.optim.SGD([weight], 1)
    return weight, instep.torch.join(torch.nn.ParameterList([weight]), optimizer, batch=1, clip_grad_norm=1)


def test_a_gradient_that_the_loop_keeps_is_not_overwritten_by_the_result(monkeypatch):
    monkeypatch.setattr("instep.torch._update.results._LARGE_BYTES", ELEMENTS)
    weight, job = joined()
    values = torch.rand(ELEMENTS)
    plain = torch.nn.Parameter(torch.zeros(ELEMENTS))
    ways = [lambda it: it, lambda it: it[:], torch.Tensor.numpy, torch.Tensor.untyped_storage, lambda _: values]
    with job:
        for step in job.steps(len(ways)):
            (weight * values).sum().backward()
            kept = ways[step.number - 1](weight.grad)
            step.advance()
            is_storage = isinstance(kept, torch.UntypedStorage)
            assert torch.equal(torch.empty(0).set_(kept) if is_storage else torch.as_tensor(kept), values)
            plain.grad = values.clone()
            torch.nn.utils.clip_grad_norm_(plain, 1)
            plain.data -= plain.grad
            assert torch.equal(weight, plain)


def test_a_hidden_write_to_one_element_of_a_gradient_is_refused():
    weight, job = joined()
    with pytest.raises(instep.UsageError, match="was changed after backward"), job:
        for step in job.steps(3):
            weight.sum().backward()
            if step.number == 3:
                weight.grad.data[-1] = 1.001
            step.advance()


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float32, torch.float64])
def test_one_infinite_element_skips_the_step(dtype):
    weight, job = joined(dtype)
    with job:
        for step in job.steps(3):
            (weight[-1] * (torch.inf if step.number == 2 else 0.5)).backward()
            assert step.advance() and job.skipped == (step.number == 2)
    assert weight[-1] == -1


@pytest.mark.parametrize("largest_norm", [0.1, 1000])
@pytest.mark.parametrize("dtypes", [[torch.bfloat16], [torch.float32, torch.bfloat16, torch.float64]])
def test_clipping_gives_the_bits_of_pytorchs_own(dtypes, largest_norm):
    gradients = [torch.randn(50 + index, dtype=dtype) for index in range(9) for dtype in dtypes]
    parameters = [torch.nn.Parameter(each.clone()) for each in gradients]
    for parameter in parameters:
        parameter.grad = parameter.detach().clone()
    assert clip(gradients, largest_norm) == float(torch.nn.utils.clip_grad_norm_(parameters, largest_norm))
    assert all(torch.equal(ours, theirs.grad) for ours, theirs in zip(gradients, parameters, strict=True))
