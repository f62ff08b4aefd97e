"""An error for a job that skips every step although each worker's gradients are finite.

The leader counts the steps in which they are not. It can't see an average that overflows only in `apply`, as when a
loss scale has fallen so low that its reciprocal is infinite. See journal/non-finite.md.
"""

from torch.amp import GradScaler

from ..._errors import changed_state
from .check import Check, Taken

# More than the leader allows, since its error names the worker and the samples.
_MOST_IN_A_ROW = 160
_HINT = (
    "hint: a GradScaler whose scale has fallen to about 1e-38 can't unscale. Find out why it kept backing off, and "
    "call scaler.update(new_scale) in on_apply="
)


class Skips(Check):
    def __init__(self) -> None:
        self._steps: set[int] = set()

    def after_step(self, step: Taken) -> None:
        if not step.is_skipped:
            self._steps.clear()
            return
        self._steps.add(step.applied)
        if len(self._steps) >= _MOST_IN_A_ROW:
            raise changed_state(
                f"{len(self._steps)} steps in a row were skipped from step {min(self._steps)} on, since the averaged "
                "gradient was not finite\n" + _HINT
            )


def check_may_finish(scaler: GradScaler | None) -> None:
    """From so low a scale on, every step is skipped."""
    if scaler is not None and (scale := scaler.get_scale()) <= 2.0**-128:
        raise changed_state(f"the job's last steps were all skipped, since the loss scale is {scale:.1e}\n{_HINT}")
