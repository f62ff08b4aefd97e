"""Arrays, dicts and lists that the program had at `join`, and that `apply` may store in the state or take out of it.

If a load put a copy in the place of such a constant, and `apply` then stored the original again, that worker's entries
would share less than another's, and get another hash. So the state records which places hold it, under the name by
which `apply`'s code reaches it, and a load puts this worker's own object there. It writes no other
entry into that object.
"""

import contextlib
import dis
import functools
import sys
import types
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._origins import _is_array
from ._tensors import is_torch

_LARGEST = 1000
"""A container with more items than this, at any depth, is taken for data."""
_MOST_FOLLOWED = 100_000
"""So many objects are searched for those that the program may replace along with their entries."""
_STORES = frozenset(["STORE_ATTR", "STORE_DEREF", "STORE_GLOBAL"])
_LOADS = frozenset(["LOAD_ATTR", "LOAD_DEREF", "LOAD_GLOBAL"])
_LIBRARIES = frozenset([*sys.stdlib_module_names, "instep", "numpy", "torch"])


@dataclass(frozen=True, slots=True)
class Variable:
    """A value, and where it was found: in a cell, or under a key of a container or of a `__dict__`."""

    name: str
    value: Any
    holder: Any = None
    key: Any = None
    parent: "Variable | None" = None

    def look_up(self) -> Any:
        """What the place holds now."""
        try:
            if isinstance(self.holder, types.CellType):
                return self.holder.cell_contents
            if isinstance(self.holder, Mapping):
                return self.holder.get(self.key)
            return self.value if self.holder is None else self.holder[self.key]
        except (IndexError, ValueError):
            return None

    def is_still_there(self) -> bool:
        """A buffer that `apply` has swapped with an entry of the state is no longer the program's."""
        return self.look_up() is self.value and (self.parent is None or self.parent.is_still_there())


class Variables:
    """The variables and attributes that `apply`'s code names, found in an order that is the same in every process."""

    def __init__(self, apply: object, state: object) -> None:
        self.constants: dict[str, Variable] = {}
        self._state = state
        self._all: list[Variable] = []
        self._code: list[types.CodeType] = []
        self._package = package = _package(getattr(apply, "__module__", None))
        seen: dict[object, object] = {}
        named = {id(state)}
        queue: deque[tuple[Variable, tuple[str, ...]]] = deque([(Variable("apply", apply), ())])
        while queue:
            variable, names = queue.popleft()
            value = variable.value
            kind = type(value)
            self._all.append(variable)
            identity = (id(value.__func__), id(value.__self__)) if kind is types.MethodType else (id(value), names)
            if value is state or identity in seen:
                continue
            seen[identity] = value
            if kind is types.FunctionType:
                code_names = _names_in(value.__code__)
                is_own = _is_own(value.__globals__.get("__name__"), package)
                self._code += _nested_code(value.__code__) if is_own else []
                queue += [(each, code_names) for each in _variables_of(value, code_names if is_own else ())]
            elif kind is types.MethodType and type(value.__func__) is types.FunctionType:
                code_names = _names_in(value.__func__.__code__)
                queue += [(Variable(variable.name, each), code_names) for each in (value.__func__, value.__self__)]
            elif kind is functools.partial:
                queue += [(Variable(variable.name, value.func), ())]
                queue += [(Variable(variable.name, each), ()) for each in (value.args, value.keywords)]
            elif issubclass(kind, dict | list | tuple):
                if _is_small(value):
                    queue += [(each, names) for each in _items(variable)]
                    if not issubclass(kind, tuple) and id(value) not in named:
                        named.add(id(value))
                        self.constants.setdefault(variable.name, variable)
            elif issubclass(kind, np.ndarray) or is_torch(value):
                if id(value) not in named:
                    named.add(id(value))
                    self.constants.setdefault(variable.name, variable)
            else:
                queue += [(each, names) for each in _attributes(variable, names, package)]

    def followed(self) -> set[int]:
        """The addresses of the objects that the program may replace along with their entries of the state.

        They are in a variable to which `apply`'s code assigns, or in an object of a library, whose code is not read.
        """
        written = {name for code in self._code for name in _written_in(code)}
        found, assigned = [], set()
        for each in self._all:
            name = each.name.rpartition(".")[2]
            if self._is_opaque(each):
                found.append(each.value)
            elif name in written and each.value is not self._state:
                assigned.add(id(each.value))
                found += self._changeable(name, each.value)
        seen = {id(self._state)}
        for value in found:
            if id(value) not in seen and len(seen) < _MOST_FOLLOWED:
                seen.add(id(value))
                found += [part for part in _parts(value) if type(part) not in (int, float, str)]
        return seen | assigned

    def _changeable(self, name: str, value: Any) -> list[Any]:
        """A variable's value, or its items without the arrays that the code only looks up by a literal key."""
        keys = _assigned_keys(self._code, name) if type(value) is dict else None
        if keys is None:
            return [value]
        return [item for key, item in value.items() if key in keys or not _is_array(item)]

    def _is_opaque(self, variable: Variable) -> bool:
        kind = type(variable.value)
        if issubclass(kind, np.ndarray) or is_torch(variable.value):
            return False
        modules = {base.__module__ for base in kind.__mro__ if _package(base.__module__) not in sys.stdlib_module_names}
        return not all(_is_own(module, self._package) for module in modules)


