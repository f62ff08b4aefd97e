"""Tells which of a hand-written optimizer's numbers come from a clock, such as the duration of its last step.

Such a number differs in every run. If it were hashed, no replay would reach the hashes in the log. Leaving it out loses
nothing, since a step whose result depended on it could not be replayed either. So while such an optimizer steps, the
clocks of the `time` module return a subclass of float, which arithmetic passes on.
"""

import contextlib
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

_CLOCKS = tuple(getattr(time, name) for name in ("time", "perf_counter", "monotonic", "process_time", "thread_time"))


class ClockReading(float):
    """A reading of a clock, or a number that was computed from one."""

    __slots__ = ()

    def __reduce__(self) -> tuple[type, tuple[float]]:
        """A program's own checkpoint gets a plain float."""
        return float, (float(self),)

    def __deepcopy__(self, _: object) -> "ClockReading":
        return self


def _passing_on(operation: Callable[..., Any]) -> Callable[..., Any]:
    def method(*operands: Any) -> Any:
        result = operation(*operands)
        return ClockReading(result) if type(result) is float else result

    return method


for _name in "add radd sub rsub mul rmul truediv rtruediv floordiv mod pow neg abs round".split():
    setattr(ClockReading, f"__{_name}__", _passing_on(getattr(float, f"__{_name}__")))


@contextlib.contextmanager
def marking_clocks(optimizers: Sequence[object]) -> Iterator[None]:
    """Makes the clocks return a `ClockReading` to this thread, also where an optimizer's module has imported them."""
    if not optimizers:
        yield
        return
    thread: int | None = threading.get_ident()

    def marking(clock: Callable[[], float]) -> Callable[[], float]:
        # A module that is imported meanwhile may keep this function.
        return lambda: ClockReading(clock()) if threading.get_ident() == thread else clock()

    modules = {time, *(sys.modules.get(kind.__module__, time) for each in optimizers for kind in type(each).__mro__)}
    identities = set(map(id, _CLOCKS))
    places = [
        (each, name, value) for each in modules for name, value in vars(each).copy().items() if id(value) in identities
    ]
    try:
        for module, name, clock in places:
            setattr(module, name, marking(clock))
        yield
    finally:
        thread = None
        for module, name, clock in places:
            setattr(module, name, clock)
