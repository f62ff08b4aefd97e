"""Finds what the program keeps without telling `join`: tensors and arrays of given shapes, and schedulers."""

import gc
import itertools
import sys
import types
import weakref
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Container, MutableMapping
from typing import Any, ClassVar, NamedTuple

import numpy as np
import torch
from torch.optim.lr_scheduler import LRScheduler

from ... import _native
from ..._arrays.tensors import Array
from ..._checks.objects import is_library
from .heap import Heap

PLAIN_TENSORS = torch.Tensor, torch.nn.Parameter
_CONTAINERS = frozenset(map(id, [dict, OrderedDict, defaultdict, list, tuple]))
"""By address, since a class need not be hashable."""
_LONGEST_SEARCHED = 10_000
"""A longer container is taken for data, and is not searched for NumPy arrays."""
_MOST_SEARCHED = 200_000
_SEARCH_DEPTH = 4
_MOST_INSTANCES = 1000
"""The objects of a class that has more are taken for the records of a data set."""

Reference = Callable[[], Any]
"""Returns the object, or `None` if it is gone."""


class Found(NamedTuple):
    tensors: list[torch.Tensor]
    optimizers: list[torch.optim.Optimizer]
    schedulers: list[LRScheduler]
    holders: list[Any]
    """The program's own objects and closures, which may hold NumPy arrays. The garbage collector lists no arrays."""


class Search:
    def __init__(self, optimizer: torch.optim.Optimizer, shapes: Container[tuple[int, ...]]) -> None:
        self._heap = Heap(optimizer)
        self._shapes = shapes
        self._old: list[list[Reference]] = []
        """What the last full listing has found, in the order of the fields of `Found`."""

    def find(self) -> Found:
        objects, is_full = self._heap.list_objects()
        found = self._sort(objects)
        if is_full:
            self._old = [list(map(_reference, each)) for each in found]
            return found
        lists: list[Any] = list(found)
        for new, references in zip(lists, self._old, strict=True):
            old = {id(each): each for reference in references if (each := reference()) is not None}
            new[:] = (old | {id(each): each for each in new}).values()
        return found

    def numpy_arrays(self, found: Found) -> list[tuple[Array, Reference]]:
        """Those in the holders and in the program's modules."""
        modules = list(map(sys.modules.get, itertools.filterfalse(is_library, list(sys.modules))))
        level: list[tuple[Any, Any, tuple[int, ...]]] = [(each, each, ()) for each in (*modules, *found.holders)]
        arrays: dict[int, tuple[Array, Reference]] = {}
        for _ in range(_SEARCH_DEPTH):
            below, count = [], 0
            for holder, root, way in level:
                items = _children(holder)
                for position, item in enumerate(items):
                    if type(item) is np.ndarray:
                        if item.shape in self._shapes and id(item) not in arrays:
                            arrays[id(item)] = item, _ArrayReference(root, (*way, position), item)
                    elif id(type(item)) in _CONTAINERS and 0 < len(item) <= _LONGEST_SEARCHED:
                        below.append((item, root, (*way, position)))
                if (count := count + len(items)) > _MOST_SEARCHED:
                    break
            level = below
        return list(arrays.values())

    def close(self) -> None:
        self._heap.close()

    def _sort(self, objects: list[Any]) -> Found:
        found = Found([], [], [], [])
        for group in _native.group_by_class(objects, _is_wanted):
            kind = type(group[0])
            if kind in PLAIN_TENSORS:
                found.tensors.extend(each for each in group if not each.is_nested and each.shape in self._shapes)
            elif kind is types.FunctionType:
                found.holders.extend(each for each in group if each.__closure__ and _is_the_programs(each.__globals__))
            elif issubclass(kind, torch.optim.Optimizer):
                found.optimizers.extend(group)
            elif issubclass(kind, LRScheduler):
                found.schedulers.extend(group)
            elif len(group) <= _MOST_INSTANCES:
                found.holders.extend(group)
        return found


class _ArrayReference:
    """Finds an array again by the way to it. NumPy can't resize an array that has a weak reference."""

    def __init__(self, root: object, way: tuple[int, ...], array: Array) -> None:
        self._root, self._way, self._address = _reference(root), way, id(array)

    def __call__(self) -> Any:
        value = self._root()
        for position in self._way:
            value = next(iter(_children(value)[position : position + 1]), None)
        return value if type(value) is np.ndarray and id(value) == self._address else None


class _CountedReference:
    """For a class without weak references. It lets the object go once nothing else refers to it."""

    _by_address: ClassVar[MutableMapping[int, "_CountedReference"]] = weakref.WeakValueDictionary()

    def __init__(self, value: object) -> None:
        self._value = value

    @classmethod
    def of(cls, value: object) -> "_CountedReference":
        reference = cls._by_address.get(id(value))
        if reference is None or reference._value is not value:
            reference = cls._by_address[id(value)] = cls(value)
        return reference

    def __call__(self) -> Any:
        # The attribute and the argument are two references.
        if sys.getrefcount(self._value) <= 2:
            self._value = None
        return self._value


def _reference(value: object) -> Reference:
    try:
        return weakref.ref(value)
    except TypeError:
        return _CountedReference.of(value)


def _children(holder: object) -> list[Any]:
    if type(holder) is types.FunctionType:
        return gc.get_referents(*holder.__closure__ or ())
    return gc.get_referents(holder)[:_LONGEST_SEARCHED]


def _is_wanted(kind: type) -> bool:
    if kind in (*PLAIN_TENSORS, types.FunctionType, types.SimpleNamespace):
        return True
    module = vars(kind).get("__module__")
    is_the_programs = type(module) is str and module in sys.modules and not is_library(module)
    return is_the_programs or issubclass(kind, torch.optim.Optimizer | LRScheduler)


def _is_the_programs(variables: dict[str, Any]) -> bool:
    return not is_library(str(variables.get("__name__")))
