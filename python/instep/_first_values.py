"""Notices a first value of an entry that a load has left alone as a constant, and that turns out to be none.

If `apply` changes such an object in place and stores a copy of it, the program has gone on from the first value, and
not from the job's. A few elements are compared in each step. All are read at the load, and when those few call for it.
"""

import contextlib
import math
import sys
import weakref
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._errors import changed_state
from ._origins import Path, _arrays, _children, _find_all, _is_array
from ._samples import summary
from ._tensors import Array, Layout, from_torch, is_torch, overlapping, to_torch

_SAMPLED_ELEMENTS = 32


@dataclass(frozen=True, slots=True)
class _AtLoad:
    positions: Array
    sample: object
    contents: object


class _TensorReference:
    """A weak reference that outlasts the tensor if its memory does, as with those of a module's `state_dict`."""

    def __init__(self, tensor: Any) -> None:
        self.tensor = weakref.ref(tensor)
        self._storage = weakref.ref(tensor.untyped_storage())
        self._size = tensor.untyped_storage().nbytes()
        self._dtype = tensor.dtype
        self._view = tensor.storage_offset(), tensor.shape, tensor.stride()

    def __call__(self) -> Any:
        tensor, storage = self.tensor(), self._storage()
        if tensor is not None or storage is None or storage.nbytes() != self._size:
            return tensor
        return sys.modules["torch"].empty(0, dtype=self._dtype, device=storage.device).set_(storage, *self._view)


class FirstValues:
    def __init__(self, current: Callable[[], Any]) -> None:
        self._current = current
        self._references: dict[Path, Callable[[], Any]] = {}
        """Each returns the object, or `None` once it has been freed."""
        self._watched: dict[Path, _AtLoad] = {}

    def before_load(self, old: Any, replaced: set[Path], named: Mapping[Path, Any]) -> None:
        """`named` has the first values that `apply`'s code names, which may have left the state already."""
        self._watched = {}
        alive = {path: value for path, reference in self._references.items() if (value := reference()) is not None}
        # A container has no weak references, and must not keep arrays from being freed.
        found = {path: it for path, it in _entries(old, replaced).items() if _is_array(it) or not any(_arrays(it, ()))}
        values = found | alive | dict(named)
        self._references = {path: _reference(value) for path, value in values.items() if path in replaced}

    def after_load(self) -> None:
        """One that has the job's values, as a buffer does whose views were refilled, needs no watching."""
        if not self._references:
            return
        entries = _entries(self._current(), set(self._references))
        for path, reference in self._references.items():
            value, entry = reference(), entries.get(path)
            if value is None or value is entry:
                continue
            positions = _positions(value, entry)
            if not _is_copy(entry, value, positions):
                self._watched[path] = _AtLoad(positions, _sample(value, positions), _contents(value))
        self._references = {path: it for path, it in self._references.items() if it() is not entries.get(path)}

    @contextlib.contextmanager
    def watching(self, is_replayed: bool) -> Iterator[None]:
        """Raises `UsageError` after an `apply` that has changed a watched object and stored a copy in its entry."""
        # What the loop has changed is a buffer of the loop's.
        values = {path: value for path in self._watched if (value := self._references[path]()) is not None}
        self._watched = {path: self._watched[path] for path, it in values.items() if self._seems_unchanged(path, it)}
        yield
        if not self._watched:
            return
        state = self._current()
        entries = _entries(state, set(self._watched))
        for path in sorted(self._watched):
            value, entry, at_load = values[path], entries.get(path), self._watched[path]
            if self._seems_unchanged(path, value):
                may_be_copied = _sample(entry, at_load.positions) == at_load.sample
                if not may_be_copied or _contents(value) == at_load.contents:
                    continue
            del self._watched[path]
            # A sound `apply` may load the state into a module, and so may the loop, which does not run in a replay.
            # The hashes decide there.
            reference = self._references[path]
            if is_replayed and isinstance(reference, _TensorReference) and reference.tensor() is None:
                continue
            if _is_copy(entry, value, at_load.positions) and not _is_stored(value, state):
                raise changed_state(
                    f'`apply` has changed the first value of "{"/".join(path)}" in place and stored a copy of it, but '
                    "a load does not refill the first value of an entry that `apply` replaces\n"
                    "hint: look that entry up in the state. If the object is only a work buffer, "
                    "give the entry a first value of its own"
                )

    def _seems_unchanged(self, path: Path, value: Any) -> bool:
        at_load = self._watched[path]
        return _sample(value, at_load.positions) == at_load.sample


def _entries(state: Any, paths: set[Path]) -> dict[Path, Any]:
    return _find_all(state, paths, lambda value: _is_array(value) or isinstance(value, dict | list))


def _reference(value: Any) -> Callable[[], Any]:
    if is_torch(value):
        return _TensorReference(value)
    return weakref.ref(value) if _is_array(value) else lambda: value


def _positions(value: Any, entry: Any) -> Array:
    """Those to sample. If they don't tell the two apart, as after a sparse update, one is added that does."""
    size = math.prod(value.shape) if _is_array(value) else 0
    positions = np.arange(0, size, size // _SAMPLED_ELEMENTS | 1)
    if size and _sample(value, positions) == _sample(entry, positions):
        ours, theirs = (from_torch(each, "") if is_torch(each) else np.asarray(each) for each in (value, entry))
        return np.append(positions, np.argmax(ours != theirs))
    return positions


def _sample(value: Any, positions: Array) -> object:
    """Equal values have equal samples. That of a container is its length."""
    if not _is_array(value):
        return len(value) if isinstance(value, dict | list) else None
    if len(positions) and positions.max() >= math.prod(value.shape):
        return tuple(value.shape)
    if not is_torch(value):
        part = np.asarray(value).flat[positions]
    elif value.is_cpu:
        part = from_torch(value, "").flat[positions]
    else:
        part = from_torch(value.detach().take(to_torch(positions, value.device)), "")
    # The padding in a copy of a structured array may hold anything.
    return tuple(value.shape), part.dtype, repr(part.tolist()) if part.dtype.names else part.tobytes()


def _contents(value: Any) -> object:
    """The arrays in a container count by their identity, since each is an entry of its own."""
    return summary(value) if _is_array(value) else _outline(value)


def _outline(value: Any) -> object:
    if isinstance(value, dict | list | tuple):
        return {key: _outline(child) for key, child in _children(value)}
    return id(value) if _is_array(value) else repr(value)


def _is_copy(entry: Any, value: Any, positions: Array) -> bool:
    return _sample(entry, positions) == _sample(value, positions) and summary(entry) == summary(value)


def _is_stored(value: Any, state: Any) -> bool:
    """Whether the state has the object itself, or its memory, as when `apply` fills two buffers in turn."""
    if not _is_array(value):
        return value is state or any(_is_stored(value, child) for _, child in _children(state))
    layout = Layout.of(value)
    return any(overlapping({0: layout, 1: Layout.of(array)}) for _, array in _arrays(state, ()))
