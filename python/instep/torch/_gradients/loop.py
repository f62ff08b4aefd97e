"""The checks of what a loop does between its steps, be those the job's or a worker's local ones."""

import sys

from ..._errors import changed_state
from .._update.optimized_model import Trained
from .checks import Gradients

_DROPPED = (
    "the loop went on without advance() or commit(), so its gradients would be dropped and the step offered again\n"
    "hint: to accumulate gradients, call backward() several times in one step. To give a step up, call abort()"
)
_TOO_LATE = (
    "backward() was called after advance() or commit(), so its gradients would be dropped\n"
    "hint: compute every gradient of a step, for all optimizers, before that call. If these are not meant for "
    "training, compute them after model.eval(), or call zero_grad() after them"
)


class Loop:
    def __init__(self, trained: Trained, gradients: Gradients) -> None:
        self._trained = trained
        self._gradients = gradients
        self.is_open = False
        """Whether a loop has begun and not run to its end. A `break` leaves this set."""
        self._last_dropped = 1
        """The last step whose gradients the loop has dropped. At first it is 1, so that steps 1 and 2 can't be."""

    def check_model(self) -> None:
        # A `break` goes unnoticed while the program still refers to the iterator, as a progress bar does.
        if self.is_open:
            self._trained.guard.forget_versions()
        self._trained.guard.check()

    def begin(self, *, is_in_a_step: bool) -> None:
        # A loop that was left in the middle of a step has left that step's changes behind.
        if not is_in_a_step:
            self._trained.buffers.check_between_steps()
        self._trained.checks.begin_loop()

    def handle_break(self) -> None:
        # An iterator that the program has kept may be closed only as the interpreter shuts down, when reading a tensor
        # makes PyTorch abort the process.
        if self.is_open and not sys.is_finalizing():
            self._trained.checks.end_loop()

    def end(self) -> None:
        self.is_open = False
        self.discard_step()
        self._trained.checks.end_loop()

    def end_step(self, number: int, *, is_taken: bool, is_refused: bool) -> None:
        """Raises `UsageError` for what the next step would drop, a replay would cover up or a snapshot would save."""
        self._trained.guard.check()
        if is_taken:
            if self._gradients.has_late_ones():
                raise changed_state(_TOO_LATE)
            self._trained.buffers.check_between_steps()
        else:
            self._trained.leftovers.end_step()
            if not is_refused and self._gradients.has_any():
                self._note_dropped(number)
        # The loop may have walked away from the step, and `on_commit` must not see what it left.
        self.discard_step()

    def _note_dropped(self, number: int) -> None:
        """Once is a second try, as after an exception. A loop that accumulates over its turns does so in every step."""
        if abs(number - self._last_dropped) <= 1:
            raise changed_state(_DROPPED)
        self._last_dropped = number

    def discard_step(self) -> None:
        self._gradients.discard()
        self._trained.buffers.reset()
