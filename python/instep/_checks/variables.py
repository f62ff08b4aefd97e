"""The variables that outlast a call of a function: those of its closure, and the globals that its code names."""

import contextlib
import dis
import functools
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np

ABSENT: Any = object()
"""Stands for the value of a variable, an attribute or an item that does not exist."""


class _Names(NamedTuple):
    of_globals: list[str]
    of_imports: list[str]
    of_attributes: list[str]
    quoted: list[str]


class Variables:
    def __init__(self, function: types.FunctionType, is_own: Callable[[str | None], bool]) -> None:
        """`is_own` says whether a module is part of the program. A library's globals are its own business."""
        self.function_name = function.__name__
        self._is_own = is_own(function.__globals__.get("__name__"))
        self._cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
        self._globals: dict[str, tuple[dict[str, Any], str]] = {}
        """By the name that the function uses, such as `config.rate`: the module's dict, and the key in that."""
        if self._is_own:
            self._find_globals(function, is_own)

    def _find_globals(self, function: types.FunctionType, is_own: Callable[[str | None], bool]) -> None:
        names = _names_in(function.__code__)
        self._globals = {name: (function.__globals__, name) for name in names.of_globals}
        if "globals" in names.of_globals:
            # The code may compute a name, so every number and string counts. Larger objects count if it quotes them.
            plain = [name for name, value in function.__globals__.items() if isinstance(value, int | float | str)]
            self._globals |= {name: (function.__globals__, name) for name in (*names.quoted, *plain)}
        package = function.__globals__.get("__package__") or ""
        imported = (each for name in names.of_imports for each in (name, f"{package}.{name}".rstrip(".")))
        found = [*self.read().items(), *((name, sys.modules.get(name)) for name in imported)]
        seen = set()
        for prefix, module in found:
            if not issubclass(type(module), types.ModuleType) or id(module) in seen:
                continue
            seen.add(id(module))
            space = vars(module)
            for name in names.of_attributes:
                if is_own(space.get("__name__")) or (module is np and name == "random"):
                    self._globals[f"{prefix}.{name}"] = space, name
                    found.append((f"{prefix}.{name}", space.get(name)))

    def holders(self) -> list[Any]:
        """What a `Watch` must compare to notice an assignment."""
        return [*self._cells.values(), *self._globals.values()]

    def read(self) -> dict[str, Any]:
        values = {name: space[key] for name, (space, key) in self._globals.items() if key in space}
        for name, cell in self._cells.items():
            with contextlib.suppress(ValueError):
                values[name] = cell.cell_contents
        # A library's decorator leads to the program's function.
        return values if self._is_own else {name: value for name, value in values.items() if callable(value)}

    def write(self, name: str, value: Any) -> None:
        if name in self._cells and value is ABSENT:
            del self._cells[name].cell_contents
        elif name in self._cells:
            self._cells[name].cell_contents = value
        elif value is ABSENT:
            dict.__delitem__(*self._globals[name])
        else:
            dict.__setitem__(*self._globals[name], value)


@functools.cache
def _names_in(code: types.CodeType) -> _Names:
    names = _Names([], [], [], [])
    for instruction in _instructions(code):
        if instruction.opname == "IMPORT_NAME":
            names.of_imports.append(instruction.argval)
        elif instruction.opname.endswith(("_GLOBAL", "_GLOBALS", "_NAME")):
            names.of_globals.append(instruction.argval)
        elif instruction.opcode in dis.hasname:
            names.of_attributes.append(instruction.argval)
        elif instruction.opcode in dis.hasconst and type(instruction.argval) is str:
            names.quoted.append(instruction.argval)
    return _Names(*(list(dict.fromkeys(each)) for each in names))


def _instructions(code: types.CodeType) -> Iterator[dis.Instruction]:
    """Also those of the functions that it defines."""
    yield from dis.get_instructions(code)
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _instructions(constant)


def has_imports(function: types.FunctionType) -> bool:
    return bool(_names_in(function.__code__).of_imports)
