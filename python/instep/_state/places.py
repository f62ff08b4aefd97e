"""The places of a state: which container or array is at each path, and which memory the arrays cover."""

import bisect
import contextlib
import functools
import sys
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np

from .. import _native
from .._arrays.tensors import Layout, is_torch
from .._arrays.view import local_part

Path = tuple[str, ...]
"""The keys and indices that lead to an entry."""
Places = dict[Path, Any]

_NESTED = dict, list, tuple


def places(state: Any, text: Callable[[Any], str] | None = None) -> Places:
    """Every dict, list and array. A state that contains itself is refused when it is next flattened."""
    arrays, text = array_types(), text or _key_text
    found: Places = {(): state} if isinstance(state, arrays) else {}
    pending: list[tuple[Path, Any, tuple[int, ...]]] = [((), state, ())] if isinstance(state, _NESTED) else []
    for path, container, parents in pending:
        if not isinstance(container, tuple):
            found[path] = container
        if id(container) in parents:
            continue
        parents += (id(container),)
        for key, item in dict.items(container) if isinstance(container, dict) else enumerate(container):
            if isinstance(item, arrays):
                found[(*path, key if type(key) is str else text(key))] = item
            elif isinstance(item, _NESTED):
                pending.append(((*path, text(key)), item, parents))
    return found


def _key_text(key: Any) -> str:
    """A key's part of a path. It is the same after a load, which gives every key a built-in type."""
    return str(as_loaded(key))


def as_loaded(key: Any) -> Any:
    if isinstance(key, str):
        return str.__str__(key)
    if isinstance(key, tuple):
        return tuple(map(as_loaded, key))
    return int(key) if isinstance(key, np.integer) else key


def array_types() -> tuple[type, ...]:
    torch = sys.modules.get("torch")
    return (np.ndarray,) if torch is None else (np.ndarray, torch.Tensor)


def is_array(value: Any) -> bool:
    # `isinstance` would ask a proxy for its class, and so run the program's code.
    return issubclass(type(value), array_types())


def is_same_memory(old: Any, new: Any) -> bool:
    """This runs for every array in every step, so it avoids `Layout` where it can."""
    if is_torch(old) and is_torch(new):
        old, new = local_part(old), local_part(new)
        is_alike = old.layout == new.layout and old.shape == new.shape
        return bool(is_alike and old.data_ptr() == new.data_ptr() and old.stride() == new.stride())
    return old is new or Layout.of(old) == Layout.of(new)


def is_same_entry(old: Any, new: Any) -> bool:
    """A `state_dict` may return a new view of the same array in each call."""
    return old is new or (is_array(old) and is_array(new) and is_same_memory(old, new))


class Extent(NamedTuple):
    """A range of addresses. The device is empty for host memory."""

    device: str
    start: int
    end: int


def extent_of(value: Any) -> Extent | None:
    """Returns `None` unless the value is an array that has elements in memory."""
    if issubclass(type(value), np.ndarray):
        return Extent("", *_native.addresses_of(value)) if value.size else None
    if is_array(value):
        value = local_part(value)
        # A sparse tensor has no address, and that of an empty one is zero.
        with contextlib.suppress(RuntimeError, ValueError):
            if start := value.data_ptr():
                end = start + value.nbytes if value.is_contiguous() else Layout.of(value).end
                return Extent("" if value.is_cpu else str(value.device), start, end)
    return None


class Footprint:
    """Some objects, and the memory of those that are arrays."""

    def __init__(self, objects: Iterable[Any]) -> None:
        self.objects = {id(each): each for each in objects}

    @functools.cached_property
    def _extents(self) -> list[Extent]:
        merged: list[Extent] = []
        for extent in sorted(filter(None, map(extent_of, self.objects.values()))):
            if merged and merged[-1].device == extent.device and extent.start <= merged[-1].end:
                merged[-1] = Extent(extent.device, merged[-1].start, max(extent.end, merged[-1].end))
            else:
                merged.append(extent)
        return merged

    def covers(self, value: Any) -> bool:
        """Whether it is one of the objects, or an array that lies wholly in their memory."""
        return id(value) in self.objects or ((extent := extent_of(value)) is not None and not self.gaps(extent))

    def touches(self, value: Any) -> bool:
        """Whether it is one of the objects, or an array that has some of their memory."""
        return id(value) in self.objects or ((extent := extent_of(value)) is not None and self.gaps(extent) != [extent])

    def gaps(self, extent: Extent) -> list[Extent]:
        """The parts of a range in which none of the arrays lies."""
        device, start, end = extent
        gaps = []
        first = max(bisect.bisect(self._extents, extent) - 1, 0)
        for other in self._extents[first : bisect.bisect(self._extents, (device, end, 0))]:
            if other.device == device:
                if start < other.start:
                    gaps.append(Extent(device, start, other.start))
                start = max(start, other.end)
        return [*gaps, Extent(device, start, end)] if start < end else gaps