def _parts(value: Any) -> list[Any]:
    kind = type(value)
    if issubclass(kind, dict | list | tuple):
        return list(dict.values(value) if issubclass(kind, dict) else value)
    if issubclass(kind, type | types.ModuleType) or not kind.__dictoffset__:
        return []
    with contextlib.suppress(AttributeError):
        return list(object.__getattribute__(value, "__dict__").values())
    return []


def _written_in(code: types.CodeType) -> Iterator[str]:
    """The names `x` in `x = ...`, `a.x = ...`, `x[key] = ...` and `x.update(...)`."""
    instructions = list(dis.get_instructions(code))
    for index, instruction in enumerate(instructions):
        if instruction.opname in _STORES or (instruction.opname in _LOADS and _is_filled(instructions[index + 1 :])):
            yield instruction.argval


def _assigned_keys(codes: list[types.CodeType], name: str) -> set[object] | None:
    """The keys in `name["key"] = ...`. `None` if the code does anything with the name but that and `name["key"]`."""
    keys: set[object] = set()
    for code in codes:
        instructions = list(dis.get_instructions(code))
        for index, instruction in enumerate(instructions):
            if instruction.opname not in _LOADS | _STORES or instruction.argval != name:
                continue
            key, use, *_ = [*instructions[index + 1 : index + 3], instruction, instruction]
            is_item = use.opname in ("BINARY_SUBSCR", "STORE_SUBSCR") or use.argrepr == "[]"
            if instruction.opname in _STORES or key.opname != "LOAD_CONST" or not is_item:
                return None
            if _is_filled(instructions[index + 1 :]):
                keys.add(key.argval)
    return keys


def _is_filled(instructions: list[dis.Instruction]) -> bool:
    """Whether these instructions assign to an item of the value on top of the stack, at any depth."""
    depth = 1
    for instruction in instructions:
        if instruction.opname in ("STORE_SUBSCR", "STORE_SLICE") and depth == 2 + (instruction.opname == "STORE_SLICE"):
            return True
        if depth == 1 and instruction.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            return bool(instruction.argval == "update")
        is_lookup = instruction.opname == "BINARY_SUBSCR" or instruction.argrepr == "[]"
        effect = dis.stack_effect(instruction.opcode, instruction.arg, jump=False)
        depth += effect
        # Any other instruction that leaves nothing above the value has consumed it.
        if depth < 1 or (depth == 1 and effect < 0 and not is_lookup):
            return False
    return False


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _is_own(module: object, package: str) -> bool:
    """Whether a module is part of the program. `package` is that of `apply`, which may have been installed."""
    if module == "__main__":
        return True
    file = getattr(sys.modules.get(str(module)), "__dict__", {}).get("__file__") or ""
    return _package(module) not in _LIBRARIES and (_package(module) == package or "-packages/" not in file)


def _nested_code(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _nested_code(constant)


def _names_in(code: types.CodeType) -> tuple[str, ...]:
    return tuple(sorted({name for each in _nested_code(code) for name in each.co_names}))


def _variables_of(function: types.FunctionType, global_names: tuple[str, ...]) -> Iterator[Variable]:
    for name in global_names:
        if name in function.__globals__:
            yield Variable(name, function.__globals__[name], function.__globals__, name)
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        try:
            yield Variable(name, cell.cell_contents, cell)
        except ValueError:
            continue
    yield Variable(f"{function.__name__} defaults", (function.__defaults__, function.__kwdefaults__))


def _items(container: Variable) -> Iterator[Variable]:
    value = container.value
    items = dict.items(value) if isinstance(value, dict) else enumerate(value)
    plain = [(key, item) for key, item in list(items) if type(key) in (str, int)]
    for key, item in sorted(plain, key=lambda pair: repr(pair[0])):
        yield Variable(f"{container.name}[{key!r}]", item, value, key, container)


def _attributes(owner: Variable, names: tuple[str, ...], package: str) -> Iterator[Variable]:
    """Runs none of the program's code, such as a property."""
    value, kind = owner.value, type(owner.value)
    if issubclass(kind, types.ModuleType):
        holders = [vars(value)] if _is_own(vars(value).get("__name__"), package) else []
    else:
        bases = value.__mro__ if issubclass(kind, type) else kind.__mro__
        holders = [vars(base) for base in bases if _is_own(base.__module__, package)]
        if not issubclass(kind, type) and (holders or kind is types.SimpleNamespace) and kind.__dictoffset__:
            holders.insert(0, object.__getattribute__(value, "__dict__"))
    for name in (*names, "__call__"):
        for holder in [holder for holder in holders if name in holder][:1]:
            item = holder[name]
            if type(item) is types.FunctionType and not issubclass(kind, type | types.ModuleType):
                yield Variable(owner.name, types.MethodType(item, value))
            else:
                yield Variable(f"{owner.name}.{name}", item, holder, name, owner)


def _is_small(container: Any) -> bool:
    found = [container]
    for each in found:
        if issubclass(type(each), dict | list | tuple):
            if len(found) + len(each) > _LARGEST:
                return False
            found += dict.values(each) if isinstance(each, dict) else each
    return True
