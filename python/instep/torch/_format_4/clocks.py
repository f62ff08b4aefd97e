"""Format 4 has a formula in place of each time that an optimizer keeps, so a replay must work out the same formulas.

While such an optimizer replays a step, the clocks of the `time` module return a subclass of float or int. Arithmetic on
it also works out what the result would be if no time ever passed.
"""

import contextlib
import contextvars
import json
import operator
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from ..._checks.objects import attributes_of

_PLACEHOLDER = "instep: a time "
_NO_TIME = 0.001
"""An optimizer may divide by a duration, so it is not zero."""
_is_marking = contextvars.ContextVar("is_marking", default=False)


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


class FloatFromAClock(_Measured, float):
    pass


class IntFromAClock(_Measured, int):
    pass


def _measured(number: float, formula: _Formula) -> Any:
    marked = IntFromAClock(number) if isinstance(number, int) else FloatFromAClock(number)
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
        for name, value in attributes_of(holder).items()
        if id(value) in _BY_ORIGINAL and hasattr(holder, "__dict__")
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


def to_placeholder(leaf: Any) -> Any:
    if not isinstance(leaf, _Measured):
        return leaf
    offset, scale, clock = leaf.formula
    # Adding zero turns a negative zero into a plain one.
    return _PLACEHOLDER + json.dumps([isinstance(leaf, int), offset + 0.0, scale + 0.0, clock])


def from_placeholder(leaf: Any) -> Any:
    if type(leaf) is not str or not leaf.startswith(_PLACEHOLDER):
        return leaf
    is_integer, offset, scale, clock = json.loads(leaf.removeprefix(_PLACEHOLDER))
    value = offset + scale * _CLOCKS[clock].original() if clock else offset
    return _measured((round(value) or 1) if is_integer else (value or _NO_TIME), _Formula(offset, scale, clock))
