"""Compares what is not made of Python objects: the elements of arrays, and the states of generators and iterators."""

import array
import ctypes
import math
import mmap
import operator
import pickle
import random
import sys
import types
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from .. import _native
from .._arrays.tensors import is_torch
from .._arrays.view import is_distributed, local_part
from .._state.places import Extent, Footprint, extent_of, is_array
from .nodes import is_native
from .objects import generator_state

_BYTES_IN_EVERY_STEP, _BYTES_IN_A_SURVEY = 1 << 20, 1 << 28
"""So much is read in full. Further arrays are sampled, so a write to a few of their elements may be found late."""
_ARRAYS_IN_EVERY_STEP = 32
"""Further tensors, and all on an accelerator, are read between surveys only if PyTorch has counted a write to them."""
_SAMPLED_ELEMENTS, _BYTES_OF_A_COUNTED_TENSOR = 4096, 1 << 14
_MT19937_BYTES = 624 * 4 + 4
_ALL_BYTES = sys.maxsize

Marks = dict[int, object]
"""By the identity of each object, a value that changes if its contents do."""


class Contents:
    """The objects outside the state that have such contents."""

    def __init__(self) -> None:
        self._arrays: dict[int, Any] = {}
        self._counted: dict[int, Any] = {}
        self._gaps: dict[int, list[Any]] = {}
        """For a buffer of which the state has only parts, views of the rest."""
        self._others: dict[int, Callable[[], object]] = {}
        self._writes: dict[int, int] = {}
        """PyTorch's count of writes to each counted tensor, when its mark was taken."""
        self._counted_marks: Marks = {}

    def add(self, value: Any) -> None:
        if not is_array(value):
            if marker := _marker_of(value):
                self._others[id(value)] = marker
        elif is_distributed(value):
            # Its local part is in reach too, but PyTorch counts the writes here.
            self._others[id(value)] = lambda: value._version
        elif _has_counter(value) and (len(self._arrays) >= _ARRAYS_IN_EVERY_STEP or not value.is_cpu):
            self._counted[id(value)] = value
        elif not _is_in_a_file(value):
            self._arrays[id(value)] = value

    def remove(self, key: int) -> None:
        for table in self._arrays, self._counted, self._gaps, self._others, self._writes, self._counted_marks:
            table.pop(key, None)

    def leave_out(self, state: Footprint) -> None:
        """Stops comparing the parts of arrays that belong to the state."""
        for key, value in (self._arrays | self._counted).items():
            extent = extent_of(value)
            if extent and state.touches(value) and (whole := _as_bytes(value)) is not None:
                self.remove(key)
                offsets = ((gap.start - extent.start, gap.end - extent.start) for gap in state.gaps(extent))
                self._gaps[key] = [whole[start:end] for start, end in offsets]

    def read(self, *, is_survey: bool) -> Marks:
        budget = _BYTES_IN_A_SURVEY if is_survey else _BYTES_IN_EVERY_STEP
        if is_survey:
            self._writes.clear()
            self._arrays = _smallest_first(self._arrays)
            marks = _marks_of(_smallest_first(self._arrays | self._counted), budget)
        else:
            marks = _marks_of(self._arrays, budget) | self._read_counted()
        marks |= {key: _native.checksums(views, budget) for key, views in self._gaps.items()}
        return marks | {key: marker() for key, marker in self._others.items()}

    def _read_counted(self) -> Marks:
        writes = {key: tensor._version for key, tensor in self._counted.items()}
        if writes != self._writes:
            written = {key: self._counted[key] for key, count in writes.items() if count != self._writes.get(key)}
            # Each has a budget of its own, so that its mark does not depend on which others were written.
            marks: Marks = {key: _native.checksums([it], _BYTES_OF_A_COUNTED_TENSOR)[0] for key, it in written.items()}
            self._counted_marks |= _with_samples(marks, written)
            self._writes = writes
        return self._counted_marks


def _marks_of(arrays: dict[int, Any], budget: int) -> Marks:
    return _with_samples(dict(zip(arrays, _native.checksums(list(arrays.values()), budget), strict=True)), arrays)


def _with_samples(checksums: Marks, arrays: dict[int, Any]) -> Marks:
    """An array that is strided, or on an accelerator, has no checksum."""
    keys = [key for key, checksum in checksums.items() if checksum is None]
    return checksums | dict(zip(keys, samples_of(arrays[key] for key in keys), strict=True)) if keys else checksums


def checksum_of(value: Any) -> object:
    """Of all of an array in host memory, or of a sample of one on an accelerator."""
    value = local_part(value)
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
    value = local_part(value).data if is_torch(value) else np.asarray(value)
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


def _smallest_first(arrays: dict[int, Any]) -> dict[int, Any]:
    extents = {key: extent_of(value) or Extent("", 0, 0) for key, value in arrays.items()}
    return {key: arrays[key] for key in sorted(arrays, key=lambda key: extents[key].end - extents[key].start)}


def _has_counter(value: Any) -> bool:
    return is_torch(value) and not value.is_inference()


def _is_in_a_file(value: Any) -> bool:
    """Whether it is a read-only view of a mapped file. Reading that could wait for a disk in every step."""
    while isinstance(value, np.ndarray) and not value.flags.writeable:
        value = value.base
    return isinstance(value, mmap.mmap)


def _marker_of(value: Any) -> Callable[[], object] | None:
    """What reads an object's mark, or `None` if it is wholly made of other objects."""
    kind = type(value)
    # PyTorch's global generator is seeded for each step.
    if value is getattr(sys.modules.get("torch"), "default_generator", None):
        return None
    if issubclass(kind, np.random.Generator | np.random.RandomState):
        return _marker_of(value._bit_generator)
    if kind is np.random.MT19937:
        # This is NumPy's global generator, whose `state` would be the slowest part of a step's checks.
        return lambda: ctypes.string_at(value.ctypes.state_address, _MT19937_BYTES)
    if issubclass(kind, np.random.BitGenerator | np.random.SeedSequence):
        return lambda: pickle.dumps(value.state)
    if issubclass(kind, random.Random):
        # The state is inside the object. `getstate` would make 625 integers of it.
        start, end = object.__basicsize__, random.Random.__mro__[1].__basicsize__
        return lambda: ctypes.string_at(id(value) + start, end - start)
    if generator_state(value):
        return lambda: value.get_state().numpy().tobytes()
    if issubclass(kind, bytearray | array.array):
        return lambda: _native.checksums([np.frombuffer(value, np.uint8)], _BYTES_IN_EVERY_STEP)
    if kind is types.GeneratorType:
        return lambda: value.gi_frame and value.gi_frame.f_lasti
    if hasattr(kind, "__next__") and is_native(kind):
        return lambda: (operator.length_hint(value), repr(value))
    return None
