"""Checks that the loss is scaled by the scaler that `join` was given, and by no other, since only that one unscales."""

from typing import Any

from torch.amp.grad_scaler import GradScaler

from ..._errors import UsageError
from .check import Check


class Scaling(Check):
    """Wraps `GradScaler.scale` until `close`. A call leaves no other trace, and the scaler may be unknown to `join`."""

    def __init__(self, scaler: GradScaler | None) -> None:
        self._given = {scaler} if scaler is not None and scaler.is_enabled() else set()
        self._used: set[GradScaler] = set()
        self._original = original = GradScaler.scale

        def scale(scaler: GradScaler, outputs: Any) -> Any:
            if scaler.is_enabled():
                self._used.add(scaler)
            return original(scaler, outputs)

        GradScaler.scale = scale  # type: ignore[method-assign, assignment]

    def begin_step(self, number: int) -> None:
        self._used.clear()

    def after_backward(self, *, has_gradients: bool) -> None:
        if not has_gradients:
            return
        if self._used - self._given:
            raise UsageError(
                "the loss was scaled by a GradScaler that join() was not given, so the gradients would be far too "
                "large\nhint: use one scaler for all losses, and pass it as scaler="
            )
        if self._given - self._used:
            raise UsageError(
                "join() was given a scaler, but the loss was not scaled, so the gradients would be far too small\n"
                "hint: call scaler.scale(loss).backward()"
            )

    def close(self) -> None:
        GradScaler.scale = self._original  # type: ignore[method-assign]
