"""Clips the averaged gradient by its norm, also if other processes have some of it."""

import math
from typing import Any

import numpy as np
import torch

from ..._arrays.view import is_distributed, local_part
from ..._process.group import gather
from .._adamw.norm import clip_exactly, squares
from .._groups.processes import process


def clip(gradients: list[torch.Tensor], largest_norm: float) -> float:
    """Gives the bits of `clip_grad_norm_`, and leaves out its multiplication by one. Returns the norm before."""
    if not gradients:
        return 0.0
    norm = _norm(gradients)
    factor = largest_norm / (norm + 1e-6)
    if not factor >= 1:
        for group in _by_device_and_type(gradients):
            torch._foreach_mul_(group, factor.to(group[0].device))
    return float(norm)


def clip_shards(gradients: list[torch.Tensor], largest_norm: float, *, is_exact: bool) -> float:
    """The same for a sharded model. Each process takes the norm of what it has, and they are added in their order."""
    own = list(map(local_part, gradients))
    # Every process has a copy of a gradient that is not sharded.
    counted = [local for local, each in zip(own, gradients, strict=True) if is_distributed(each) or process() == 0]
    if is_exact:
        return clip_exactly(own, largest_norm, lambda: np.sum(gather("the gradient's norm", squares(counted)), axis=0))
    norm = math.hypot(*gather("the gradient's norm", float(_norm(counted))))
    factor = largest_norm / (norm + 1e-6)
    if not factor >= 1:
        torch._foreach_mul_(own, factor)
    return norm


def _norm(tensors: list[torch.Tensor]) -> torch.Tensor:
    norms = [torch.stack(torch._foreach_norm(group)).to(tensors[0].device) for group in _by_device_and_type(tensors)]
    return torch.linalg.vector_norm(torch.cat(norms))  # type: ignore[no-any-return]


def _by_device_and_type(tensors: list[torch.Tensor]) -> list[Any]:
    lists: Any = [tensors]
    return [group for [group], _ in torch._C._group_tensors_by_device_and_dtype(lists, False).values()]
