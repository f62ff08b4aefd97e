"""The kernels for CPUs, which are in crates/python/src/optimizer."""

from collections.abc import Sequence
from typing import Any

import torch

from ... import _native
from . import bins


def step(table: Any, _: torch.device, kind: torch.dtype, gradients: torch.dtype, constants: Sequence[float]) -> None:
    _native.adamw_step(table, str(kind), str(gradients), constants, torch.get_num_threads())


def scale(table: Any, _: torch.device, kind: torch.dtype, factor: float) -> None:
    _native.scale_tensors(table, str(kind), factor, torch.get_num_threads())


def squares(table: Any, _: torch.device, kind: torch.dtype) -> bins.Sums:
    return _native.sums_of_squares(table, str(kind), torch.get_num_threads()).reshape(3, bins.COUNT)
