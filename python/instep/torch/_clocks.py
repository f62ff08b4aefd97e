"""Keeps a hand-written optimizer's readings of a clock, such as the duration of its last step, out of the state's hash.

Such a number differs in every run, so no replay would reach the hashes in the log. Nor can it be saved without being
hashed, since several workers copy each slice of a snapshot and their bytes must be equal. While such an optimizer
steps, the clocks of the `time` module therefore return a subclass of float or int. Arithmetic on it also works out what
the result would be if no time ever passed, and the state holds that formula in place of the number.

| number | after a load |
| --- | --- |
| a reading | that clock's present reading |
| a deadline, which is a reading plus a number | the present reading plus that number |
| a duration | close to zero |
| a countdown, which is a number minus durations | that number |

A time loses its mark in an array, a string or a function such as `int`. `_flows.py` finds those in the source instead.
"""

import contextlib
import contextvars
import json
import operator
import sys
import time
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from .._classes import copied
from ._values import _KIND, instance_dict

_PLACEHOLDER = "instep: a time "
_NO_TIME = 0.001
"""An optimizer may divide by a duration, so it is not zero."""
_is_marking = contextvars.ContextVar("is_marking", default=False)
_is_saving = contextvars.ContextVar("is_saving", default=False)


class _Formula(NamedTuple):
    """`offset + scale * clock()`. With the defaults it is a duration."""

    offset: float = 0.0
    scale: float = 0.0
    clock: str = ""


class _Measured:
    """A number that was computed from a clock."""

    formula: _Formula

    def __reduce__(self) -> tuple[type, tuple[float]]:
        """A program's own pickle gets a plain number."""
        return type(_plain(self)), (_plain(self),)

    def __deepcopy__(self, _: object) -> "_Measured":
        return self


class _MeasuredFloat(_Measured, float):
    pass


class _MeasuredInt(_Measured, int):
    pass


def _measured(number: float, formula: _Formula) -> Any:
    marked = _MeasuredInt(number) if isinstance(number, int) else _MeasuredFloat(number)
    marked.formula = formula
    return marked


def _plain(value: Any) -> Any:
    if not isinstance(value, _Measured):
        return value
    return int.__int__(value) if isinstance(value, int) else float.__float__(value)  # type: ignore[arg-type]


def _formula_of(operation: Callable[..., Any], left: Any, right: Any = 1) -> _Formula:
    """The formula of an operation's result."""
    first, second = (each.formula if isinstance(each, _Measured) else _Formula(float(each)) for each in (left, right))
    if operation in (round, abs, operator.pos):
        return first
    if operation is operator.neg:
        return _formula_of(operator.mul, left, -1)
    if operation is operator.sub:
        # The plain number is then a reading from outside a step, which may differ between workers.
        is_since = first.scale and not first.offset and not isinstance(right, _Measured)
        is_until = second.scale and not isinstance(left, _Measured)
        if is_since or is_until:
            return _Formula()
    if operation in (operator.add, operator.sub):
        scale = operation(first.scale, second.scale)
        return _Formula(operation(first.offset, second.offset), scale, (first.clock or second.clock) if scale else "")
    if operation is operator.mul and second.scale:
        first, second = second, first
    if second.scale or not second.offset or operation in (operator.mod, operator.pow):
        return _Formula()
    scaling = operator.mul if operation is operator.mul else operator.truediv
    return _Formula(scaling(first.offset, second.offset), scaling(first.scale, second.offset), first.clock)


def _passing_on(operation: Callable[..., Any], *, is_reflected: bool = False) -> Callable[..., Any]:
    def method(*operands: Any) -> Any:
        if is_reflected:
            operands = operands[::-1]
        result = operation(*map(_plain, operands))
        if type(result) not in (int, float) or not all(isinstance(each, int | float) for each in operands):
            return result
        return _measured(result, _formula_of(operation, *operands[:2]))

    return method


for _name in "add sub mul truediv floordiv mod pow".split():
    setattr(_Measured, f"__{_name}__", _passing_on(getattr(operator, _name)))
    setattr(_Measured, f"__r{_name}__", _passing_on(getattr(operator, _name), is_reflected=True))
for _operation in operator.neg, operator.pos, abs, round:
    setattr(_Measured, f"__{_operation.__name__}__", _passing_on(_operation))


class _Clock:
    """Stands in for a clock. It is no function, since a class that took it as an attribute would make it a method."""

    def __init__(self, name: str) -> None:
        self.__name__ = self.__qualname__ = name
        self.original: Callable[[], float] = getattr(time, name)

    def __call__(self) -> Any:
        reading = self.original()
        return _measured(reading, _Formula(0.0, 1.0, self.__name__)) if _is_marking.get() else reading


_CLOCKS = {
    name + unit: _Clock(name + unit)
    for name in ("time", "perf_counter", "monotonic", "process_time", "thread_time")
    for unit in ("", "_ns")
}
_BY_ORIGINAL = {id(clock.original): clock for clock in _CLOCKS.values()}


