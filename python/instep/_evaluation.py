"""`job.evaluate`: this worker computes the shares that the leader deals it."""

import contextlib
import hashlib
import numbers
import reprlib
import sys
import traceback
from collections.abc import Callable, Mapping
from typing import Any

from . import _native
from ._errors import Error, UnsupportedType, whole_number

Sums = dict[str, int | float]
Evaluator = Callable[[range], Mapping[str, Any]]

_MOST_BYTES = 1 << 20
"""Sums pass through the leader, which must carry no bulk data."""


def evaluate(job: _native.Job, fn: Evaluator, items: int, name: str | None, passed_until: int | None) -> Sums:
    """`passed_until` is the `until` of the worker's last loop, if the job was already beyond it.

    A restarted worker runs through such loops with the newest state, so their evaluations are not those of that step.
    """
    items = whole_number("items", items)
    if not callable(fn):
        raise UnsupportedType(f"evaluate takes a function of one range, not {reprlib.repr(fn)}")
    job.begin_evaluation(_label(name, passed_until), items)
    try:
        task = job.continue_evaluation(None)
        while isinstance(task, tuple):
            task = job.continue_evaluation(_as_sums(fn(range(*task))))
    finally:
        # The job's next call reports a lost agent.
        with contextlib.suppress(Error):
            job.end_evaluation()
    return _as_sums(fn(range(items))) if task is None else task


def _label(name: str | None, passed_until: int | None) -> int:
    """A worker that has just joined has missed some calls, so counting them can't tell which are the same."""
    if name is None:
        name = repr([(frame.f_code.co_name, line) for frame, line in traceback.walk_stack(sys._getframe())])
    return int.from_bytes(hashlib.blake2b(repr((name, passed_until)).encode(), digest_size=8).digest(), "little")


def _as_sums(result: object) -> Sums:
    if not isinstance(result, Mapping) or not all(isinstance(name, str) for name in result):
        raise UnsupportedType(
            f"evaluate's function must return a dict from names to numbers, not {reprlib.repr(result)}"
        )
    if sum(len(name) + 10 for name in result) > _MOST_BYTES:
        raise UnsupportedType("evaluate's function has returned more than a mebibyte of names and numbers")
    return {name: _as_number(name, value) for name, value in result.items()}


def _as_number(name: str, value: Any) -> int | float:
    with contextlib.suppress(TypeError, ValueError, RuntimeError):
        number = value.item() if hasattr(value, "item") else value
        if isinstance(number, numbers.Real):
            return int(number) if isinstance(number, numbers.Integral) else float(number)
    raise UnsupportedType(f'"{name}" in the result of evaluate\'s function is not one number: {reprlib.repr(value)}')
