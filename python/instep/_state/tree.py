"""Puts the job's state into a worker's own objects, in place wherever they fit.

The tree that is read here is written, and described, in crates/python/src/flatten.rs. Nothing is pickled.
"""

import ast
import contextlib
import json
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np

from .._arrays.jax import from_jax, is_jax
from .._arrays.lasting import lasting
from .._arrays.tensors import Array, Layout, check_not_masked, from_torch, is_torch, locked_owner, numpy_dtype
from .._arrays.view import local_part
from .._errors import UnsupportedType
from .classes import Classes, Description, copied, has_class
from .ordered_dicts import text_of
from .places import Path, places
from .restore import Entry, restore_arrays
from .shards import Loading
from .structure import Structure
from .ties import Targets

_PLAIN_TYPES = frozenset(map(np.dtype, "? i1 i2 i4 i8 u1 u2 u4 u8 f2 f4 f8 c8".split()))
_PLAIN_EXTENSIONS = frozenset(
    "bfloat16 float8_e4m3fn float8_e4m3fnuz float8_e5m2 float8_e5m2fnuz float8_e8m0fnu".split()
)
# On x86, a `longdouble` fills only some of its 16 bytes.
_X87_FRACTION_BITS, _X87_BYTES = 63, 10


def portable(value: Any, name: str, classes: Classes) -> tuple[str, Array, Array | Layout | None]:
    """The node and the array that stand for a value which the native walk does not know, and where the value lies."""
    original: Array | Layout | None = None
    subclass = ""
    if is_torch(value):
        kind, array = "torch", from_torch(lasting(value), name)
        original = array if value.is_cpu else Layout.of(value)
        if description := classes.describe_tensor(value, name):
            subclass = f',"class":{description}'
    elif isinstance(value, np.ndarray):
        check_not_masked(value, f'"{name}" in the state')
        kind, array, original = "numpy", np.asarray(value), value
        if type(value) not in (np.ndarray, np.memmap):
            subclass = f',"class":{classes.describe(value, name)}'
    elif is_jax(value):
        kind, array = from_jax(value)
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
    """The array with one more axis, that of each element's bytes. Padding may hold anything, so it becomes zeros."""
    data = np.ascontiguousarray(array).reshape(-1).view(np.uint8).reshape(*array.shape, array.itemsize)
    mask = _value_mask(array.dtype)
    return data if mask.all() else data & mask


def _value_mask(dtype: np.dtype[Any]) -> Array:
    """For each byte of an element, 255 if it is part of the value, and 0 if it is padding."""
    if dtype.subdtype is not None:
        return np.resize(_value_mask(dtype.base), dtype.itemsize)
    if dtype.fields:
        mask = np.zeros(dtype.itemsize, np.uint8)
        for field, offset, *_ in dtype.fields.values():
            mask[offset : offset + field.itemsize] |= _value_mask(field)
        return mask
    if dtype.type in (np.longdouble, np.clongdouble) and np.finfo(np.longdouble).nmant == _X87_FRACTION_BITS:
        mask = np.zeros(np.dtype(np.longdouble).itemsize, np.uint8)
        mask[:_X87_BYTES] = 255
        return np.resize(mask if dtype.isnative else mask[::-1], dtype.itemsize)
    return np.full(dtype.itemsize, 255, np.uint8)


