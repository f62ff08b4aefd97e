"""Keeps a hand-written optimizer's readings of a clock, such as the duration of its last step, out of the state's hash.

Such a number differs in every run, so no replay would reach the hashes in the log. While such an optimizer steps, the
clocks of the `time` module therefore return a subclass of float, and the state holds a placeholder for it. After a load
the optimizer goes on as if its earlier steps had taken no time, so no limit on its time runs out because of the load.

| number | after a load |
| --- | --- |
| a reading | that clock's present reading |
| a duration, and what is computed from it | close to zero |
| a deadline (a reading plus a number) or a countdown (a number minus a duration) | as saved: it is a plain float |
"""

import contextlib
import contextvars
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from .._classes import copied

_DURATION = "instep: a duration"
_NO_TIME = 0.001
"""An optimizer may divide by a duration, so it is not zero."""
_is_marking = contextvars.ContextVar("is_marking", default=False)


class _Measured(float):
    """A duration, or a number that was computed from one."""

    placeholder = _DURATION

    def __reduce__(self) -> tuple[type, tuple[float]]:
        """A program's own checkpoint gets a plain float."""
        return float, (float(self),)

    def __deepcopy__(self, _: object) -> "_Measured":
        return self


def _passing_on(operation: Callable[..., Any]) -> Callable[..., Any]:
    def method(*operands: Any) -> Any:
        result = operation(*operands)
        return _Measured(result) if type(result) is float else result

    return method


for _name in "add radd sub mul rmul truediv rtruediv floordiv mod pow neg abs round".split():
    setattr(_Measured, f"__{_name}__", _passing_on(getattr(float, f"__{_name}__")))


class _Reading(_Measured):
    """What a clock has returned."""

    def __add__(self, other: float) -> float:
        return float.__add__(self, other)

    __radd__ = __add__
    __rsub__ = _passing_on(float.__rsub__)


class _Clock:
    """Stands in for a clock. It is no function, since a class that took it as an attribute would make it a method."""

    def __init__(self, name: str) -> None:
        self.__name__ = name
        self.original: Callable[[], float] = getattr(time, name)
        self.placeholder = f"instep: a reading of {name}"

    def __call__(self) -> float:
        return self.read() if _is_marking.get() else self.original()

    def read(self) -> _Reading:
        reading = _Reading(self.original())
        reading.placeholder = self.placeholder
        return reading


_CLOCKS = [_Clock(name) for name in ("time", "perf_counter", "monotonic", "process_time", "thread_time")]
_BY_ORIGINAL = {id(clock.original): clock for clock in _CLOCKS}
_BY_PLACEHOLDER = {clock.placeholder: clock for clock in _CLOCKS}


@contextlib.contextmanager
def marking_clocks(optimizers: Sequence[object]) -> Iterator[None]:
    """Makes the clocks mark their readings in this thread, also where an optimizer's module has imported them."""
    if not optimizers:
        yield
        return
    modules = {time, *(sys.modules.get(kind.__module__, time) for each in optimizers for kind in type(each).__mro__)}
    places = [
        (module, name, _BY_ORIGINAL[id(value)])
        for module in modules
        for name, value in vars(module).copy().items()
        if id(value) in _BY_ORIGINAL
    ]
    token = _is_marking.set(True)
    try:
        for module, name, clock in places:
            setattr(module, name, clock)
        yield
    finally:
        _is_marking.reset(token)
        for module, name, clock in places:
            setattr(module, name, clock.original)


def with_placeholders(state: Any) -> Any:
    """The state with a placeholder for each marked number, wherever the optimizer has put it."""
    return _replace_leaves(state, lambda leaf: leaf.placeholder if isinstance(leaf, _Measured) else leaf)


def without_placeholders(state: Any) -> Any:
    """The state with a marked number for each placeholder."""

    def number(leaf: Any) -> Any:
        if type(leaf) is not str:
            return leaf
        if leaf in _BY_PLACEHOLDER:
            return _BY_PLACEHOLDER[leaf].read()
        return _Measured(_NO_TIME) if leaf == _DURATION else leaf

    return _replace_leaves(state, number)


def _replace_leaves(tree: Any, replace: Callable[[Any], Any]) -> Any:
    """Copies only the containers in which something is replaced."""
    if not isinstance(tree, dict | list | tuple):
        return replace(tree)
    items = tree.items() if isinstance(tree, dict) else enumerate(tree)
    changes = {key: new for key, old in items if (new := _replace_leaves(old, replace)) is not old}
    if not changes:
        return tree
    duplicate = list(tree) if isinstance(tree, tuple) else copied(tree)
    for key, new in changes.items():
        duplicate[key] = new
    return getattr(tree, "_make", type(tree))(duplicate) if isinstance(tree, tuple) else duplicate
