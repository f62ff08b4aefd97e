"""Names for the program's classes and functions, by which another process finds them without importing anything."""

import sys
from collections.abc import Container
from typing import Any

from .._errors import StateMismatch

Name = list[Any]
"""A module, and then the attributes or the keys that lead from it to the value."""
_SAVED_AS = {"instep.torch._program.wrappers": "instep.torch._wrappers"}
"""Our own modules that a state may name, as the releases called them. The name is hashed, so it can't change."""
_LOADED_FROM = {saved: module for module, saved in _SAVED_AS.items()}


def name_of(value: Any, modules: Container[str]) -> Name | None:
    """The name of a class or a function that was made when one of `modules` was imported, or else `None`."""
    module, qualified = getattr(value, "__module__", None), getattr(value, "__qualname__", None)
    if not isinstance(module, str) or module not in modules or qualified is None or "<locals>" in qualified:
        return None
    saved = _SAVED_AS.get(module, module)
    for name in [saved, *qualified.split(".")], [saved, value.__name__]:
        if _follow(name) is value:
            return name
    # A lambda has no name of its own. It may be in a variable, or in a table.
    for variable, held in vars(sys.modules[module]).copy().items():
        if held is value:
            return [saved, variable]
        for key, item in held.items() if type(held) is dict else ():
            if item is value and type(key) in (str, int):
                return [saved, variable, key]
    return None


def find_named(name: Name) -> Any:
    """Undoes `name_of`."""
    found = _follow(name)
    if found is None:
        raise StateMismatch(f"the job's state refers to {'.'.join(map(str, name))}, which this worker doesn't have")
    return found


def _follow(name: Name) -> Any:
    value: Any = sys.modules.get(_LOADED_FROM.get(name[0], name[0]))
    for key in name[1:]:
        value = value.get(key) if type(value) is dict else getattr(value, key, None)
    return value
