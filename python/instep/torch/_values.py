"""Turns what a hand-written optimizer keeps into values that the state can hold, and back.

Random generators, deques, sets, and dicts whose keys are parameters become dicts with the key `_KIND`. Numbers, strings
and tensors stay as they are, so that a load refills the tensors in place.
"""

import random
from collections import deque
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch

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
            pairs = [(self._encode_key(key), key) for key in value]
            items = {name: self.encode(value[key]) for name, key in sorted(pairs, key=lambda pair: repr(pair[0]))}
            is_same = all(name is key and items[name] is value[key] for name, key in pairs)
            return value if is_same else {_KIND: "dict", "items": items}
        if isinstance(value, list | tuple):
            encoded = [self.encode(item) for item in value]
            if all(new is old for new, old in zip(encoded, value, strict=True)):
                return value
            return {_KIND: "list" if isinstance(value, list) else "tuple", "items": encoded}
        is_array = isinstance(value, torch.Tensor | np.ndarray | np.generic)
        if (is_array and not isinstance(value, torch.nn.Parameter)) or isinstance(value, int | float | str | None):
            return value
        raise Unsavable

    def decode(self, saved: Any, old: Any) -> Any:
        """Undoes `encode`. It refills `old`, and what `old` holds, wherever the kind is the same."""
        if not (isinstance(saved, dict) and _KIND in saved):
            return saved
        kind = saved[_KIND]
        if kind == "generator":
            if saved["number"] not in self._generators:
                is_taken = any(old is each for each in self._generators.values())
                self._generators[saved["number"]] = load_generator(saved, None if is_taken else old)
            return self._generators[saved["number"]]
        if kind == "set":
            return _refilled(old if isinstance(old, set) else set(), map(self._decode_key, saved["items"]))
        if kind == "dict":
            target = old if isinstance(old, dict) else {}
            keys = {name: self._decode_key(name) for name in saved["items"]}
            items = {key: self.decode(saved["items"][name], target.get(key)) for name, key in keys.items()}
            return _refilled(target, items)
        olds = dict(enumerate(old)) if isinstance(old, list | tuple | deque) else {}
        values = [self.decode(item, olds.get(index)) for index, item in enumerate(saved["items"])]
        if kind == "tuple":
            return old._make(values) if len(getattr(old, "_fields", ())) == len(values) else tuple(values)
        if kind == "list":
            return values
        fits = isinstance(old, deque) and old.maxlen == saved["limit"]
        return _refilled(old if fits else deque(maxlen=saved["limit"]), values)

    def _encode_key(self, key: object) -> object:
        """A key that is the same in every process."""
        if isinstance(key, int) and key in self._indices:
            return f"id of parameter {self._indices[key]}"
        if id(key) in self._indices:
            return f"parameter {self._indices[id(key)]}"
        if isinstance(key, str | int):
            return key
        raise Unsavable

    def _decode_key(self, name: object) -> object:
        kind, _, index = name.rpartition(" ") if isinstance(name, str) else ("", "", "")
        if kind in ("parameter", "id of parameter") and index.isdigit() and int(index) < len(self._parameters):
            parameter = self._parameters[int(index)]
            return parameter if kind == "parameter" else id(parameter)
        return name


def _refilled(container: Any, items: Any) -> Any:
    container.clear()
    if isinstance(container, deque):
        container.extend(items)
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