def restore(
    tree: Any,
    sharing: str,
    arrays: dict[str, Array],
    old: Any,
    *,
    classes: Classes,
    structure: Structure,
    reuse_containers: bool,
    devices: Mapping[str, Any] | None = None,
    parameter_of: Callable[[str], Any] = lambda _: None,
) -> Any:
    """The state that a tree and its arrays describe, made of `old`'s own arrays wherever they fit."""
    remaining = iter(arrays.items())
    entries: list[Entry] = []
    locked = []
    origins, targets, shards = (
        structure.origins,
        structure.targets(places(old)),
        Loading(structure.shards, parameter_of),
    )

    def collect(node: dict[str, Any], old_value: Any, path: Path) -> None:
        name, array = next(remaining)
        entry = Entry(name, node["array"], _with_own_type(array, node.get("dtype")), local_part(old_value))
        entry.device = (devices or {}).get(name)
        entry.priority = origins.priority(path, old_value)
        entry.may_keep_memory = not targets.is_left_alone(path)
        if "class" in node:
            entry.array_class = classes.find(node["class"])
        shards.cut(len(entries), path, node, entry, old_value)
        entries.append(entry)
        # One that `apply` has replaced may be a constant of the program, and stays as it is.
        if reuse_containers and origins.is_kept(path) and (owner := locked_owner(old_value)) is not None:
            locked.append(owner)

    # Which array may keep its memory depends on all the others, so they are gathered before any is written.
    _Walk(collect, None, targets, reuse_containers=False).restore(tree, old)
    with _unlocked(locked):
        values = iter(shards.wholes(restore_arrays(entries, sharing, shards.sharing())))
    return _Walk(lambda *_: next(values), classes, targets, reuse_containers=reuse_containers).restore(tree, old)


@contextlib.contextmanager
def _unlocked(arrays: list[Array]) -> Iterator[None]:
    for array in arrays:
        array.flags.writeable = True
    try:
        yield
    finally:
        for array in arrays:
            array.flags.writeable = False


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
        self,
        on_array: Callable[[dict[str, Any], Any, Path], Any],
        classes: Classes | None,
        targets: Targets,
        *,
        reuse_containers: bool,
    ) -> None:
        self._on_array = on_array
        self._classes = classes
        self._targets = targets
        self._reuse_containers = reuse_containers
        self._key_texts: dict[Path, str] = {}
        """How the last key of a path is written in an entry's name."""

    def restore(self, node: Any, old: Any = None, path: Path = ()) -> Any:
        """The value that `node` describes: `old` itself, refilled, if it is of the right kind."""
        old = self._targets.old_value(path, old)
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
                return self._list(items, node.get("class"), old, path)
            case list():
                return self._list(node, None, old, path)
        return node

    def _items(self, nodes: list[Any], old: Any, path: Path) -> list[Any]:
        olds = dict(enumerate(old)) if isinstance(old, list | tuple) else {}
        return [self.restore(node, olds.get(index), (*path, str(index))) for index, node in enumerate(nodes)]

    def _container(self, base: type, description: Description | None, old: Any, path: Path) -> Any:
        """The dict or list to fill. The class of the outermost is no part of the state."""
        classes = self._classes
        if classes is None:
            return base()

        def make(old: Any, is_free: bool) -> Any:
            if has_class(old, base, description) or (not path and isinstance(old, base)):
                # Even a copy keeps the keys' order and the attributes, such as the versions in a module's `state_dict`.
                return old if self._reuse_containers and is_free else copied(old)
            return base() if description is None else classes.empty(description)

        return self._targets.get(path, old, make)

    def _list(self, nodes: list[Any], description: Description | None, old: Any, path: Path) -> Any:
        values = self._items(nodes, old, path)
        target = self._container(list, description, old, path)
        target[:] = values
        return target

    def _dict(self, items: list[list[Any]], description: Description | None, old: Any, path: Path) -> Any:
        olds = old if isinstance(old, dict) else {}
        order = None
        if description is not None:
            description = dict(description)
            order = description.pop("order", None)
        target = self._container(dict, description, old, path)
        stale = set(target)
        for key_node, node in items:
            key = self.restore(key_node)
            self._key_texts[(*path, str(key))] = text_of(key_node).strip('"')
            target[key] = self.restore(node, olds.get(key), (*path, str(key)))
            stale.discard(key)
        for key in stale:
            del target[key]
        if path and self._classes and self._classes.keeps_order_of(target):
            name = "/".join(self._key_texts.get(path[: index + 1], each) for index, each in enumerate(path))
            self._classes.orders.restore(target, name, order)
        return target
