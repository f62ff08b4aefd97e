"""Data that 0.2.0 has misread. A job that has trained on it must keep its items, and a new job is refused.

A data set is usually made before `join`, and whether the job is new shows only when it offers a step.
"""

import os
import warnings

from ._errors import UsageError
from ._native import note_wrong_arguments

_undecided: list[str] = []
_is_job_new: bool | None = None


def refuse_in_a_new_job(message: str) -> None:
    # Outside `instep run`, every job is new.
    if "INSTEP_AGENT" not in os.environ:
        raise UsageError(message)
    if _is_job_new is None:
        _undecided.append(message)
    elif _is_job_new:
        note_wrong_arguments()
        raise UsageError(message)
    else:
        warnings.warn(f"{message.splitlines()[0]}. The job has begun, so it keeps its items", stacklevel=2)


def note_offer(*, is_job_new: bool) -> None:
    """The first step that this process is offered decides."""
    global _is_job_new
    if _is_job_new is None:
        _is_job_new = is_job_new
    for message in _undecided:
        refuse_in_a_new_job(message)
    _undecided.clear()
