"""Refuses Accelerate's `gradient_accumulation_steps` where it is not the number of a worker's batches in the step.

`accelerator.backward` divides each loss by it. Under `global_batch` a worker's number of batches changes with the
membership, and nothing shows whether the loop has already weighted its losses for that.
"""

import collections
import functools
import sys
from typing import Any

from .._errors import UsageError
from .._step import Step


class Accumulation:
    """Wraps two methods of `Accelerator` until `close`."""

    def __init__(self, global_batch: int | None) -> None:
        self._global_batch = global_batch
        self._kind = getattr(sys.modules.get("accelerate"), "Accelerator", None) if global_batch else None
        self._originals = {name: getattr(self._kind, name) for name in ("accumulate", "backward") if self._kind}
        self._calls: collections.Counter[str] = collections.Counter()
        self._divisor = 1
        for name, original in self._originals.items():
            setattr(self._kind, name, self._counting(name, original))

    def _counting(self, name: str, original: Any) -> Any:
        @functools.wraps(original)
        def call(accelerator: Any, *args: Any, **options: Any) -> Any:
            if accelerator.gradient_accumulation_steps > 1:
                self._calls[name] += 1
                self._divisor = accelerator.gradient_accumulation_steps
            return original(accelerator, *args, **options)

        return call

    def begin_step(self) -> None:
        self._calls.clear()

    def check(self, step: Step, samples: int) -> None:
        """Called when the loop has computed a step's gradients."""
        batches = self._calls["accumulate"] or self._calls["backward"]
        if not self._calls["backward"] or batches == self._divisor:
            return
        # Accelerate alone also divides a short last step by the full number.
        if len(step.membership.members) == 1 and samples != self._global_batch:
            return
        raise UsageError(
            f"accelerator.backward() divides each loss by gradient_accumulation_steps={self._divisor}, but this worker "
            f"has had {batches} of the step's batches, so the gradient would have the wrong size\n"
            "hint: leave that setting out, and multiply each loss by its batch's share of step.samples"
        )

    def close(self) -> None:
        for name, original in self._originals.items():
            setattr(self._kind, name, original)
