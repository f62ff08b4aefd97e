"""The names that the adapter submits under."""

import zlib

import numpy as np
import torch

from ... import _native
from ..._arrays.tensors import Array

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
UNCOMPILED = "torch/uncompiled"
"""Says that `apply` runs no compiled code. Steps of 594fb2cb and earlier releases lack it."""
CHECKS_ON_APPLY = "torch/checks_on_apply"
"""Only with `on_apply`, which is undone if it spoils a skipped step. Steps of 0.3.0 and earlier lack it."""
LOCAL_STEPS = "torch/local_steps"
"""Only with `local_steps=`: that number. Steps of earlier versions lack it."""
SCHEDULE_ORIGIN = "torch/schedule_origin"
"""Only with `local_steps=`: the schedulers' count before local step 1. Steps of 0.3.0 and earlier lack it."""
INNER_SETTINGS = "torch/settings of the inner optimizer and its schedule"
"""Only with `local_steps=`. See `statement`."""
FROZEN_AT_JOIN = "torch/parameters that this worker has frozen before join, and that the job trains"
"""Only if there are any, since their zeros would hide that other members train them. See `statement`."""
MOVED = "torch/moved"
"""Only with `local_steps=`. Two flags for each parameter that the job does not train: thawed, and moved."""
MOVEMENT = "torch/movement/"
HOLDS_SCHEDULE = "torch/holds_schedule"
"""Only in a step that leaves schedulers as they are if it is skipped: one flag for all of them, or one for each."""
DEVICES = "torch/devices"
"""Only if the model is on an accelerator: the step records where the tensors lie. Steps of 0.2.0 lack it."""
SHARDED_OVER = "torch/sharded over "
"""Only with a sharded model. It is empty, and its name ends with the number of processes in a group."""
AMENDMENT = "torch/amendment"
"""Only in a step that changes what the job saves. See `_state/amendments.py`."""

# Before PyTorch 2.10, the native module leaves every tensor to Python, as it does with subclasses and sparse ones.
if _api := getattr(torch.Tensor, "__dlpack_c_exchange_api__", None):
    _native.know_tensors((torch.Tensor, torch.nn.Parameter), _api)


def statement(facts: object) -> Array:
    """An empty tensor whose shape is a digest of the facts, so that members with other facts get a mismatch."""
    return np.empty((0, zlib.crc32(repr(facts).encode())), np.int32)


def gradient_type(parameter: torch.Tensor) -> torch.dtype:
    """From PyTorch 2.10 on, it may differ from the parameter's own."""
    return getattr(parameter, "grad_dtype", None) or parameter.dtype
