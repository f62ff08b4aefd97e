"""State that a hand-written optimizer keeps outside itself: in global variables, in classes, and in what those hold.

Most values there are caches, flags and statistics that are each worker's own. `Helpers` says which ones it watches.
"""

import ast
import contextlib
import dis
import inspect
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from ._values import Unsavable, Values, instance_dict

ABSENT = object()
_LARGEST_INDEX = 1 << 32
"""A larger key is taken for an object's `id`, which differs between processes."""


class Variables:
    """Some variables of a class, a module, a function or an object, which `Helpers` watches like attributes."""

    def __init__(self, owner: object, names: Iterable[str]) -> None:
        self.owner = owner
        self._names = list(names)

    def read(self) -> dict[str, Any]:
        return {name: self.get(name) for name in self._names}

    def get(self, name: str) -> Any:
        return variable_of(self.owner, name)

    def set(self, name: str, value: object) -> None:
        if isinstance(self.owner, type):
            setattr(self.owner, name, value)
        elif cell := cells_of(self.owner).get(name):
            cell.cell_contents = value
        elif name in defaults_of(self.owner):
            _set_default(self.owner, name, value)
        else:
            vars(self.owner)[name] = value


class Entries(Variables):
    """The same for the entries of the dict in one such variable. The others may be the loop's, or have its rank."""

    def __init__(self, owner: object, variable: str, values: Values, ignored: Iterable[str]) -> None:
        super().__init__(owner, ())
        self.variable = variable
        self._values = values
        self._ignored = frozenset(ignored)

    def _entries(self) -> dict[Any, Any]:
        entries = super().get(self.variable)
        return entries if isinstance(entries, dict) else {}

    def key(self, name: str) -> Any:
        return self._values._decode_key(ast.literal_eval(name))

    def read(self) -> dict[str, Any]:
        found = {}
        for key, value in list(self._entries().items()):
            with contextlib.suppress(Unsavable):
                name = self._values._encode_key(key)
                if name not in self._ignored and not (isinstance(name, int) and name >= _LARGEST_INDEX):
                    found[repr(name)] = value
        return found

    def get(self, name: str) -> Any:
        return self._entries().get(self.key(name), ABSENT)

    def set(self, name: str, value: object) -> None:
        if value is ABSENT:
            self._entries().pop(self.key(name), None)
        else:
            self._entries()[self.key(name)] = value


def cells_of(owner: object) -> dict[str, types.CellType]:
    """A function's closure, by the names of its variables."""
    if type(owner) is not types.FunctionType:
        return {}
    return dict(zip(owner.__code__.co_freevars, owner.__closure__ or (), strict=True))


def default_name(function: str, parameter: str) -> str:
    """The name under which a default argument counts as a variable of its function."""
    return f"the default of {function}({parameter})"


def defaults_of(owner: object) -> dict[str, Any]:
    """A function's default arguments, by `default_name`, with the positional ones first."""
    if type(owner) is not types.FunctionType:
        return {}
    code, values = owner.__code__, owner.__defaults__ or ()
    names = code.co_varnames[code.co_argcount - len(values) : code.co_argcount]
    found = dict(zip(names, values, strict=False)) | (owner.__kwdefaults__ or {})
    return {default_name(code.co_name, name): value for name, value in found.items()}


def _set_default(function: Any, name: str, value: object) -> None:
    values = list((defaults_of(function) | {name: value}).values())
    count = len(function.__defaults__ or ())
    function.__defaults__ = tuple(values[:count]) or None
    function.__kwdefaults__ = dict(zip(function.__kwdefaults__ or (), values[count:], strict=True)) or None


def variable_of(owner: object, name: str) -> Any:
    if cell := cells_of(owner).get(name):
        with contextlib.suppress(ValueError):
            return cell.cell_contents
    return defaults_of(owner).get(name, instance_dict(owner).get(name))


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
        for instruction in instructions(function.__code__) if has_module(module) else ():
            if instruction.opname == "STORE_GLOBAL":
                assigned.add((module, instruction.argval))
            elif instruction.opname == "LOAD_GLOBAL":
                read.add((module, instruction.argval))
                waiting.append(function.__globals__.get(instruction.argval))
    found: dict[str, set[str]] = {}
    for module, name in sorted(read & assigned):
        found.setdefault(module, set()).add(name)
    return found


def instructions(code: types.CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from instructions(constant)