def has_clock(holder: object) -> bool:
    """Whether one of its attributes is a clock, as after `from time import perf_counter`."""
    return any(map(is_clock, instance_dict(holder).copy().values()))


def is_clock(value: object) -> bool:
    return id(value) in _BY_ORIGINAL


def is_time(value: object) -> bool:
    """Whether a step has computed it from a clock."""
    return isinstance(value, _Measured)


def unwrapped(value: Any) -> Any:
    """The real clock, if a step has stored the object that stood in for it."""
    return value.original if isinstance(value, _Clock) else value


@contextlib.contextmanager
def marking_clocks(objects: Iterable[object]) -> Iterator[None]:
    """Makes the clocks mark their readings in this thread, also in these objects and their classes' modules."""
    holders = {id(each): each for each in objects}
    for kind in {kind for each in holders.values() for kind in type(each).__mro__}:
        for module in time, sys.modules.get(kind.__module__, time):
            holders[id(module)] = module
    places = [
        (vars(holder), name, _BY_ORIGINAL[id(value)])
        for holder in holders.values()
        for name, value in instance_dict(holder).copy().items()
        if id(value) in _BY_ORIGINAL
    ]
    token = _is_marking.set(True)
    try:
        for names, name, clock in places:
            names[name] = clock
        yield
    finally:
        _is_marking.reset(token)
        for names, name, clock in places:
            if names.get(name) is clock:
                names[name] = clock.original


@contextlib.contextmanager
def keeping_marks() -> Iterator[None]:
    """Turns `unmark_state_dict` off, while the job's own state is read."""
    token = _is_saving.set(True)
    try:
        yield
    finally:
        _is_saving.reset(token)


def unmark_state_dict(_: object, state: Any) -> Any:
    """A hook that gives the program's own checkpoints plain numbers, as `torch.load(weights_only=True)` demands."""
    return state if _is_saving.get() or _is_marking.get() else _replace_leaves(state, _plain)


def with_placeholders(state: Any) -> Any:
    """The state with a placeholder for each marked number, wherever the optimizer has put it."""

    def placeholder(leaf: Any) -> Any:
        if not isinstance(leaf, _Measured):
            return leaf
        offset, scale, clock = leaf.formula
        # Adding zero turns a negative zero into a plain one.
        return _PLACEHOLDER + json.dumps([isinstance(leaf, int), offset + 0.0, scale + 0.0, clock])

    return _replace_leaves(state, placeholder)


def without_placeholders(state: Any) -> Any:
    """The state with a marked number for each placeholder."""

    def number(leaf: Any) -> Any:
        if type(leaf) is not str or not leaf.startswith(_PLACEHOLDER):
            return leaf
        is_integer, offset, scale, clock = json.loads(leaf.removeprefix(_PLACEHOLDER))
        value = offset + scale * _CLOCKS[clock].original() if clock else offset
        return _measured((round(value) or 1) if is_integer else (value or _NO_TIME), _Formula(offset, scale, clock))

    return _replace_leaves(state, number)


def with_blanks(tree: Any, names: Container[str], *, is_named: bool = False) -> Any:
    """The state with a one or an empty string for each unmarked value that is kept under one of the names."""
    if not isinstance(tree, dict | list | tuple):
        return _blank(tree) if is_named else tree

    def replace(key: Any, item: Any) -> Any:
        if isinstance(tree, dict) and _KIND in tree:
            return with_blanks(item, names, is_named=is_named) if key == "items" else item
        # The key of a helper's attribute has the helper's path first.
        name = key[-1] if isinstance(key, tuple) and key else key
        return with_blanks(item, names, is_named=is_named or name in names)

    return _replace_items(tree, replace)


def _blank(leaf: Any) -> Any:
    if isinstance(leaf, torch.Tensor):
        return torch.ones_like(leaf)
    if isinstance(leaf, np.ndarray):
        return np.ones_like(leaf)
    if isinstance(leaf, str):
        return ""
    return type(leaf)(1) if type(leaf) in (int, float) or isinstance(leaf, np.number) else leaf


def _replace_leaves(tree: Any, replace: Callable[[Any], Any]) -> Any:
    """A container that is in several places stays one."""
    return _replace_once(tree, replace, {})


def _replace_once(tree: Any, replace: Callable[[Any], Any], replaced: dict[int, Any]) -> Any:
    if not isinstance(tree, dict | list | tuple):
        return replace(tree)
    if id(tree) not in replaced:
        replaced[id(tree)] = _replace_items(tree, lambda _, item: _replace_once(item, replace, replaced))
    return replaced[id(tree)]


def _replace_items(tree: Any, replace: Callable[[Any, Any], Any]) -> Any:
    """Copies the container only if something in it is replaced."""
    items = tree.items() if isinstance(tree, dict) else enumerate(tree)
    changes = {key: new for key, old in items if (new := replace(key, old)) is not old}
    if not changes:
        return tree
    duplicate = list(tree) if isinstance(tree, tuple) else copied(tree)
    for key, new in changes.items():
        duplicate[key] = new
    return getattr(tree, "_make", type(tree))(duplicate) if isinstance(tree, tuple) else duplicate
