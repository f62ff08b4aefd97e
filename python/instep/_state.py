"""Puts the job's state into a worker's own objects, in place wherever they fit.

The tree that is read here is written, and described, in crates/python/src/flatten.rs. Nothing is pickled.
"""

import ast
import json
from collections.abc import Callable
from typing import Any

import numpy as np

from ._classes import Classes, Description, copied, has_class
from ._errors import UnsupportedType
from ._origins import Origins, Path
from ._restore import Entry, restore_arrays
from ._tensors import Array, Layout, check_not_masked, from_torch, is_torch, numpy_dtype

_PLAIN_TYPES = frozenset(map(np.dtype, "? i1 i2 i4 i8 u1 u2 u4 u8 f2 f4 f8 c8".split()))
_PLAIN_EXTENSIONS = frozenset(
    "bfloat16 float8_e4m3fn float8_e4m3fnuz float8_e5m2 float8_e5m2fnuz float8_e8m0fnu".split()
)


def portable(value: Any, name: str, classes: Classes) -> tuple[str, Array, Array | Layout | None]:
    """The node and the array that stand for a value which the native walk does not know, and where the value lies."""
    original: Array | Layout | None = None
    subclass = ""
    if is_torch(value):
        kind, array = "torch", from_torch(value, name)
        original = array if value.is_cpu else Layout.of(value)
        if description := classes.describe_tensor(value, name):
            subclass = f',"class":{description}'
    elif isinstance(value, np.ndarray):
        check_not_masked(value, f'"{name}" in the state')
        kind, array, original = "numpy", np.asarray(value), value
        if type(value) not in (np.ndarray, np.memmap):
            subclass = f',"class":{classes.describe(value, name)}'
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
    if dtype in _PLAIN_TYPES or dtype.type.__name__ in _PLAIN_EXTENSIONS:
        return f'{{"array":"{kind}"{subclass}}}', array, original
    if dtype.hasobject:
        raise UnsupportedType(f'"{name}" in the state is an array of Python objects, which can\'t be saved')
    # A type that safetensors lacks is saved as bytes, with the description that an .npy file would give it.
    described = dtype.name if dtype.type.__module__ == "ml_dtypes" else np.lib.format.dtype_to_descr(dtype)
    return f'{{"array":"{kind}","dtype":{json.dumps(repr(described))}{subclass}}}', _bytes_of(array), original


def _bytes_of(array: Array) -> Array:
    """The array with one more axis, that of each element's bytes."""
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).reshape(*array.shape, array.itemsize)


def restore(
    tree: Any,
    sharing: str,
    arrays: dict[str, Array],
    old: Any,
    *,
    classes: Classes,
    origins: Origins,
    reuse_containers: bool,
) -> Any:
    """The state that a tree and its arrays describe, made of `old`'s own arrays wherever they fit."""
    remaining = iter(arrays.items())
    entries = []
    origins.load(tree)

    def collect(node: dict[str, Any], old_value: Any, path: Path) -> None:
        name, array = next(remaining)
        entry = Entry(name, node["array"], _with_own_type(array, node.get("dtype")), old_value)
        entry.priority = origins.priority(path, old_value)
        if "class" in node:
            entry.array_class = classes.find(node["class"])
        entries.append(entry)

    # Which array may keep its memory depends on all the others, so they are gathered before any is written.
    _Walk(collect, None, reuse_containers=False).restore(tree, old)
    values = iter(restore_arrays(entries, sharing))
    return _Walk(lambda *_: next(values), classes, reuse_containers=reuse_containers).restore(tree, old)


def _with_own_type(array: Array, described: str | None) -> Array:
    """Undoes `_bytes_of`, if the array was saved as bytes."""
    if described is None:
        return array
    description = ast.literal_eval(described)
    dtype = numpy_dtype(description) if isinstance(description, str) else np.lib.format.descr_to_dtype(description)
    return array.reshape(-1).view(dtype).reshape(array.shape[:-1])


class _Walk:
    """One pass over the tree. `on_array` is given each array's node, old value and path, and returns the new value.

    Without `classes`, it makes only plain containers.
    """

    def __init__(
        self, on_array: Callable[[dict[str, Any], Any, Path], Any], classes: Classes | None, *, reuse_containers: bool
    ) -> None:
        self._on_array = on_array
        self._classes = classes
        self._reuse_containers = reuse_containers

    def restore(self, node: Any, old: Any = None, path: Path = ()) -> Any:
        """The value that `node` describes: `old` itself, refilled, if it is of the right kind."""
        match node:
            case {"array": _}:
                return self._on_array(node, old, path)
            case {"dict": items}:
                return self._dict(items, node.get("class"), old, path)
            case {"tuple": items}:
                values = self._items(items, old, path)
                if self._classes is None or "class" not in node:
                    return tuple(values)
                return self._classes.tuple_of(node["class"], values, old)
            case {"str": text}:
                return text if self._classes is None else self._classes.string_of(node["class"], text, old)
            case {"float": text}:
                return float(text)
            case {"list": items}:
                return self._list(items, node["class"], old, path)
            case list():
                return self._list(node, None, old, path)
        return node

    def _items(self, nodes: list[Any], old: Any, path: Path) -> list[Any]:
        olds = dict(enumerate(old)) if isinstance(old, list | tuple) else {}
        return [self.restore(node, olds.get(index), (*path, str(index))) for index, node in enumerate(nodes)]

    def _container(self, base: type, description: Description | None, old: Any, path: Path) -> Any:
        """The dict or list to fill. The class of the outermost is no part of the state."""
        if self._classes is None:
            return base()
        if has_class(old, base, description) or (not path and isinstance(old, base)):
            # Even a copy keeps the attributes, such as the versions in a module's `state_dict`, and the keys' order.
            return old if self._reuse_containers else copied(old)
        return base() if description is None else self._classes.empty(description)

    def _list(self, nodes: list[Any], description: Description | None, old: Any, path: Path) -> Any:
        values = self._items(nodes, old, path)
        target = self._container(list, description, old, path)
        target[:] = values
        return target

    def _dict(self, items: list[list[Any]], description: Description | None, old: Any, path: Path) -> Any:
        olds = old if isinstance(old, dict) else {}
        target = self._container(dict, description, old, path)
        stale = set(target)
        for key_node, node in items:
            key = self.restore(key_node)
            target[key] = self.restore(node, olds.get(key), (*path, str(key)))
            stale.discard(key)
        for key in stale:
            del target[key]
        return target
