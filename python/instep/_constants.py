"""Arrays, dicts and lists that the program had at `join`, and that `apply` may store in the state or take out of it.

If a load put a copy in the place of such a constant, and `apply` then stored the original again, that worker's entries
would share less than another's, and get another hash. So the state records which places hold it, under the name by
which `apply`'s code reaches it, and a load puts this worker's own object there. It writes no other
entry into that object.
"""

import functools
import sys
import types
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._tensors import is_torch

_LARGEST = 1000
"""A container with more items than this, at any depth, is taken for data."""
_LIBRARIES = frozenset([*sys.stdlib_module_names, "instep", "numpy", "torch"])


@dataclass(frozen=True, slots=True)
class Variable:
    """A value, and where it was found: in a cell, or under a key of a container or of a `__dict__`."""

    name: str
    value: Any
    holder: Any = None
    key: Any = None
    parent: "Variable | None" = None

    def is_still_there(self) -> bool:
        """A buffer that `apply` has swapped with an entry of the state is no longer the program's."""
        if self.parent is not None and not self.parent.is_still_there():
            return False
        try:
            if isinstance(self.holder, types.CellType):
                return self.holder.cell_contents is self.value
            if isinstance(self.holder, Mapping):
                return self.holder.get(self.key) is self.value
            return self.holder is None or self.holder[self.key] is self.value
        except (IndexError, ValueError):
            return False


def find_constants(apply: object, state: object) -> dict[str, Variable]:
    """Follows the variables and attributes that the code names, in an order that is the same in every process."""
    package = _package(getattr(apply, "__module__", None))
    found: dict[str, Variable] = {}
    seen: dict[object, object] = {}
    named = {id(state)}
    queue: deque[tuple[Variable, tuple[str, ...]]] = deque([(Variable("apply", apply), ())])
    while queue:
        variable, names = queue.popleft()
        value = variable.value
        kind = type(value)
        identity = (id(value.__func__), id(value.__self__)) if kind is types.MethodType else (id(value), names)
        if value is state or identity in seen:
            continue
        seen[identity] = value
        if kind is types.FunctionType:
            code_names = tuple(sorted(set(_names_in(value.__code__))))
            is_own = _is_own(value.__globals__.get("__name__"), package)
            queue += [(each, code_names) for each in _variables_of(value, code_names if is_own else ())]
        elif kind is types.MethodType and type(value.__func__) is types.FunctionType:
            code_names = tuple(sorted(set(_names_in(value.__func__.__code__))))
            queue += [(Variable(variable.name, each), code_names) for each in (value.__func__, value.__self__)]
        elif kind is functools.partial:
            queue += [(Variable(variable.name, value.func), ())]
            queue += [(Variable(variable.name, each), ()) for each in (value.args, value.keywords)]
        elif issubclass(kind, dict | list | tuple):
            if _is_small(value):
                queue += [(each, names) for each in _items(variable)]
                if not issubclass(kind, tuple) and id(value) not in named:
                    named.add(id(value))
                    found.setdefault(variable.name, variable)
        elif issubclass(kind, np.ndarray) or is_torch(value):
            if id(value) not in named:
                named.add(id(value))
                found.setdefault(variable.name, variable)
        else:
            queue += [(each, names) for each in _attributes(variable, names, package)]
    return found


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _is_own(module: object, package: str) -> bool:
    """Whether a module is part of the program. `package` is that of `apply`, which may have been installed."""
    if module == "__main__":
        return True
    file = getattr(sys.modules.get(str(module)), "__dict__", {}).get("__file__") or ""
    return _package(module) not in _LIBRARIES and (_package(module) == package or "-packages/" not in file)


def _names_in(code: types.CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _names_in(constant)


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
