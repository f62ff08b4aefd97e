"""What a program hands to `join` for its steps, whether the job takes those or each worker by itself."""

from collections.abc import Sequence
from dataclasses import dataclass

from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from .._errors import UsageError


@dataclass(frozen=True)
class Stepping:
    optimizers: Sequence[Optimizer]
    schedulers: Sequence[LRScheduler] = ()
    scaler: GradScaler | None = None
    clip_grad_norm: float | None = None

    def __post_init__(self) -> None:
        if self.clip_grad_norm is not None and not self.clip_grad_norm > 0:
            raise UsageError(f"clip_grad_norm must be positive, not {self.clip_grad_norm!r}")
