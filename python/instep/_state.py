"""Puts the job's state into a worker's own objects, in place wherever they fit.

The tree that is read here is written, and described, in crates/python/src/flatten.rs. Nothing is pickled.
"""

import ast
import copy
import json
from collections.abc import Callable
from typing import Any

import numpy as np

from ._errors import UnsupportedType
from ._restore import Entry, restore_arrays
from ._tensors import Array, Layout, from_torch, is_torch, numpy_dtype

_PLAIN_TYPES = frozenset(map(np.dtype, "? i1 i2 i4 i8 u1 u2 u4 u8 f2 f4 f8".split()))


def portable(value: Any, name: str) -> tuple[str, Array, Array | Layout | None]:
    """The node and the array that stand for a value which the native walk does not know, and where the value lies."""
    original: Array | Layout | None = None
    if is_torch(value):
        kind, array = "torch", from_torch(value, name)
        original = array if value.is_cpu else Layout.of(value)
    elif isinstance(value, np.ndarray):
        kind, array, original = "numpy", value, value
    elif isinstance(value, np.generic):
        kind, array = "scalar", np.asarray(value)
    elif isinstance(value, bytes):
        kind, array = "bytes", np.frombuffer(value, np.uint8)
    else:
        raise UnsupportedType(
            f'"{name}" in the state is a {type(value).__name__}; '
            "state is made of arrays, tensors, numbers, strings, bytes and None, in dicts, lists and tuples"
        )
    dtype = array.dtype
    if dtype in _PLAIN_TYPES or dtype.type.__name__ == "bfloat16":
        return f'{{"array":"{kind}"}}', array, original
    if dtype.hasobject:
        raise UnsupportedType(f'"{name}" in the state is an array of Python objects, which can\'t be saved')
    # A type that safetensors lacks is saved as bytes, with the description that an .npy file would give it.
    described = dtype.name if dtype.type.__module__ == "ml_dtypes" else np.lib.format.dtype_to_descr(dtype)
    return json.dumps({"array": kind, "dtype": repr(described)}), _bytes_of(array), original


def _bytes_of(array: Array) -> Array:
    """The array with one more axis, that of each element's bytes."""
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).reshape(*array.shape, array.itemsize)


def restore(tree: Any, sharing: str, arrays: dict[str, Array], old: Any, *, reuse_containers: bool) -> Any:
    """The state that a tree and its arrays describe, made of `old`'s own arrays wherever they fit."""
    remaining = iter(arrays.items())
    entries = []

    def collect(node: dict[str, str], old_value: Any) -> None:
        name, array = next(remaining)
        entries.append(Entry(name, node["array"], _with_own_type(array, node.get("dtype")), old_value))

    # Which array may keep its memory depends on all the others, so they are gathered before any is written.
    _Walk(collect, reuse_containers=False).restore(tree, old)
    values = iter(restore_arrays(entries, sharing))
    return _Walk(lambda *_: next(values), reuse_containers=reuse_containers).restore(tree, old)


def _with_own_type(array: Array, described: str | None) -> Array:
    """Undoes `_bytes_of`, if the array was saved as bytes."""
    if described is None:
        return array
    description = ast.literal_eval(described)
    dtype = numpy_dtype(description) if isinstance(description, str) else np.lib.format.descr_to_dtype(description)
    return array.reshape(-1).view(dtype).reshape(array.shape[:-1])


class _Walk:
    """One pass over the tree. `on_array` is given each array's node and old value, and returns the new value."""

    def __init__(self, on_array: Callable[[dict[str, str], Any], Any], *, reuse_containers: bool) -> None:
        self._on_array = on_array
        self._reuse_containers = reuse_containers

    def restore(self, node: Any, old: Any = None) -> Any:
        """The value that `node` describes: `old` itself, refilled, if it is of the right kind."""
        match node:
            case {"array": _}:
                return self._on_array(node, old)
            case {"dict": items}:
                return self._dict(items, old)
            case {"tuple": items}:
                values = self._items(items, old)
                fits = len(getattr(old, "_fields", ())) == len(values) > 0
                return old._make(values) if fits else tuple(values)
            case {"float": text}:
                return float(text)
            case list():
                values = self._items(node, old)
                if not (self._reuse_containers and isinstance(old, list)):
                    return values
                old[:] = values
                return old
        return node

    def _items(self, nodes: list[Any], old: Any) -> list[Any]:
        olds = dict(enumerate(old)) if isinstance(old, list | tuple) else {}
        return [self.restore(node, olds.get(index)) for index, node in enumerate(nodes)]

    def _dict(self, items: list[list[Any]], old: Any) -> dict[Any, Any]:
        # Even a copy keeps the class, such as the Counter of a scheduler's milestones, and the order of the keys.
        target = {} if not isinstance(old, dict) else old if self._reuse_containers else copy.copy(old)
        stale = set(target)
        for key_node, node in items:
            key = self.restore(key_node)
            target[key] = self.restore(node, target.get(key))
            stale.discard(key)
        for key in stale:
            del target[key]
        return target
