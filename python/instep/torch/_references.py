"""Keeps the program's references right when the job gives a module other extra state.

`set_extra_state` may write into the module's objects, or replace them. Either can break a loop that does the other.

| the loop has | as in | so the object |
| --- | --- | --- |
| replaced an object | `model.options = table[n]` | is never written to, since the program may use it again |
| only written into it | `options["scale"] = x` | stays in the module, since the program may have its own name for it |
| done neither so far | | stays in the module, unless its value changes |

What a replaced container holds counts as replaced too, unless the loop has always moved it into the new container.
"""

import contextlib
import copy
import enum
import types
import zlib
from collections import OrderedDict, deque
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from .._objects import attributes_of, dict_of, refill, set_attributes, slots_of

Ways = dict[str, bool | None]
"""For the path of each object in a module that the loop has changed, whether it has ever replaced it.

`None` stands for one that it has only moved into a new container.
"""
Swaps = dict[int, tuple[Any, Any]]
"""An object, and the one that is to take its place, by the identity of the first."""

_DEPTH = 4
"""A module may refer to the whole program, as through a logger. Containers inside containers don't count."""
_OF_PYTORCH = frozenset(vars(torch.nn.Module()))
_ARRAYS = torch.Tensor, np.ndarray
_CONTAINERS = dict, list, tuple, deque


class Outline(NamedTuple):
    """An object, and what it held at one time."""

    subject: Any
    values: object
    parts: dict[Any, "Outline"]


def bytes_of(array: Any) -> bytes:
    if isinstance(array, torch.Tensor):
        dense = array.detach().to_dense().resolve_conj()
        array = dense.new_empty(dense.numel()).copy_(dense.reshape(-1)).view(torch.uint8).numpy(force=True)
    return bytes(array.tobytes())


def size_of(array: Any) -> int:
    return int(array.numel() if isinstance(array, torch.Tensor) else array.size)


def outline(subject: Any, most_elements: int) -> Outline:
    """Arrays with more elements than the whole extra state are not read."""
    return _outline(subject, most_elements, _DEPTH, set())


def _depth_of(part: object, holder: object, depth: int, opened: set[int]) -> int:
    """How far a walk may go on from a part. Containers may form a cycle, so each is free only once."""
    if isinstance(holder, _CONTAINERS) and isinstance(part, _CONTAINERS) and id(part) not in opened:
        opened.add(id(part))
        return depth
    return depth - 1


def _outline(subject: Any, most_elements: int, depth: int, opened: set[int]) -> Outline:
    if isinstance(subject, _ARRAYS):
        # One that can't be read, such as a meta tensor, can't be saved either.
        with contextlib.suppress(RuntimeError, TypeError):
            if size_of(subject) <= most_elements:
                return Outline(subject, zlib.crc32(bytes_of(subject)), {})
        return Outline(subject, None, {})
    items = _items(subject) if depth else {}
    parts = {
        key: _outline(it, most_elements, _depth_of(it, subject, depth, opened), opened)
        for key, it in items.items()
        if _is_mutable(it)
    }
    parts |= {name: outline(it, most_elements) for name, it in _children(subject).items()}
    # The items are held, so that no other object can get one of their identities.
    others = set(subject) if isinstance(subject, set) else _Identities(items)
    return Outline(subject, others, parts)


class _Identities(dict[Any, Any]):
    def __ne__(self, other: Any) -> bool:
        return list(self) != list(other) or any(it is not other[key] for key, it in self.items())


def ways_between(before: Outline, after: Outline, path: str = "") -> Ways:
    if before.subject is not after.subject:
        ways: Ways = {path: True}
        for key in before.parts.keys() & after.parts.keys():
            inner = _path(path, key)
            ways |= ways_between(before.parts[key], after.parts[key], inner) or {inner: None}
        return ways
    ways = {}
    for key, part in after.parts.items():
        inner = _path(path, key)
        ways |= ways_between(before.parts[key], part, inner) if key in before.parts else {inner: True}
    return {path: False} | ways if ways or before.values != after.values else {}


def merged(one: Ways, other: Ways) -> Ways:
    ranks = None, False, True
    return {path: max(one.get(path), other.get(path), key=ranks.index) for path in sorted({*one, *other})}


@contextlib.contextmanager
def keeping_references(module: torch.nn.Module, ways: Ways) -> Iterator[None]:
    """For a block that calls the module's `set_extra_state`."""
    code = _code_of(module)
    shielded: dict[str, tuple[Any, Outline]] = {}
    """The original of each copy, and the copy as it was made."""
    swaps: Swaps = {}

    def shield(part: Outline, path: str, is_in_copy: bool = False) -> Any:
        """Returns what the block may find in this place."""
        if not ways.get(path, is_in_copy):
            return _with_items(part.subject, {key: shield(it, _path(path, key)) for key, it in part.parts.items()})
        copied = _shallow_copy(part.subject)
        if copied is not part.subject or _is_tuple(copied):
            parts = (part if is_in_copy else outline(part.subject, most_elements=0)).parts.items()
            copied = _with_items(copied, {key: shield(it, _path(path, key), is_in_copy=True) for key, it in parts})
        if not is_in_copy:
            shielded[path] = part.subject, _whole_outline(copied)
        return copied

    def put_back(part: Outline, new: Any, path: str, is_in_copy: bool = False) -> Any:
        """Returns what is to be in the place in which the block has left `new`."""
        old, is_copy = part.subject, bool(ways.get(path, is_in_copy))
        is_untouched = path in shielded and not ways_between(shielded[path][1], _whole_outline(new))
        if new is not old:
            # A function that the module has made anew may refer to the new object.
            if _code_of(module) != code:
                return new
            is_written = ways.get(path) is False and not _is_tuple(old)
            if not is_copy and (_refill(old, new) if is_written else _is_equal(old, new)):
                swaps[id(new)] = new, old
                new = old
            elif path not in ways or not _is_mutable(new):
                return new
        items = _items(new) | _children(new) if part.parts else {}
        keys = [key for key in part.parts if key in items]
        new = _with_items(new, {key: put_back(part.parts[key], items[key], _path(path, key), is_copy) for key in keys})
        return shielded[path][0] if is_untouched else new

    if any(ways.values()):
        shield(outline(module, most_elements=0), "")
    before = outline(module, most_elements=0)
    try:
        yield
    finally:
        put_back(before, module, "")
        swap(module, swaps)


