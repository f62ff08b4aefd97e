"""Counters in the attributes of a hand-written optimizer's classes, and in global variables that its code assigns.

Only numbers are taken. Other values there are mostly caches, flags and statistics that are each worker's own.
"""

import dis
import inspect
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any


class Variables:
    """Some variables of a class or a module, which `Helpers` watches as it does the attributes of an object."""

    def __init__(self, owner: type | types.ModuleType, names: Iterable[str]) -> None:
        self.owner = owner
        self._names = [name for name in names if type(vars(owner).get(name)) in (int, float)]

    def read(self) -> dict[str, Any]:
        return {name: vars(self.owner).get(name) for name in self._names}


def updated_globals(functions: Iterable[object], has_module: Callable[[str], bool]) -> dict[str, set[str]]:
    """By module, the variables that these functions, or those that they name, both read and assign."""
    read: set[tuple[str, str]] = set()
    assigned: set[tuple[str, str]] = set()
    seen = set()
    waiting = list(functions)
    while waiting:
        function = waiting.pop()
        if not isinstance(function, types.FunctionType | staticmethod | classmethod):
            continue
        function = inspect.unwrap(function)  # type: ignore[arg-type]
        if not isinstance(function, types.FunctionType) or function in seen:
            continue
        seen.add(function)
        module = function.__globals__.get("__name__", "builtins")
        for instruction in _instructions(function.__code__) if has_module(module) else ():
            if instruction.opname == "STORE_GLOBAL":
                assigned.add((module, instruction.argval))
            elif instruction.opname == "LOAD_GLOBAL":
                read.add((module, instruction.argval))
                waiting.append(function.__globals__.get(instruction.argval))
    found: dict[str, set[str]] = {}
    for module, name in sorted(read & assigned):
        found.setdefault(module, set()).add(name)
    return found


def _instructions(code: types.CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _instructions(constant)
