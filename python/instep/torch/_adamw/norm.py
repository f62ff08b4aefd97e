"""Clipping by a norm that depends on neither the device nor how the gradients are cut into shards."""

from collections.abc import Callable, Sequence

import numpy as np
import torch

from .bins import Sums, norm_of
from .kernels import keeping_subnormals, scale, squares

__all__ = ["clip_exactly", "norm_of", "squares"]


@torch.no_grad()
def clip_exactly(
    gradients: Sequence[torch.Tensor], largest_norm: float, total: Callable[[], Sums] | None = None
) -> float:
    """Like `clip_grad_norm_`. Returns the norm before.

    If the gradients are shards, `total` returns the sum of all processes' `squares`.
    """
    norm = norm_of(total() if total else squares(gradients))
    factor = largest_norm / (norm + 1e-6)
    if not factor >= 1:
        with keeping_subnormals():
            scale(gradients, float(np.float32(factor)))
    return norm
