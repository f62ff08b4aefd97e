"""One `instep run` is one job, however often its program calls `join`.

A program that trains a second model, or the same with a new optimizer, would get the first job's state in place of its
own, and find its steps done. Outside `instep run`, every `join` starts a job of its own.
"""

import os
import weakref
from collections.abc import Callable, Sequence

from ._errors import UsageError

_finished_with: list[Callable[[], object]] = []


def check_may_join(owners: Sequence[object]) -> None:
    """Raises `UsageError` if this process has finished its job with other objects than these, which hold the state."""
    if _finished_with and [id(owner()) for owner in _finished_with] != [id(owner) for owner in owners]:
        raise UsageError(
            "this process has finished a job, and joins again with another state, model or optimizer. Under "
            "`instep run` it is still the same job, whose state would replace them\n"
            "hint: run each model as a job of its own. For phases, write several job.steps() loops inside one join()"
        )


def note_finished(owners: Sequence[object]) -> None:
    """The loop has reached its end, or stopped early by `break`."""
    if "INSTEP_AGENT" in os.environ:
        _finished_with[:] = map(_reference, owners)


def _reference(owner: object) -> Callable[[], object]:
    """A weak one if the type allows it, so that the program can free its model."""
    try:
        return weakref.ref(owner)
    except TypeError:
        return lambda: owner
