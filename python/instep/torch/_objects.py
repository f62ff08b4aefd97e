"""Objects that a hand-written optimizer refers to: which of them may hold its state, and how a reference is saved."""

import abc
import argparse
import contextlib
import dataclasses
import functools
import logging
import pathlib
import sys
import sysconfig
import types
import typing
from collections import deque
from collections.abc import Container, Mapping, Sequence
from typing import Any

import numpy as np
import torch

from .._errors import StateMismatch
from .._names import find_named, name_of
from ._clocks import has_clock, unwrapped
from ._values import _KIND, _LARGEST_INDEX, Unsavable, Values, instance_dict
from ._variables import Variables

_KNOWN_KEY = "instep: the object "
_NAMESPACES = types.SimpleNamespace, argparse.Namespace
_PLAIN_BASES = object, abc.ABC, typing.Generic


class Program:
    """Tells the program's classes from those of libraries, whose objects are such things as progress bars and files."""

    def __init__(self, optimizer: torch.optim.Optimizer) -> None:
        self._packages = {_package(kind.__module__) for kind in type(optimizer).__mro__} - {"torch", "builtins"}
        self.modules = set(sys.modules)
        """Those that every worker has imported by the time it loads the state."""
        own = [module for name, module in sys.modules.copy().items() if self.has_module(name)]
        self.modules_with_clocks = [module for module in own if has_clock(module)]
        self.files = [file for module in own if isinstance(file := instance_dict(module).get("__file__"), str)]

    def has_module(self, module: str) -> bool:
        """The optimizer's own package counts as part of the program."""
        return _package(module) in self._packages or not _is_library(module)

    def has_class(self, kind: type) -> bool:
        return kind in _NAMESPACES or self.has_module(kind.__module__)

    def can_make(self, kind: type) -> bool:
        """Whether an object of the class is nothing but its attributes."""
        return self.has_class(kind) and all(base in _PLAIN_BASES or self.has_class(base) for base in kind.__mro__)


def _package(module: str) -> str:
    return module.partition(".")[0]


@functools.cache
def _is_library(module: str) -> bool:
    if _package(module) in (*sys.stdlib_module_names, "instep", "torch"):
        return True
    file = getattr(sys.modules.get(module), "__dict__", {}).get("__file__") or ""
    is_installed = file.startswith(sysconfig.get_path("purelib")) or "site-packages" in file or "dist-packages" in file
    return module != "__main__" and is_installed


def attributes_of(holder: object) -> dict[str, Any]:
    """Those in its `__dict__` and in its `__slots__`."""
    if isinstance(holder, Variables):
        return holder.read()
    found = dict(instance_dict(holder))
    # The loop may be the first to read one on a member, and a step on a worker that replays.
    for name in _cached_settings(type(holder)):  # type: ignore[arg-type]
        if isinstance(found.get(name), int | float | str):
            del found[name]
    for name in ["cell_contents"] if isinstance(holder, types.CellType) else _slots(type(holder)):  # type: ignore[arg-type]
        with contextlib.suppress(AttributeError, ValueError):
            found[name] = object.__getattribute__(holder, name)
    return found


@functools.cache
def _cached_settings(kind: type) -> list[str]:
    """The cached properties of a dataclass, which are taken to follow from its fields."""
    members = (item for base in kind.__mro__ if dataclasses.is_dataclass(kind) for item in vars(base).items())
    return [name for name, member in members if isinstance(member, functools.cached_property)]


@functools.cache
def _slots(kind: type) -> list[str]:
    members = (item for base in kind.__mro__ if "__slots__" in vars(base) for item in vars(base).items())
    return [name for name, member in members if isinstance(member, types.MemberDescriptorType)]


def set_attribute(holder: object, name: str, value: object) -> None:
    """Runs none of the class's own code, which may forbid it, as that of a frozen dataclass does."""
    if isinstance(holder, Variables):
        holder.set(name, value)
    elif isinstance(holder, types.CellType) or name in _slots(type(holder)):  # type: ignore[arg-type]
        object.__setattr__(holder, name, value)
    else:
        vars(holder)[name] = value


