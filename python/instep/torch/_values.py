"""Turns what a hand-written optimizer keeps into values that the state can hold, and back.

Random generators, deques, sets, members of enumerations, and dicts whose keys are parameters become dicts with the key
`_KIND`. Numbers, strings and tensors stay as they are, so that a load refills the tensors in place.
"""

import enum
import random
from collections import defaultdict, deque
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch

from .._classes import emptied, find_member

_KIND = "instep kind"
_LARGEST_INDEX = 1 << 32
"""A larger number in a set is taken for an object's `id`, which differs between processes."""


class Unsavable(Exception):
    """The value holds an object of another class, such as a function."""


class Values:
    """One pass over an optimizer's values, in either direction. A generator that is met twice stays one object."""

    def __init__(self, parameters: Sequence[torch.nn.Parameter]) -> None:
        self._parameters = parameters
        self._indices = {id(parameter): index for index, parameter in enumerate(parameters)}
        self._numbers: dict[int, int] = {}
        self._generators: dict[int, Any] = {}

    def encode(self, value: Any) -> Any:
        """Returns the value itself if the state can hold it as it is."""
        if isinstance(value, enum.Enum) and value.name in type(value).__members__:
            return {_KIND: "member", "class": type(value).__qualname__, "name": value.name}
        if is_own_generator(value):
            number = self._numbers.setdefault(id(value), len(self._numbers))
            return {_KIND: "generator", "number": number, **save_generator(value)}
        if isinstance(value, deque):
            return {_KIND: "deque", "limit": value.maxlen, "items": [self.encode(item) for item in value]}
        if isinstance(value, set):
            keys = [self._encode_key(key) for key in value]
            if any(isinstance(key, int) and key >= _LARGEST_INDEX for key in keys):
                raise Unsavable
            return {_KIND: "set", "items": sorted(keys, key=repr)}
        if isinstance(value, dict):
            return self._encode_dict(value)
        if isinstance(value, list | tuple):
            encoded = [self.encode(item) for item in value]
            if all(new is old for new, old in zip(encoded, value, strict=True)):
                return value
            return {_KIND: "list" if isinstance(value, list) else "tuple", "items": encoded}
        is_array = isinstance(value, torch.Tensor | np.ndarray | np.generic)
        if (is_array and not isinstance(value, torch.nn.Parameter)) or isinstance(value, int | float | str | None):
            return value
        return self.encode_other(value)

    def encode_other(self, value: Any) -> Any:
        """A subclass may know more kinds of values."""
        raise Unsavable

    def _encode_dict(self, value: dict[Any, Any]) -> dict[Any, Any]:
        # Merely reading a `defaultdict` adds an empty entry.
        is_filled_by_reading = isinstance(value, defaultdict)
        keys = [
            key for key, item in value.items() if not (is_filled_by_reading and isinstance(item, dict) and not item)
        ]
        pairs = [(self._encode_key(key), key) for key in keys]
        items = {name: self.encode(value[key]) for name, key in sorted(pairs, key=lambda pair: repr(pair[0]))}
        if type(value) is not dict:
            # The library saves the class of the empty one, or refuses it if no other worker could make it.
            return {_KIND: "dict", "items": items, "empty": emptied(value)}
        is_same = all(name is key and items[name] is value[key] for name, key in pairs)
        return value if is_same else {_KIND: "dict", "items": items}

    def decode(self, saved: Any, old: Any) -> Any:
        """Undoes `encode`. It refills `old`, and what `old` holds, wherever the kind is the same."""
        if not (isinstance(saved, dict) and _KIND in saved):
            return saved
        kind = saved[_KIND]
        if kind == "member":
            return find_member(saved["class"], saved["name"], old)
        if kind == "generator":
            if saved["number"] not in self._generators:
                is_taken = any(old is each for each in self._generators.values())
                self._generators[saved["number"]] = load_generator(saved, None if is_taken else old)
            return self._generators[saved["number"]]
        if kind == "set":
            return _refilled(old if isinstance(old, set) else set(), map(self._decode_key, saved["items"]))
        if kind == "dict":
            return self._decode_dict(saved["items"], saved.get("empty", {}), old)
        olds = dict(enumerate(old)) if isinstance(old, list | tuple | deque) else {}
        values = [self.decode(item, olds.get(index)) for index, item in enumerate(saved["items"])]
        if kind == "tuple":
            return old._make(values) if len(getattr(old, "_fields", ())) == len(values) else tuple(values)
        if kind == "list":
            return values
        fits = isinstance(old, deque) and old.maxlen == saved["limit"]
        return _refilled(old if fits else deque(maxlen=saved["limit"]), values)

    def _decode_dict(self, saved: dict[Any, Any], empty: dict[Any, Any], old: Any) -> Any:
        """The order of the keys is not saved. Those of `old` keep theirs, and new parameters follow in their own."""
        olds = old if isinstance(old, dict) else {}
        names = {self._decode_key(name): name for name in saved}
        late = sorted(names, key=lambda key: self._indices.get(key if isinstance(key, int) else id(key), -1))
        keys = dict.fromkeys([*(key for key in olds if key in names), *late])
        items = {key: self.decode(saved[names[key]], olds.get(key)) for key in keys}
        return _refilled(old if type(old) is type(empty) else emptied(empty), items)

    def _encode_key(self, key: object) -> object:
        """A key that is the same in every process."""
        if isinstance(key, int) and key in self._indices:
            return f"id of parameter {self._indices[key]}"
        if id(key) in self._indices:
            return f"parameter {self._indices[id(key)]}"
        if isinstance(key, torch.dtype):
            return f"type {key}"
        if isinstance(key, tuple):
            names = tuple(map(self._encode_key, key))
            if any(isinstance(name, int) and name >= _LARGEST_INDEX for name in names):
                raise Unsavable
            return names
        if isinstance(key, str | int | float | None):
            return key
        raise Unsavable

    def _decode_key(self, name: object) -> object:
        if isinstance(name, tuple):
            return tuple(map(self._decode_key, name))
        if isinstance(name, str) and name.startswith("type torch."):
            return getattr(torch, name.removeprefix("type torch."))
        kind, _, index = name.rpartition(" ") if isinstance(name, str) else ("", "", "")
        if kind in ("parameter", "id of parameter") and index.isdigit() and int(index) < len(self._parameters):
            parameter = self._parameters[int(index)]
            return parameter if kind == "parameter" else id(parameter)
        return name


