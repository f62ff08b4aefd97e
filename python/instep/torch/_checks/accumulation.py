"""Refuses Accelerate's `gradient_accumulation_steps` under `global_batch`.

`accelerator.backward` divides each loss by it. A worker's number of batches changes with the membership, and nothing
shows whether the loop has already weighted its losses for that.
"""

import functools
import sys
from collections.abc import Sequence
from typing import Any

from ..._errors import UsageError
from ..._native import note_wrong_arguments
from .check import Check


def check_is_not_accumulating(parts: Sequence[object]) -> None:
    """For the model and the optimizers at `join`. If none is from `accelerator.prepare`, `Accumulation` finds it."""
    if any(getattr(each, "_is_accelerate_prepared", False) for each in parts):
        _check(sys.modules["accelerate.state"].GradientState().num_steps)


def _check(divisor: int) -> None:
    if divisor > 1:
        note_wrong_arguments()
        raise UsageError(
            f"accelerator.backward() divides each loss by gradient_accumulation_steps={divisor}. Under global_batch a "
            "worker's number of batches changes with each resize, so the gradient would have the wrong size\n"
            "hint: leave that setting out, and multiply each loss by its batch's share of step.samples"
        )


class Accumulation(Check):
    """Wraps `Accelerator.backward` until `close`, since the setting may also be changed after `join`."""

    def __init__(self, global_batch: int | None) -> None:
        self._kind = getattr(sys.modules.get("accelerate"), "Accelerator", None) if global_batch else None
        if self._kind is not None:
            self._original = original = self._kind.backward

            @functools.wraps(original)
            def backward(accelerator: Any, *args: Any, **options: Any) -> Any:
                _check(accelerator.gradient_accumulation_steps)
                return original(accelerator, *args, **options)

            self._kind.backward = backward

    def close(self) -> None:
        if self._kind is not None:
            self._kind.backward = self._original