def swap(module: torch.nn.Module, swaps: Swaps) -> None:
    """Replaces objects wherever the module has them."""

    def swapped(part: Outline) -> Any:
        if id(part.subject) in swaps:
            return swaps[id(part.subject)][1]
        return _with_items(part.subject, {key: swapped(it) for key, it in part.parts.items()})

    if swaps:
        swapped(outline(module, most_elements=0))


def _code_of(module: torch.nn.Module) -> list[object]:
    return [it for it in vars(module).values() if callable(it)]


def _whole_outline(subject: Any) -> Outline:
    return outline(subject, most_elements=1 << 62)


def _is_equal(one: Any, other: Any, depth: int = _DEPTH, opened: set[int] | None = None) -> bool:
    if one is other or type(one) is not type(other) or depth < 0:
        return one is other
    if isinstance(one, _ARRAYS):
        forms = [(it.shape, it.dtype, getattr(it, "device", None)) for it in (one, other)]
        return forms[0] == forms[1] and bytes_of(one) == bytes_of(other)
    if isinstance(one, int | float | str | bytes | np.generic | set):
        return bool(one == other)
    items, others = _items(one), _items(other)
    # An object without attributes may keep its value in native memory.
    if not (items or isinstance(one, _CONTAINERS)) or list(items) != list(others):
        return False
    opened = set() if opened is None else opened
    return all(_is_equal(it, others[key], _depth_of(it, one, depth, opened), opened) for key, it in items.items())


def _children(holder: object) -> dict[str, torch.nn.Module]:
    """Without the wrappers of `torch.compile`, which a later run may drop."""
    children = holder.named_children() if isinstance(holder, torch.nn.Module) else ()
    return {name: dict(it.named_children()).get("_orig_mod", it) for name, it in children}


def _path(path: str, key: object) -> str:
    return f"{path}/{key}"


def _is_tuple(value: object) -> bool:
    """Whether it is one that can be made again from its items."""
    kind = type(value)
    return kind is tuple or (issubclass(kind, tuple) and hasattr(kind, "_make"))


def _is_mutable(value: Any) -> bool:
    """Whether it, or anything in it, can be written to."""
    kind = type(value)
    if _is_tuple(value):
        return any(map(_is_mutable, value))
    if issubclass(kind, (dict, list, set, deque, *_ARRAYS)):
        return True
    if callable(value) or issubclass(kind, enum.Enum | types.ModuleType | tuple):
        return False
    return dict_of(value) is not None or bool(slots_of(kind))


def _items(holder: Any) -> dict[Any, Any]:
    if isinstance(holder, torch.nn.Module):
        return {name: it for name, it in vars(holder).items() if name not in _OF_PYTORCH}
    if isinstance(holder, dict):
        return dict(OrderedDict.items(holder) if isinstance(holder, OrderedDict) else dict.items(holder))
    return dict(enumerate(holder)) if isinstance(holder, _CONTAINERS) else attributes_of(holder)


def _with_items(holder: Any, wanted: dict[Any, Any]) -> Any:
    """Puts them into the holder, and returns that. A tuple is made anew if need be."""
    items = _items(holder) | _children(holder) if wanted else {}
    changed = {key: it for key, it in wanted.items() if it is not items.get(key)}
    if changed and _is_tuple(holder):
        return tuple.__new__(type(holder), (items | changed).values())
    for key, value in changed.items():
        if isinstance(holder, dict | list | deque):
            holder[key] = value
        else:
            set_attributes(holder, {key: value})
    return holder


def _shallow_copy(value: Any) -> Any:
    if isinstance(value, torch.Tensor):
        return value.detach().clone()
    try:
        return copy.copy(value)
    except TypeError:
        # It is no data, but an open file or the like.
        return value


def _refill(old: Any, new: Any) -> bool:
    """Gives the old object the contents of the new one, if it can hold them."""
    if isinstance(old, torch.Tensor) and isinstance(new, torch.Tensor):
        if fits := (old.shape, old.dtype) == (new.shape, new.dtype):
            old.data.copy_(new.detach())
        return fits
    if isinstance(old, dict) and isinstance(new, dict):
        refill(old, new.items())
    elif type(old) is not type(new):
        return False
    elif isinstance(old, np.ndarray):
        if (old.shape, old.dtype) != (new.shape, new.dtype):
            return False
        old[...] = new
    elif isinstance(old, list | set | deque):
        refill(old, new)
    else:
        set_attributes(old, attributes_of(new), attributes_of(old).keys() - attributes_of(new).keys())
    return True
