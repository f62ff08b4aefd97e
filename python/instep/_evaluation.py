"""`job.evaluate`: this worker computes the shares that the leader deals it."""

import contextlib
import hashlib
import itertools
import numbers
import reprlib
import sys
import traceback
from collections.abc import Callable, Mapping
from typing import Any

from . import _native
from ._errors import Error, UnsupportedType, whole_number
from ._process.group import gather

Sums = dict[str, int | float]
Evaluator = Callable[[range], Mapping[str, Any]]

_MOST_BYTES = 1 << 20
"""Sums pass through the leader, which must carry no bulk data."""


def evaluate(
    job: _native.Job, fn: Evaluator, items: int, name: str | None, passed_until: int | None, *, is_sharded: bool = False
) -> Sums:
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
            task = job.continue_evaluation(_compute(fn, range(*task), is_sharded))
    finally:
        # The job's next call reports a lost agent.
        with contextlib.suppress(Error):
            job.end_evaluation()
    return _compute(fn, range(items), is_sharded) if task is None else task


def _compute(fn: Evaluator, share: range, is_sharded: bool) -> Sums:
    """The sums of a share, which is cut among the worker's processes."""
    process, processes = _native.place_in_group()
    if processes == 1 or not share:
        return _as_sums(fn(share))
    each, extra = divmod(len(share), processes)
    if is_sharded:
        # Every pass has collectives, so all get equally many items. Those that get none of the last repeat another's.
        own = [_as_sums(fn(share[process * each :][:each]))] if each else []
        if extra:
            last = _as_sums(fn(share[each * processes + process % extra :][:1]))
            own += [last] if process < extra else []
    else:
        items = share[process * each + min(process, extra) :][: each + (process < extra)]
        # One that gets no item repeats another's, since `fn` may need all processes, as for a sharded teacher.
        sums = _as_sums(fn(items or share[:1]))
        own = [sums] if items else []
    total: Sums = {}
    for sums in itertools.chain.from_iterable(gather("the sums of an evaluation", own)):
        for key, number in sums.items():
            total[key] = total.get(key, 0) + number
    return total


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
