"""Reads and writes the program's objects without running their code."""

import contextlib
import functools
import random
import sys
import sysconfig
import types
import weakref
from collections.abc import Iterable
from typing import Any

import numpy as np

_slots_by_class: weakref.WeakKeyDictionary[type, list[str]] = weakref.WeakKeyDictionary()


@functools.cache
def is_library(module: str) -> bool:
    """Whether a module is installed or built in, and so no part of the program."""
    if module.partition(".")[0] in (*sys.stdlib_module_names, "instep", "torch"):
        return True
    file = getattr(sys.modules.get(module), "__dict__", {}).get("__file__") or ""
    is_installed = file.startswith(sysconfig.get_path("purelib")) or "site-packages" in file or "dist-packages" in file
    return module != "__main__" and is_installed


def attributes_of(holder: object) -> dict[str, Any]:
    """A copy of those in its `__dict__` and in its `__slots__`."""
    found = dict(dict_of(holder) or ())
    for name in slots_of(type(holder)):
        with contextlib.suppress(AttributeError):
            found[name] = object.__getattribute__(holder, name)
    return found


def set_attributes(holder: object, values: dict[str, Any], removed: Iterable[str] = ()) -> None:
    for name in removed:
        object.__delattr__(holder, name)
    for name, value in values.items():
        if name in slots_of(type(holder)):
            object.__setattr__(holder, name, value)
        else:
            vars(holder)[name] = value


def dict_of(holder: object) -> dict[str, Any] | None:
    """Its `__dict__` itself, if it has one."""
    try:
        found = object.__getattribute__(holder, "__dict__") if type(holder).__dictoffset__ else None
    except AttributeError:
        return None
    return found if isinstance(found, dict) else None


def slots_of(kind: type) -> list[str]:
    if (names := _slots_by_class.get(kind)) is None:
        members = (item for base in kind.__mro__ if "__slots__" in vars(base) for item in vars(base).items())
        names = _slots_by_class[kind] = [name for name, it in members if isinstance(it, types.MemberDescriptorType)]
    return names


def refill(container: Any, items: Any) -> None:
    """For a dict, the items are pairs."""
    container.clear()
    if isinstance(container, dict):
        for key, item in items:
            container[key] = item
    else:
        (container.update if isinstance(container, set) else container.extend)(items)


def generator_state(value: Any) -> tuple[str, Any] | None:
    """The kind and the state of a random generator, or `None` for anything else."""
    kind = type(value)
    if issubclass(kind, np.random.Generator):
        return "numpy", value.bit_generator.state
    if issubclass(kind, np.random.RandomState):
        return "legacy numpy", value.get_state(legacy=False)
    if issubclass(kind, random.Random) and not issubclass(kind, random.SystemRandom):
        return "python", value.getstate()
    if (torch := sys.modules.get("torch")) and issubclass(kind, torch.Generator):
        return value.device.type, value.get_state()
    return None


def load_generator(kind: str, state: Any, generator: Any = None) -> Any:
    """Undoes `generator_state`. Without a generator to load into, it makes one."""
    if kind == "python":
        generator = generator or random.Random()
        generator.setstate(state)
    elif kind == "numpy":
        generator = generator or np.random.Generator(getattr(np.random, state["bit_generator"])())
        generator.bit_generator.state = state
    elif kind == "legacy numpy":
        generator = generator or np.random.RandomState(getattr(np.random, state["bit_generator"])())
        generator.set_state(state)
    else:
        generator = generator or sys.modules["torch"].Generator(kind)
        generator.set_state(state)
    return generator
