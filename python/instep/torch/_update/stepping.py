"""What a program hands to `join` for its steps, whether the job takes those or each worker by itself."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ..._arrays.view import is_distributed, local_part
from ..._errors import UsageError
from ..._process.group import gather
from .._adamw.norm import clip_exactly
from .._adamw.optimizer import AdamW
from .._groups.processes import processes
from .._program.optimizers import layers_of
from .clipping import clip, clip_shards
from .results import are_finite


@dataclass(frozen=True)
class Stepping:
    optimizers: Sequence[Optimizer]
    schedulers: Sequence[LRScheduler] = ()
    scaler: GradScaler | None = None
    clip_grad_norm: float | None = None

    def __post_init__(self) -> None:
        if self.clip_grad_norm is not None and not self.clip_grad_norm > 0:
            raise UsageError(f"clip_grad_norm must be positive, not {self.clip_grad_norm!r}")


def can_back_off(scaler: GradScaler | None) -> bool:
    """Whether a loss scale that is too high may explain gradients that are not finite."""
    return scaler is not None and scaler.is_enabled() and scaler.get_scale() >= 1


def unscale_and_clip(
    gradients: list[torch.Tensor],
    optimizers: Sequence[Optimizer],
    scaler: GradScaler | None,
    largest_norm: float | None,
    *,
    is_finite: bool | None,
) -> tuple[bool, float | None]:
    """Returns whether the step must be skipped, and the norm before clipping, if there is a `largest_norm`.

    `is_finite` is `None` if the gradients have not been tested.
    """
    if scaler is not None:
        for optimizer in optimizers:
            scaler.unscale_(optimizer)
        if is_finite and scaler.is_enabled():
            is_finite = None
    norm = None if largest_norm is None else clip_average(gradients, optimizers, largest_norm)
    has_finite_norm = norm is not None and math.isfinite(norm)
    if is_finite is None:
        # A finite norm proves it. Clipping by any other makes no NaN of finite gradients, and mends no others.
        is_finite = has_finite_norm or are_finite(list(map(local_part, gradients)))
    if not has_finite_norm and _are_cut(gradients):
        is_finite = all(gather("whether the gradient is finite", is_finite))
    return not is_finite, norm


def clip_average(gradients: list[torch.Tensor], optimizers: Sequence[Optimizer], largest_norm: float) -> float:
    """Returns the norm before clipping."""
    is_exact = any(isinstance(layer, AdamW) for layer in layers_of(optimizers))
    if _are_cut(gradients):
        return clip_shards(gradients, largest_norm, is_exact=is_exact)
    return (clip_exactly if is_exact else clip)(list(map(local_part, gradients)), largest_norm)


def _are_cut(gradients: list[torch.Tensor]) -> bool:
    return processes() > 1 and any(map(is_distributed, gradients))
