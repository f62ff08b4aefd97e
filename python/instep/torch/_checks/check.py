"""The moments of a loop at which a check looks at the program.

A new check overrides those that it needs, and is added to `Trained.checks`. The job's loop and DiLoCo's local one both
report their moments there.
"""

from typing import NamedTuple


class Taken(NamedTuple):
    """A step that the loop has handed in, whatever the verdict."""

    number: int
    applied: int
    """The last step in the model."""
    is_skipped: bool
    """Whether that step's gradient was not finite."""


class Check:
    """Any of these may raise `UsageError`, except `close`."""

    def begin_loop(self) -> None:
        """The program asks for a loop's first step."""

    def begin_step(self, number: int) -> None:
        """A step is about to be offered. Any gradients from before it are still there."""

    def after_backward(self, *, has_gradients: bool) -> None:
        """The loop has computed the step, and is about to hand it in."""

    def after_step(self, step: Taken) -> None:
        """The loop's body has ended."""

    def end_loop(self) -> None:
        """The loop has run to its end, or was left."""

    def close(self) -> None:
        """Undoes what the check has changed in the program or in a library."""


class Checks(Check):
    """Passes each moment on, in the order in which the checks were added."""

    def __init__(self) -> None:
        self._checks: list[Check] = []

    def add(self, *checks: Check) -> None:
        self._checks += checks

    def begin_loop(self) -> None:
        for check in self._checks:
            check.begin_loop()

    def begin_step(self, number: int) -> None:
        for check in self._checks:
            check.begin_step(number)

    def after_backward(self, *, has_gradients: bool) -> None:
        for check in self._checks:
            check.after_backward(has_gradients=has_gradients)

    def after_step(self, step: Taken) -> None:
        for check in self._checks:
            check.after_step(step)

    def end_loop(self) -> None:
        for check in self._checks:
            check.end_loop()

    def close(self) -> None:
        for check in self._checks:
            check.close()