def instance_dict(value: object) -> Any:
    """Its `__dict__`, or an empty one. The `__getattr__` of a configuration may raise any error."""
    try:
        return object.__getattribute__(value, "__dict__")
    except AttributeError:
        return {}


def _refilled(container: Any, items: Any) -> Any:
    container.clear()
    if isinstance(container, deque | list):
        container.extend(items)
    elif isinstance(container, dict):
        # The `update` of a subclass may do something else.
        for key, item in items.items():
            container[key] = item
    else:
        container.update(items)
    return container


def is_own_generator(value: object) -> bool:
    """The default generators are the loop's. PyTorch's is seeded from the job while the optimizer runs."""
    if not isinstance(value, torch.Generator | np.random.Generator | np.random.RandomState | random.Random):
        return False
    defaults = torch.default_generator, *torch.cuda.default_generators, vars(np.random.mtrand)["_rand"]
    return not isinstance(value, random.SystemRandom) and not any(value is each for each in defaults)


def save_generator(generator: Any) -> dict[str, Any]:
    if isinstance(generator, torch.Generator):
        return {"library": "torch", "device": generator.device.type, "state": generator.get_state()}
    if isinstance(generator, np.random.Generator):
        return {"library": "numpy", "state": generator.bit_generator.state}
    if isinstance(generator, np.random.RandomState):
        return {"library": "legacy numpy", "state": generator.get_state(legacy=False)}
    return {"library": "python", "state": generator.getstate()}


def load_generator(saved: dict[str, Any], old: Any) -> Any:
    """Returns `old` in the saved state, or a new generator if `old` is of another kind."""
    library, state = saved["library"], saved["state"]
    fits = is_own_generator(old) and save_generator(old)["library"] == library
    if library == "torch":
        return (old if fits else torch.Generator(saved["device"])).set_state(state)
    if library == "python":
        generator = old if fits else random.Random()
        generator.setstate(state)
    elif library == "numpy":
        generator = old if fits else np.random.Generator(getattr(np.random, state["bit_generator"])())
        generator.bit_generator.state = state
    else:
        generator = old if fits else np.random.RandomState(getattr(np.random, state["bit_generator"])())
        generator.set_state(state)
    return generator
