"""Notices a loop that gives `join` a scaler and never scales its loss. Its gradients would be divided all the same."""

from typing import Any

from torch.amp.grad_scaler import GradScaler

from .._errors import UsageError


class Scaling:
    """Stands in for the scaler's `scale` method until its first call, which leaves no other trace."""

    def __init__(self, scaler: GradScaler | None) -> None:
        self._unused = scaler if scaler is not None and scaler.is_enabled() else None
        if self._unused is not None:
            vars(self._unused)["scale"] = self._scale

    def _scale(self, outputs: Any) -> Any:
        scaler = self._unused
        assert scaler is not None
        vars(scaler).pop("scale", None)
        return scaler.scale(outputs)

    def check(self) -> None:
        """Called when the loop has computed gradients."""
        if self._unused is not None and "scale" in vars(self._unused):
            raise UsageError(
                "join() was given a scaler, but the loss was not scaled, so the gradients would be far too small\n"
                "hint: call scaler.scale(loss).backward()"
            )