def is_logger(value: object) -> bool:
    """Nothing but its name tells an object that only reports on the training from one that steers it."""
    return any(kind.__name__.endswith(("Logger", "Writer")) for kind in type(value).__mro__)


class Objects(Values):
    """Also encodes references to the objects that existed at `join`, and the plain objects that steps have made."""

    def __init__(
        self,
        parameters: Sequence[torch.nn.Parameter],
        program: Program,
        paths: Mapping[int, str],
        known: Mapping[str, Any],
    ) -> None:
        super().__init__(parameters)
        self._program = program
        self._paths = paths
        self._known = known
        self._numbers_of_made: dict[int, int] = {}
        self._remade: list[Any] = []
        self.made: list[dict[str, Any]] = []
        """The objects that steps have made. Values refer to them by position, since several may share one."""

    def encode(self, value: Any) -> Any:
        value = unwrapped(value)
        if id(value) in self._paths:
            return {_KIND: "known", "path": self._paths[id(value)]}
        if isinstance(value, torch.Tensor) and (value.layout != torch.strided or value.is_meta or value.is_quantized):
            raise Unsavable
        if isinstance(value, np.ndarray) and (value.dtype.hasobject or isinstance(value, np.ma.MaskedArray)):
            raise Unsavable
        return super().encode(value)

    def encode_other(self, value: Any) -> Any:
        if type(value) is torch.nn.Parameter:
            return {_KIND: "parameter", "data": value.detach(), "requires_grad": value.requires_grad}
        if isinstance(value, torch.device):
            # Each worker may have another accelerator.
            devices = [parameter.device for parameter in self._parameters]
            if value.type != "cpu" and value not in devices:
                raise Unsavable
            return {_KIND: "device", "of": None if value.type == "cpu" else devices.index(value)}
        if isinstance(value, torch.dtype):
            return {_KIND: "named", "name": str(value).split(".")}
        if isinstance(value, types.MethodType) and getattr(value.__self__, value.__name__, None) == value:
            return {_KIND: "method", "of": self.encode(value.__self__), "name": value.__name__}
        if isinstance(value, type | types.FunctionType | types.BuiltinFunctionType):
            return {_KIND: "named", "name": _name(value, self._program.modules)}
        if call := _call_that_makes(value):
            return {_KIND: "call", "function": _name(call[0], self._program.modules), "with": self.encode(call[1:])}
        if not self._program.can_make(type(value)):
            raise Unsavable
        if id(value) not in self._numbers_of_made:
            self._numbers_of_made[id(value)] = len(self.made)
            saved: dict[str, Any] = {"class": _name(type(value), self._program.modules)}
            self.made.append(saved)
            saved["attributes"] = {name: self.encode(item) for name, item in sorted(attributes_of(value).items())}
        return {_KIND: "made", "number": self._numbers_of_made[id(value)]}

    def _encode_key(self, key: object) -> object:
        try:
            return super()._encode_key(key)
        except Unsavable:
            if id(key) not in self._paths:
                raise
            return _KNOWN_KEY + self._paths[id(key)]

    def _decode_key(self, name: object) -> object:
        if isinstance(name, str) and name.startswith(_KNOWN_KEY):
            return self.find(name.removeprefix(_KNOWN_KEY))
        return super()._decode_key(name)

    def remake(self, made: list[dict[str, Any]]) -> None:
        """Makes the objects of another pass's `made`, without running their `__init__`."""
        for saved in made:
            kind = find_named(saved["class"])
            base = types.SimpleNamespace if issubclass(kind, types.SimpleNamespace) else object
            self._remade.append(base.__new__(kind))
        for each, saved in zip(self._remade, made, strict=True):
            for name, item in saved["attributes"].items():
                set_attribute(each, name, self.decode(item, None))

    def decode(self, saved: Any, old: Any) -> Any:
        # A container that existed at `join` is not this attribute's to refill.
        old = None if id(old) in self._paths else old
        match saved.get(_KIND) if isinstance(saved, dict) else None:
            case "known":
                return self.find(saved["path"])
            case "parameter":
                is_refilled = type(old) is torch.nn.Parameter and old.is_set_to(saved["data"])
                parameter = old if is_refilled else torch.nn.Parameter(saved["data"], requires_grad=False)
                return parameter.requires_grad_(saved["requires_grad"])
            case "device":
                return torch.device("cpu") if saved["of"] is None else self._parameters[saved["of"]].device
            case "named":
                return find_named(saved["name"])
            case "method":
                return getattr(self.decode(saved["of"], None), saved["name"])
            case "call":
                arguments, keywords = self.decode(saved["with"], None)
                return find_named(saved["function"])(*arguments, **keywords)
            case "made":
                return self._remade[saved["number"]]
        return super().decode(saved, old)

    def shared_in(self, entry: Any) -> list[list[list[Any]]]:
        """Pairs of places in an entry that has been encoded. The second has the same container as the first."""
        pairs, first_places = [], dict[int, list[Any]]()
        found: list[tuple[list[Any], Any]] = [([], entry)]
        for keys, value in found:
            is_made = id(value) in self._numbers_of_made
            if id(value) in self._paths or not (is_made or isinstance(value, dict | list | tuple | deque | set)):
                continue
            # A load makes a tuple for each place, and only what it holds can change.
            if id(value) not in first_places or isinstance(value, tuple):
                first_places[id(value)] = keys
                items = self._items_of(value)
                found += [([*keys, key], items[key]) for key in sorted(items, key=repr)]
            elif not is_made:
                pairs.append([first_places[id(value)], keys])
        return pairs

    def share_again(self, entry: Any, pairs: list[list[list[Any]]]) -> None:
        """Takes the result of `shared_in`, after a load has made a container for each place."""
        for first, second in pairs:
            self._put(entry, second, functools.reduce(self._item, first, entry))

    def _items_of(self, holder: Any) -> dict[Any, Any]:
        """A container's items or an object's attributes, by keys that are the same in every process."""
        if isinstance(holder, dict):
            items = {self._encode_key(key): item for key, item in holder.items()}
            return {key: item for key, item in items.items() if not (type(key) is int and key >= _LARGEST_INDEX)}
        if isinstance(holder, list | tuple | deque):
            return dict(enumerate(holder))
        return {} if isinstance(holder, set) else attributes_of(holder)

    def _item(self, holder: Any, key: Any) -> Any:
        # An empty entry of a `defaultdict` is not saved, and this makes it again.
        return holder[self._decode_key(key)] if isinstance(holder, dict) else self._items_of(holder)[key]

    def _put(self, holder: Any, keys: list[Any], container: Any) -> Any:
        """Puts the container in that place. Returns the holder, which is made anew if it is a tuple."""
        key, *rest = keys
        item = self._put(self._item(holder, key), rest, container) if rest else container
        if isinstance(holder, tuple):
            return getattr(holder, "_make", type(holder))([*holder[:key], item, *holder[key + 1 :]])
        if isinstance(holder, dict | list | deque):
            holder[self._decode_key(key)] = item  # type: ignore[index]
        else:
            set_attribute(holder, key, item)
        return holder

    def find(self, path: str) -> Any:
        if path not in self._known:
            raise StateMismatch(f"the job's optimizer had an object as {path} at join(), and this worker's had none")
        return self._known[path]


def _call_that_makes(value: Any) -> tuple[Any, tuple[Any, ...], dict[str, Any]] | None:
    """The function, the arguments and the keywords, for some standard values that a step may work out and keep."""
    if type(value) in (slice, range):
        return type(value), (value.start, value.stop, value.step), {}
    if type(value) is frozenset:
        return frozenset, (set(value),), {}
    if type(value) is bytes:
        return bytes, (list(value),), {}
    if type(value) is pathlib.PosixPath:
        return pathlib.PosixPath, (str(value),), {}
    if type(value) is functools.partial:
        return functools.partial, (value.func, *value.args), value.keywords
    if type(value) is torch.finfo:
        return torch.finfo, (getattr(torch, value.dtype),), {}
    if type(value) is logging.Logger and logging.getLogger(value.name) is value:
        return logging.getLogger, (value.name,), {}
    return None


def _name(value: Any, modules: Container[str]) -> list[Any]:
    name = name_of(value, modules)
    if name is None:
        raise Unsavable
    return name
