"""What a loop submits in its local steps, reduced over those."""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch

from ..._arrays.tensors import to_numpy
from ..._errors import UsageError
from ..._step import Op
from .._job import Step

_MEANS = "mean", "sample_mean"
_WIDER = {torch.float16: torch.float32, torch.bfloat16: torch.float32, torch.int32: torch.int64}
"""The type in which a sum is submitted, if it is not the tensor's own."""


@dataclass
class _Total:
    value: torch.Tensor
    weight: float
    op: Op
    dtype: torch.dtype
    """The type to submit it in."""


class LocalSums:
    def __init__(self) -> None:
        self._weight = 0.0
        self._totals: dict[str, _Total] = {}

    def add(self, weight: float, submissions: Sequence[tuple[str, torch.Tensor, Op]]) -> None:
        self._weight += weight
        for name, value, op in submissions:
            share, dtype = weight if op == "sample_mean" else 1, value.dtype
            if op in _MEANS:
                value = value.double() * share if share else torch.zeros_like(value, dtype=torch.float64)
                dtype = torch.float64
            elif op == "sum":
                value, dtype = value.double() if value.is_floating_point() else value.long(), _WIDER.get(dtype, dtype)
            new = _Total(value, share, op, dtype)
            self._totals[name] = _combined(name, self._totals[name], new) if name in self._totals else new

    def submit(self, step: Step) -> None:
        step.weight = self._weight
        for name, total in self._totals.items():
            value = total.value / (total.weight or 1) if total.op in _MEANS else total.value
            step.submit(name, value.to(total.dtype), total.op)


def copy_as_tensor(name: str, tensor: Any) -> torch.Tensor:
    if isinstance(tensor, torch.Tensor):
        return tensor.detach().clone()
    array = to_numpy(tensor if hasattr(tensor, "__dlpack__") else _as_numbers(tensor), name)[0]
    return torch.from_numpy(array.astype("float32" if array.dtype.name == "bfloat16" else array.dtype))


def _as_numbers(value: Any) -> Any:
    """An array for a list of numbers or the like. Anything else is left for `to_numpy` to refuse."""
    with contextlib.suppress(ValueError):
        if (array := np.array(value)).dtype.kind in "biuf":
            return array
    return value


def _combined(name: str, old: _Total, new: _Total) -> _Total:
    if (old.op, old.value.shape) != (new.op, new.value.shape):
        raise UsageError(f'"{name}" has another shape or operation than in an earlier local step')
    value = {"min": torch.minimum, "max": torch.maximum}.get(new.op, torch.add)(old.value, new.value)
    if new.op == "sum" and value.dtype == torch.int64 and ((value < old.value) != (new.value < 0)).any():
        raise UsageError(f'the sum of "{name}" over the local steps does not fit into int64')
    return _Total(value, old.weight + new.weight, new.op, torch.promote_types(old.dtype, new.dtype))
