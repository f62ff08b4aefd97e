"""What the adapter does to many tensors at once must give what it would for each alone."""

import pytest
import torch

import instep.torch
from instep import _native
from instep.torch._state.buffers import _differ

FLOATS = [torch.float16, torch.bfloat16, torch.float32, torch.float64]
pytestmark = pytest.mark.skipif(_native.hash_of_layouts([torch.ones(1)]) is None, reason="needs PyTorch 2.10")


@pytest.mark.parametrize("dtype", FLOATS)
def test_buffers_are_compared_by_value(dtype):
    values = [torch.tensor([1, it], dtype=dtype) for it in (0.0, -0.0, torch.nan, -torch.nan, torch.inf, 2)]
    pairs = [(one, other) for one in values for other in values]
    pairs.append((torch.tensor(2**62), torch.tensor(2**62 + 1)))
    assert _native.compare_tensors(*zip(*pairs, strict=True)) == [_differ(*pair) for pair in pairs]


@pytest.mark.parametrize("dtype", FLOATS)
def test_samples_are_those_that_take_gives(dtype):
    tensor = torch.randn(9, 9, dtype=dtype)
    assert _native.samples_of([tensor], (9, 9), 5).tolist() == tensor.take(torch.arange(0, 81, 5)).tolist()
    assert _native.samples_of([tensor, tensor.T], (9, 9), 5) is None


def test_an_average_that_begins_late_is_found_among_other_tensors_that_change():
    torch.manual_seed(0)
    model = torch.nn.Linear(8, 8, bias=False)
    noise, average = [torch.zeros(8, 8) for _ in range(20)], torch.zeros(8, 8)
    job = instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1)
    with pytest.raises(instep.UsageError, match="keeps an average of weight"), job:
        for step in job.steps(30):
            model(torch.randn(4, 8)).sin().sum().backward()
            step.advance()
            for each in noise:
                each.normal_()
            if step.number >= 20:
                average.lerp_(model.weight.data, 0.1)
    assert step.number == 21
