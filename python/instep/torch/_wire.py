"""The names that the adapter submits under, and the way back from a result to a tensor."""

import numpy as np
import torch

from .._tensors import Array, from_torch

GRADIENT = "torch/grad/"
BUFFER = "torch/buffer/"
USED = "torch/used"
"""Three flags a parameter, in rows: some worker has a gradient for it, some has frozen it, and some has thawed it.

With several optimizers, the two rows of `Passes.to_submit` follow.
"""
CHANGED = "torch/changed"
"""One flag a buffer: some worker's forward pass changed it."""
LEFT = "torch/left"
"""The codes of `Leftovers.end_step`. Steps of format 4 lack it."""
LOOP = "torch/loop"
"""See `Freezing.loop_to_submit`. Steps of format 4 lack it."""
AMENDMENT = "torch/amendment"
"""Only in a step that changes what the job saves. See `_amendments.py`."""


def gradient_type(parameter: torch.Tensor) -> torch.dtype:
    """From PyTorch 2.10 on, it may differ from the parameter's own."""
    return getattr(parameter, "grad_dtype", None) or parameter.dtype


def tensor_like(model: torch.Tensor, result: Array, dtype: torch.dtype | None = None) -> torch.Tensor:
    """A copy of a result, which is read-only and short-lived, with the type, strides and device of `model`."""
    staged = torch.empty_like(model, dtype=dtype, device="cpu")
    np.copyto(from_torch(staged, "result"), result, casting="unsafe")
    return staged.to(model.device)
