"""A copy of the state from before the `on_apply` of a skipped step. See journal/non-finite.md."""

import collections
import json
import math
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch

from ..._arrays.tensors import Array, from_torch, to_torch
from ..._arrays.view import local_part
from ..._process.group import gather
from ..._replica import Stateful
from ..._state.non_finite import count_non_finite
from .._attributes import Objects, Saved
from .._program.trees import leaves, with_copied_containers
from .buffers import Buffers
from .references import load_model


class Savepoint:
    def __init__(
        self, model: torch.nn.Module, buffers: Buffers, objects: Objects, parts: Mapping[str, Stateful]
    ) -> None:
        self._model = model
        self._buffers = buffers
        self._objects = objects
        self._parts = parts
        trees, self._saved = self._read()
        self._trees = with_copied_containers(trees)
        self._counts = _count(trees, self._saved)
        arrays = (it for _, it in leaves("", [trees, self._saved.arrays]) if isinstance(it, torch.Tensor | np.ndarray))
        self._values = [(it, _in_host_memory(it).copy()) for it in arrays]

    def _read(self) -> tuple[dict[str, Any], Saved]:
        self._objects.forget()
        parts = {name: part.state_dict() for name, part in self._parts.items()}
        return parts | {"model": self._buffers.model_state()}, self._objects.save()

    def spoilt_entries(self) -> list[str]:
        """Those that have gained a NaN or an infinity in any process of the group."""
        own = {name for name, _ in _count(*self._read()) - self._counts}
        return sorted(own.union(*gather("the entries that on_apply has spoilt", own)))

    def restore(self) -> None:
        for array, value in self._values:
            # One that nothing has changed may be read-only.
            if _in_host_memory(array).tobytes() != value.tobytes():
                _write(array, value)
        for name, part in self._parts.items():
            part.load_state_dict(self._trees[name])
        self._objects.undo(self._saved)
        load_model(self._model, self._trees["model"], self._objects.at_join)
        self._buffers.adopt()


def _in_host_memory(array: torch.Tensor | Array) -> Array:
    return from_torch(array, "an entry of the state") if isinstance(array, torch.Tensor) else array


def _write(array: torch.Tensor | Array, value: Array) -> None:
    if isinstance(array, torch.Tensor):
        local_part(array).data.copy_(to_torch(value))
    else:
        array[...] = value


def _count(trees: dict[str, Any], saved: Saved) -> collections.Counter[tuple[str, bool]]:
    """By an entry's name, and by whether the numbers are NaN or infinite."""
    counts: collections.Counter[tuple[str, bool]] = collections.Counter()
    for each in count_non_finite(trees | saved.arrays):
        counts.update({(each.name, True): each.nans, (each.name, False): each.infinite})
    for name, text in saved.texts.items():
        counts.update((path, math.isnan(it)) for path, it in _floats(name, json.loads(text)) if not math.isfinite(it))
    return counts


def _floats(path: str, encoded: object) -> Iterator[tuple[str, float]]:
    """Those in a text of `Encoder`, each with the path of the container or the object that holds it."""
    match encoded:
        case float():
            yield path, encoded
        case ["holder" | "flat", str(inner), first, *rest]:
            yield from _floats(inner, [[first], *rest])
        case list() | dict():
            for item in encoded.values() if isinstance(encoded, dict) else encoded:
                yield from _floats(path, item)
