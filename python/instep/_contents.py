"""Compares what is not made of Python objects: the elements of arrays, and the states of generators and iterators."""

import array
import math
import mmap
import operator
import pickle
import sys
from collections.abc import Iterable
from typing import Any

import numpy as np

from . import _native
from ._nodes import is_native
from ._objects import generator_state
from ._places import Footprint, extent_of, is_array
from ._tensors import is_torch

_BYTES_IN_EVERY_STEP, _BYTES_IN_A_SURVEY = 1 << 20, 1 << 28
"""So much is read in full. Further arrays are sampled, so a write to a few of their elements may be found late."""
_SAMPLED_ELEMENTS = 4096
_ALL_BYTES = sys.maxsize

Marks = dict[int, object]
"""By the identity of each object, a value that changes if its contents do."""


class Contents:
    """The objects outside the state that have such contents."""

    def __init__(self) -> None:
        self._arrays: dict[int, Any] = {}
        self._others: dict[int, Any] = {}
        self._gaps: dict[int, list[Any]] = {}
        """For a buffer of which the state has only parts, views of the rest."""
        self._samples: dict[int, tuple[int, object]] = {}
        """The last sample of a tensor, with the count of writes that PyTorch then had for it."""

    def add(self, value: Any) -> None:
        if not is_array(value):
            if _mark(value) is not None:
                self._others[id(value)] = value
        elif not _is_in_a_file(value):
            self._arrays[id(value)] = value

    def remove(self, key: int) -> None:
        for table in self._arrays, self._others, self._gaps, self._samples:
            table.pop(key, None)

    def leave_out(self, state: Footprint) -> None:
        """Stops comparing the parts of arrays that belong to the state."""
        for key, value in list(self._arrays.items()):
            extent = extent_of(value)
            if extent and state.touches(value) and (whole := _as_bytes(value)) is not None:
                self._gaps[key] = [
                    whole[gap.start - extent.start : gap.end - extent.start] for gap in state.gaps(extent)
                ]
                del self._arrays[key]

    def read(self, *, is_survey: bool) -> Marks:
        budget = _BYTES_IN_A_SURVEY if is_survey else _BYTES_IN_EVERY_STEP
        if is_survey:
            self._samples.clear()
            self._arrays = dict(sorted(self._arrays.items(), key=lambda item: _size(item[1])))
        marks: Marks = dict(zip(self._arrays, _native.checksums(list(self._arrays.values()), budget), strict=True))
        if None in marks.values():
            marks |= self._sample([key for key, mark in marks.items() if mark is None])
        marks |= {key: _native.checksums(views, budget) for key, views in self._gaps.items()}
        return marks | {key: _mark(value) for key, value in self._others.items()}

    def _sample(self, keys: list[int]) -> Marks:
        """An accelerator is asked only about the tensors that have been written."""
        writes = {key: _count_of_writes(self._arrays[key]) for key in keys}
        stale = [key for key in keys if writes[key] < 0 or self._samples.get(key, (None,))[0] != writes[key]]
        for key, sample in zip(stale, samples_of(self._arrays[key] for key in stale), strict=True):
            self._samples[key] = writes[key], sample or writes[key]
        return {key: self._samples[key][1] for key in keys}


def checksum_of(value: Any) -> object:
    """Of all of an array in host memory, or of a sample of one on an accelerator."""
    if not is_torch(value):
        value = np.ascontiguousarray(value)
    elif value.is_cpu and extent_of(value):
        value = value.detach().contiguous()
    return _native.checksums([value], _ALL_BYTES)[0] or samples_of([value])


def samples_of(arrays: Iterable[Any]) -> list[bytes]:
    """The bytes of each array's lattice. All those of one accelerator are fetched in a single copy."""
    samples: list[bytes] = []
    by_device: dict[Any, dict[int, Any]] = {}
    for index, value in enumerate(arrays):
        samples.append(b"")
        if extent_of(value) and is_torch(value):
            lattice = lattice_of(value)
            by_device.setdefault(value.device, {})[index] = _as_bytes(lattice.new_empty(lattice.shape).copy_(lattice))
        elif extent_of(value):
            samples[index] = lattice_of(value).tobytes()
    for parts in by_device.values():
        joined, start = sys.modules["torch"].cat(list(parts.values())).cpu().numpy().tobytes(), 0
        for index, part in parts.items():
            samples[index] = joined[start : (start := start + len(part))]
    return samples


def lattice_of(value: Any) -> Any:
    """A view of a small array, or of evenly spaced elements of a large one. PyTorch counts no write to it."""
    value = value.data if is_torch(value) else np.asarray(value)
    steps, counts = [1] * value.ndim, list(value.shape)
    while math.prod(counts) > _SAMPLED_ELEMENTS:
        axis = counts.index(max(counts))
        steps[axis], counts[axis] = 3 * steps[axis], -(-counts[axis] // 3)
    return value[(*(slice(None, None, step) for step in steps), ...)]


def _as_bytes(value: Any) -> Any:
    """A flat view of a contiguous array, or else `None`."""
    if not is_torch(value):
        return np.asarray(value).reshape(-1).view(np.uint8) if value.flags.c_contiguous else None
    if not value.is_contiguous():
        return None
    return value.data.as_strided([value.numel()], [1]).view(sys.modules["torch"].uint8)


def _size(value: Any) -> int:
    extent = extent_of(value)
    return extent.end - extent.start if extent else 0


def _count_of_writes(value: Any) -> int:
    """It is negative if nobody counts them."""
    return value._version if is_torch(value) and not value.is_inference() else -1


def _is_in_a_file(value: Any) -> bool:
    """Whether it is a read-only view of a mapped file. Reading that could wait for a disk in every step."""
    while isinstance(value, np.ndarray) and not value.flags.writeable:
        value = value.base
    return isinstance(value, mmap.mmap)


def _mark(value: Any) -> object:
    """Returns `None` for an object that is wholly made of others."""
    kind = type(value)
    # PyTorch's global generator is seeded for each step.
    if value is getattr(sys.modules.get("torch"), "default_generator", None):
        return None
    if generator := generator_state(value):
        name, state = generator
        return state if name == "python" else state.numpy().tobytes() if is_torch(state) else pickle.dumps(state)
    if issubclass(kind, np.random.BitGenerator | np.random.SeedSequence):
        return pickle.dumps(value.state)
    if issubclass(kind, bytearray | array.array):
        return _native.checksums([np.frombuffer(value, np.uint8)], _BYTES_IN_EVERY_STEP)
    if hasattr(kind, "__next__") and is_native(kind):
        frame = getattr(value, "gi_frame", None)
        return operator.length_hint(value), repr(value), frame and frame.f_lasti
    return None
