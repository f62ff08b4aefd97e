"""The names by which format 4 knew the program's constants. Its hashes cover them, so these rules are frozen."""

import contextlib
import functools
import sys
import types
from collections import deque
from collections.abc import Iterator
from typing import Any

from ..places import is_array

_LARGEST = 1000
"""A container with more items than this, at any depth, is taken for data."""
_LIBRARIES = frozenset([*sys.stdlib_module_names, "instep", "numpy", "torch"])

_Named = tuple[str, Any]


def constants_of(apply: object, state: object) -> dict[str, Any]:
    """The arrays, dicts and lists that `apply`'s code reaches other than through the state."""
    package = _package(getattr(apply, "__module__", None))
    constants: dict[str, Any] = {}
    seen: dict[object, object] = {}
    named: set[int] = set()
    queue: deque[tuple[str, Any, tuple[str, ...]]] = deque([("apply", apply, ())])
    while queue:
        name, value, code_names = queue.popleft()
        kind = type(value)
        identity = (id(value.__func__), id(value.__self__)) if kind is types.MethodType else (id(value), code_names)
        if value is state or identity in seen or not _is_small(value):
            continue
        seen[identity] = value
        queue += _children(name, value, code_names, package)
        if (issubclass(kind, dict | list) or is_array(value)) and id(value) not in named:
            named.add(id(value))
            constants.setdefault(name, value)
    return constants


def _children(
    name: str, value: Any, code_names: tuple[str, ...], package: str
) -> list[tuple[str, Any, tuple[str, ...]]]:
    """Each has its name, its value, and the names in the code through which it was reached."""
    kind = type(value)
    if kind is types.FunctionType:
        code_names = _names_in(value.__code__)
        is_own = _is_own(value.__globals__.get("__name__"), package)
        return [(*each, code_names) for each in _variables_of(value, code_names if is_own else ())]
    if kind is types.MethodType and type(value.__func__) is types.FunctionType:
        return [(name, each, _names_in(value.__func__.__code__)) for each in (value.__func__, value.__self__)]
    if kind is functools.partial:
        return [(name, each, ()) for each in (value.func, value.args, value.keywords)]
    if issubclass(kind, dict | list | tuple):
        items = dict.items(value) if isinstance(value, dict) else enumerate(value)
        plain = {repr(key): item for key, item in list(items) if type(key) in (str, int)}
        return [(f"{name}[{key}]", plain[key], code_names) for key in sorted(plain)]
    return [] if is_array(value) else [(*each, code_names) for each in _attributes(name, value, code_names, package)]


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _is_own(module: object, package: str) -> bool:
    """Whether a module is part of the program. `package` is that of `apply`, which may have been installed."""
    if module == "__main__":
        return True
    file = getattr(sys.modules.get(str(module)), "__dict__", {}).get("__file__") or ""
    return _package(module) not in _LIBRARIES and (_package(module) == package or "-packages/" not in file)


def _names_in(code: types.CodeType) -> tuple[str, ...]:
    nested = (name for each in code.co_consts if isinstance(each, types.CodeType) for name in _names_in(each))
    return tuple(sorted({*code.co_names, *nested}))


def _variables_of(function: types.FunctionType, global_names: tuple[str, ...]) -> Iterator[_Named]:
    yield from ((name, function.__globals__[name]) for name in global_names if name in function.__globals__)
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        # A cell may be empty.
        with contextlib.suppress(ValueError):
            yield name, cell.cell_contents
    yield f"{function.__name__} defaults", (function.__defaults__, function.__kwdefaults__)


def _attributes(owner: str, value: Any, names: tuple[str, ...], package: str) -> Iterator[_Named]:
    """Runs none of the program's code, such as a property."""
    kind = type(value)
    if issubclass(kind, types.ModuleType):
        holders = [vars(value)] if _is_own(vars(value).get("__name__"), package) else []
    else:
        bases = value.__mro__ if issubclass(kind, type) else kind.__mro__
        holders = [vars(base) for base in bases if _is_own(base.__module__, package)]
        if not issubclass(kind, type) and (holders or kind is types.SimpleNamespace) and kind.__dictoffset__:
            holders.insert(0, object.__getattribute__(value, "__dict__"))
    for name in (*names, "__call__"):
        for item in [holder[name] for holder in holders if name in holder][:1]:
            if type(item) is types.FunctionType and not issubclass(kind, type | types.ModuleType):
                yield owner, types.MethodType(item, value)
            else:
                yield f"{owner}.{name}", item


def _is_small(container: Any) -> bool:
    found = [container]
    for each in found:
        if issubclass(type(each), dict | list | tuple):
            if len(found) + len(each) > _LARGEST:
                return False
            found += dict.values(each) if isinstance(each, dict) else each
    return True
