"""How format 4 encodes what a hand-written optimizer keeps.

Numbers, strings, arrays and plain containers of those are themselves. Anything else is a dict with the key `KIND`.
"""

import enum
import functools
import logging
import pathlib
import sys
import types
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch

from ..._checks.objects import attributes_of, generator_state, load_generator, refill, set_attributes
from ..._errors import StateMismatch
from ..._state.classes import emptied, find_member
from ..._state.names import find_named, name_of

KIND = "instep kind"
LARGEST_INDEX = 1 << 32
"""A larger number in a key is taken for an object's `id`."""
_KNOWN_KEY = "instep: the object "
_CALLED = slice, range, frozenset, bytes, pathlib.PosixPath, functools.partial, torch.finfo, logging.getLogger


class Unsavable(Exception):
    """The value holds an object of another class, such as a function."""


class Values:
    """One pass over an optimizer's values, in either direction. A generator that is met twice stays one object."""

    def __init__(self, parameters: Sequence[torch.nn.Parameter]) -> None:
        self._parameters = parameters
        self._indices = {id(parameter): index for index, parameter in enumerate(parameters)}
        self._numbers: dict[int, int] = {}
        self._generators: dict[int, Any] = {}

    def can_encode(self, value: object) -> bool:
        try:
            self.encode(value)
        except Unsavable:
            return False
        return True

    def encode(self, value: Any) -> Any:
        """Returns the value itself if the state can hold it as it is."""
        if isinstance(value, enum.Enum) and value.name in type(value).__members__:
            return {KIND: "member", "class": type(value).__qualname__, "name": value.name}
        if is_own_generator(value):
            number = self._numbers.setdefault(id(value), len(self._numbers))
            return {KIND: "generator", "number": number, **saved_generator(value)}
        if isinstance(value, deque):
            return {KIND: "deque", "limit": value.maxlen, "items": list(map(self.encode, value))}
        if isinstance(value, set):
            return {KIND: "set", "items": sorted(self.encode_key(tuple(value)), key=repr)}
        if isinstance(value, dict):
            return self._encode_dict(value)
        if isinstance(value, list | tuple):
            encoded = list(map(self.encode, value))
            if all(new is old for new, old in zip(encoded, value, strict=True)):
                return value
            return {KIND: "list" if isinstance(value, list) else "tuple", "items": encoded}
        is_array = isinstance(value, torch.Tensor | np.ndarray | np.generic)
        if (is_array and not isinstance(value, torch.nn.Parameter)) or isinstance(value, int | float | str | None):
            return value
        return self._encode_other(value)

    def _encode_other(self, value: Any) -> Any:
        raise Unsavable

    def _encode_dict(self, value: dict[Any, Any]) -> dict[Any, Any]:
        is_default = isinstance(value, defaultdict)
        keys = [key for key, item in value.items() if not (is_default and isinstance(item, dict) and not item)]
        pairs = [(self.encode_key(key), key) for key in keys]
        items = {name: self.encode(value[key]) for name, key in sorted(pairs, key=lambda pair: repr(pair[0]))}
        if type(value) is not dict:
            return {KIND: "dict", "items": items, "empty": emptied(value)}
        is_same = all(name is key and items[name] is value[key] for name, key in pairs)
        return value if is_same else {KIND: "dict", "items": items}

    def decode(self, saved: Any, old: Any) -> Any:
        """Undoes `encode`. It refills `old`, and what `old` holds, wherever the kind is the same."""
        match saved.get(KIND) if isinstance(saved, dict) else None:
            case None:
                return saved
            case "member":
                return find_member(saved["class"], saved["name"], old)
            case "generator":
                if saved["number"] not in self._generators:
                    is_taken = any(old is each for each in self._generators.values())
                    self._generators[saved["number"]] = loaded_generator(saved, None if is_taken else old)
                return self._generators[saved["number"]]
            case "set":
                return refilled(old if isinstance(old, set) else set(), list(map(self.decode_key, saved["items"])))
            case "dict":
                return self._decode_dict(saved["items"], saved.get("empty", {}), old)
        olds = dict(enumerate(old)) if isinstance(old, list | tuple | deque) else {}
        values = [self.decode(item, olds.get(index)) for index, item in enumerate(saved["items"])]
        if saved[KIND] == "tuple":
            return old._make(values) if len(getattr(old, "_fields", ())) == len(values) else tuple(values)
        if saved[KIND] == "list":
            return values
        fits = isinstance(old, deque) and old.maxlen == saved["limit"]
        return refilled(old if fits else deque(maxlen=saved["limit"]), values)

    def _decode_dict(self, saved: dict[Any, Any], empty: dict[Any, Any], old: Any) -> Any:
        """The order of the keys is not saved. Those of `old` keep theirs, and new parameters follow in their own."""
        olds = old if isinstance(old, dict) else {}
        names = {self.decode_key(name): name for name in saved}
        late = sorted(names, key=lambda key: self._indices.get(key if isinstance(key, int) else id(key), -1))
        keys = dict.fromkeys([*(key for key in olds if key in names), *late])
        items = {key: self.decode(saved[names[key]], olds.get(key)) for key in keys}
        return refilled(old if type(old) is type(empty) else emptied(empty), items)

    def encode_key(self, key: object) -> Any:
        if isinstance(key, int) and key in self._indices:
            return f"id of parameter {self._indices[key]}"
        if id(key) in self._indices:
            return f"parameter {self._indices[id(key)]}"
        if isinstance(key, torch.dtype):
            return f"type {key}"
        if isinstance(key, tuple):
            names = tuple(map(self.encode_key, key))
            if not any(isinstance(name, int) and name >= LARGEST_INDEX for name in names):
                return names
        if isinstance(key, str | int | float | None):
            return key
        raise Unsavable

    def decode_key(self, name: object) -> object:
        if isinstance(name, tuple):
            return tuple(map(self.decode_key, name))
        if isinstance(name, str) and name.startswith("type torch."):
            return getattr(torch, name.removeprefix("type torch."))
        kind, _, index = name.rpartition(" ") if isinstance(name, str) else ("", "", "")
        if kind in ("parameter", "id of parameter") and index.isdigit() and int(index) < len(self._parameters):
            parameter = self._parameters[int(index)]
            return parameter if kind == "parameter" else id(parameter)
        return name


