"""Puts the job's state into a worker's own objects, in place wherever they fit.

The tree that is read here is written, and described, in crates/python/src/flatten.rs. Nothing is pickled.
"""

import ast
import copy
import json
from collections.abc import Iterable
from typing import Any

import numpy as np

from ._errors import UnsupportedType
from ._tensors import Array, from_torch, is_torch, numpy_dtype, to_torch

_PLAIN_TYPES = frozenset(map(np.dtype, "? i1 i2 i4 i8 u1 u2 u4 u8 f2 f4 f8".split()))


def portable(value: Any, name: str) -> tuple[str, Array]:
    """The node and the array that stand for a value which the native walk does not know."""
    if is_torch(value):
        kind, array = "torch", from_torch(value, name)
    elif isinstance(value, np.ndarray):
        kind, array = "numpy", value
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
        return f'{{"array":"{kind}"}}', array
    if dtype.hasobject:
        raise UnsupportedType(f'"{name}" in the state is an array of Python objects, which can\'t be saved')
    # A type that safetensors lacks is saved as bytes, with the description that an .npy file would give it.
    described = dtype.name if dtype.type.__module__ == "ml_dtypes" else np.lib.format.dtype_to_descr(dtype)
    return json.dumps({"array": kind, "dtype": repr(described)}), _bytes_of(array)


def _bytes_of(array: Array) -> Array:
    """The array with one more axis, that of each element's bytes."""
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).reshape(*array.shape, array.itemsize)


class Restorer:
    """One pass over the tree and its arrays."""

    def __init__(self, arrays: Iterable[Array], *, reuse_containers: bool) -> None:
        self._arrays = iter(arrays)
        self._reuse_containers = reuse_containers
        self._written: set[int] = set()

    def restore(self, node: Any, old: Any = None) -> Any:
        """The value that `node` describes: `old` itself, refilled, if it is of the right kind."""
        match node:
            case {"array": kind}:
                return self._array(kind, node.get("dtype"), old)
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

    def _array(self, kind: str, described: str | None, old: Any) -> Any:
        new = next(self._arrays)
        if described is not None:
            description = ast.literal_eval(described)
            dtype = (
                numpy_dtype(description) if isinstance(description, str) else np.lib.format.descr_to_dtype(description)
            )
            new = new.reshape(-1).view(dtype).reshape(new.shape[:-1])
        if kind == "bytes":
            return new.tobytes()
        if kind == "scalar":
            return new.copy()[()]
        if kind == "numpy":
            return old if isinstance(old, np.ndarray) and self._refill(old, new) else new.copy()
        if not is_torch(old):
            return to_torch(new.copy())
        if old.device.type == "cpu":
            return old if self._refill(from_torch(old, "state"), new) else to_torch(new.copy())
        if old.shape != new.shape or numpy_dtype(old.dtype) != new.dtype:
            return to_torch(new.copy(), old.device)
        old.detach().copy_(to_torch(new.copy()))
        return old

    def _refill(self, old: Array, new: Array) -> bool:
        repeats_elements = any(
            stride == 0 and extent > 1 for stride, extent in zip(old.strides, old.shape, strict=True)
        )
        if (
            old.shape != new.shape
            or old.dtype != new.dtype
            or not old.flags.writeable
            or (repeats_elements and old.size)
        ):
            return False
        # Entries that share memory here, such as tied weights, go on doing so only if they are equal in the job.
        address = old.ctypes.data
        if address in self._written:
            return bool(np.array_equal(_bytes_of(old), _bytes_of(new)))
        self._written.add(address)
        np.copyto(old, new)
        return True