class Objects(Values):
    """Also encodes references to the objects that existed at `join`, and the plain objects that steps have made."""

    def __init__(self, parameters: Sequence[torch.nn.Parameter], known: Mapping[str, Any]) -> None:
        super().__init__(parameters)
        self._known = known
        self._paths = {id(value): path for path, value in known.items()}
        self._numbers_of_made: dict[int, int] = {}
        self._remade: list[Any] = []
        self.made: list[dict[str, Any]] = []
        """The objects that steps have made. Values refer to them by position."""

    def encode(self, value: Any) -> Any:
        if id(value) in self._paths:
            return {KIND: "known", "path": self._paths[id(value)]}
        return super().encode(value)

    def _encode_other(self, value: Any) -> Any:
        if type(value) is torch.nn.Parameter:
            return {KIND: "parameter", "data": value.detach(), "requires_grad": value.requires_grad}
        if isinstance(value, torch.device):
            devices = [parameter.device for parameter in self._parameters]
            return {KIND: "device", "of": None if value.type == "cpu" else devices.index(value)}
        if isinstance(value, torch.dtype):
            return {KIND: "named", "name": str(value).split(".")}
        if isinstance(value, types.MethodType):
            return {KIND: "method", "of": self.encode(value.__self__), "name": value.__name__}
        if isinstance(value, type | types.FunctionType | types.BuiltinFunctionType):
            return {KIND: "named", "name": _name(value)}
        if call := _call_that_makes(value):
            return {KIND: "call", "function": _name(call[0]), "with": self.encode(call[1:])}
        if id(value) not in self._numbers_of_made:
            self._numbers_of_made[id(value)] = len(self.made)
            saved: dict[str, Any] = {"class": _name(type(value))}
            self.made.append(saved)
            saved["attributes"] = {name: self.encode(item) for name, item in sorted(attributes_of(value).items())}
        return {KIND: "made", "number": self._numbers_of_made[id(value)]}

    def encode_key(self, key: object) -> Any:
        try:
            return super().encode_key(key)
        except Unsavable:
            if id(key) not in self._paths:
                raise
            return _KNOWN_KEY + self._paths[id(key)]

    def decode_key(self, name: object) -> object:
        if isinstance(name, str) and name.startswith(_KNOWN_KEY):
            return self.find(name.removeprefix(_KNOWN_KEY))
        return super().decode_key(name)

    def remake(self, made: list[dict[str, Any]]) -> None:
        """Makes the objects of another pass's `made`, without running their `__init__`."""
        for saved in made:
            kind = find_named(saved["class"])
            base = types.SimpleNamespace if issubclass(kind, types.SimpleNamespace) else object
            self._remade.append(base.__new__(kind))
        for each, saved in zip(self._remade, made, strict=True):
            set_attributes(each, {name: self.decode(item, None) for name, item in saved["attributes"].items()})

    def decode(self, saved: Any, old: Any) -> Any:
        # A container that existed at `join` is not this attribute's to refill.
        old = None if id(old) in self._paths else old
        match saved.get(KIND) if isinstance(saved, dict) else None:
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
                function: Any = _CALLED[_CALLED.index(find_named(saved["function"]))]
                return function(*arguments, **keywords)
            case "made":
                return self._remade[saved["number"]]
            case "objects":
                entry = self.decode(saved["entry"], old)
                for first, second in saved["shared"]:
                    self._put(entry, second, functools.reduce(self._item, first, entry))
                return entry
        return super().decode(saved, old)

    def encode_entry(self, entry: Any) -> dict[str, Any]:
        """For an entry of an optimizer's `state`. It lists the pairs of places that hold one container."""
        encoded = self.encode(entry)
        pairs, first_places = [], dict[int, list[Any]]()
        found: list[tuple[list[Any], Any]] = [([], entry)]
        for keys, value in found:
            is_made = id(value) in self._numbers_of_made
            if id(value) in self._paths or not (is_made or isinstance(value, dict | list | tuple | deque | set)):
                continue
            if id(value) not in first_places or isinstance(value, tuple):
                first_places[id(value)] = keys
                items = self._items_of(value)
                found += [([*keys, key], items[key]) for key in sorted(items, key=repr)]
            elif not is_made:
                pairs.append([first_places[id(value)], keys])
        return {KIND: "objects", "entry": encoded, "shared": pairs}

    def _items_of(self, holder: Any) -> dict[Any, Any]:
        if isinstance(holder, dict):
            items = {self.encode_key(key): item for key, item in holder.items()}
            return {key: item for key, item in items.items() if not (type(key) is int and key >= LARGEST_INDEX)}
        if isinstance(holder, list | tuple | deque):
            return dict(enumerate(holder))
        return {} if isinstance(holder, set) else attributes_of(holder)

    def _item(self, holder: Any, key: Any) -> Any:
        return holder[self.decode_key(key)] if isinstance(holder, dict) else self._items_of(holder)[key]

    def _put(self, holder: Any, keys: list[Any], container: Any) -> Any:
        """Puts the container in that place. Returns the holder, which is made anew if it is a tuple."""
        key, *rest = keys
        item = self._put(self._item(holder, key), rest, container) if rest else container
        if isinstance(holder, tuple):
            return getattr(holder, "_make", type(holder))([*holder[:key], item, *holder[key + 1 :]])
        if isinstance(holder, dict):
            holder[self.decode_key(key)] = item
        elif isinstance(holder, list | deque):
            holder[key] = item
        else:
            set_attributes(holder, {key: item})
        return holder

    def find(self, path: str) -> Any:
        if path not in self._known:
            raise StateMismatch(f"the job's optimizer had an object as {path} at join(), and this worker's had none")
        return self._known[path]


def refilled(container: Any, items: Any) -> Any:
    refill(container, list(items.items() if isinstance(items, dict) else items))
    return container


def is_own_generator(value: object) -> bool:
    defaults = torch.default_generator, *torch.cuda.default_generators, vars(np.random.mtrand)["_rand"]
    return not any(value is each for each in defaults) and generator_state(value) is not None


def saved_generator(generator: Any) -> dict[str, Any]:
    kind, state = generator_state(generator) or ("", None)
    library = {"library": "torch", "device": kind} if isinstance(generator, torch.Generator) else {"library": kind}
    return library | {"state": state}


def loaded_generator(saved: dict[str, Any], old: Any) -> Any:
    """Returns `old` in the saved state, or a new generator if `old` is of another kind."""
    fits = is_own_generator(old) and saved_generator(old)["library"] == saved["library"]
    return load_generator(saved.get("device", saved["library"]), saved["state"], old if fits else None)


def _call_that_makes(value: Any) -> tuple[Any, tuple[Any, ...], dict[str, Any]] | None:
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
    if type(value) is logging.Logger:
        return logging.getLogger, (value.name,), {}
    return None


def _name(value: Any) -> list[Any]:
    if (name := name_of(value, sys.modules)) is None:
        raise Unsavable
    return name
