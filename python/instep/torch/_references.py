"""Keeps the program's references right when the job gives a module other extra state.

`set_extra_state` may write into the module's objects, or replace them. Either can break a loop that does the other.

| the loop has | as in | so the object |
| --- | --- | --- |
| replaced an object | `model.options = table[n]` | is never written to, since the program may use it again |
| only written into it | `options["scale"] = x` | stays in the module, since the program may have its own name for it |
| done neither so far | | stays in the module, unless its value changes |
"""

import contextlib
import copy
import enum
import types
import zlib
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from .._objects import attributes_of, dict_of, refill, set_attributes, slots_of

Ways = dict[str, bool]
"""For the path of each object in a module that the loop has changed, whether it has ever replaced it."""

_DEPTH = 4
"""A module may refer to the whole program, as through a logger."""
_OF_PYTORCH = frozenset(vars(torch.nn.Module()))
_ARRAYS = torch.Tensor, np.ndarray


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


def outline(subject: Any, most_elements: int, depth: int = _DEPTH) -> Outline:
    """Arrays with more elements than the whole extra state are not read."""
    if isinstance(subject, _ARRAYS):
        # One that can't be read, such as a meta tensor, can't be saved either.
        with contextlib.suppress(RuntimeError, TypeError):
            if size_of(subject) <= most_elements:
                return Outline(subject, zlib.crc32(bytes_of(subject)), {})
        return Outline(subject, None, {})
    items = _items(subject) if depth else {}
    parts = {key: outline(it, most_elements, depth - 1) for key, it in items.items() if _is_mutable(it)}
    parts |= {name: outline(it, most_elements) for name, it in _children(subject).items()}
    # The items are held, so that no other object can get one of their identities.
    others = set(subject) if isinstance(subject, set) else _Identities(items)
    return Outline(subject, others, parts)


class _Identities(dict[Any, Any]):
    def __ne__(self, other: Any) -> bool:
        return self.keys() != other.keys() or any(it is not other[key] for key, it in self.items())


def ways_between(before: Outline, after: Outline, path: str = "") -> Ways:
    if before.subject is not after.subject:
        return {path: True}
    ways: Ways = {}
    for key, part in after.parts.items():
        inner = _path(path, key)
        ways |= ways_between(before.parts[key], part, inner) if key in before.parts else {inner: True}
    return {path: False} | ways if ways or before.values != after.values else {}


def merged(one: Ways, other: Ways) -> Ways:
    return {path: one.get(path, False) or other.get(path, False) for path in sorted({*one, *other})}


@contextlib.contextmanager
def keeping_references(module: torch.nn.Module, ways: Ways) -> Iterator[None]:
    """For a block that calls the module's `set_extra_state`."""
    before, copies = outline(module, most_elements=0), dict[str, Outline]()
    code = _code_of(module)
    swaps: dict[int, tuple[Any, Any]] = {}

    def shield(holder: Outline, path: str) -> None:
        for key, part in holder.parts.items():
            if ways.get(inner := _path(path, key)):
                copies[inner] = _whole_outline(_copy(part.subject))
                _put(holder.subject, key, copies[inner].subject)
            else:
                shield(part, inner)

    def put_back(holder: Outline, path: str) -> None:
        items = _items(holder.subject) | _children(holder.subject) if holder.parts else {}
        for key in holder.parts.keys() & items.keys():
            inner, old, new = _path(path, key), holder.parts[key].subject, items[key]
            if inner in copies:
                if not ways_between(copies[inner], _whole_outline(new)):
                    _put(holder.subject, key, old)
            elif new is old:
                put_back(holder.parts[key], inner)
            # A function that the module has made anew may refer to the new object.
            elif _code_of(module) == code and (_refill(old, new) if inner in ways else _is_equal(old, new)):
                swaps[id(new)] = new, old
                _put(holder.subject, key, old)
                put_back(holder.parts[key], inner)

    def swap_elsewhere(holder: Outline) -> None:
        for key, part in holder.parts.items():
            if id(part.subject) in swaps:
                _put(holder.subject, key, swaps[id(part.subject)][1])
            else:
                swap_elsewhere(part)

    shield(before, "")
    try:
        yield
    finally:
        put_back(before, "")
        if swaps:
            swap_elsewhere(outline(module, most_elements=0))


def _code_of(module: torch.nn.Module) -> list[object]:
    return [it for it in vars(module).values() if callable(it)]


def _whole_outline(subject: Any) -> Outline:
    return outline(subject, most_elements=1 << 62)


def _is_equal(one: Any, other: Any, depth: int = _DEPTH) -> bool:
    if one is other or type(one) is not type(other) or depth < 0:
        return one is other
    if isinstance(one, _ARRAYS):
        forms = [(it.shape, it.dtype, getattr(it, "device", None)) for it in (one, other)]
        return forms[0] == forms[1] and bytes_of(one) == bytes_of(other)
    if isinstance(one, int | float | str | bytes | np.generic | set):
        return bool(one == other)
    items, others = _items(one), _items(other)
    # An object without attributes may keep its value in native memory.
    is_seen = bool(items) or isinstance(one, dict | list | tuple | deque)
    return is_seen and list(items) == list(others) and all(_is_equal(items[it], others[it], depth - 1) for it in items)


def _children(holder: object) -> dict[str, torch.nn.Module]:
    """Without the wrappers of `torch.compile`, which a later run may drop."""
    children = holder.named_children() if isinstance(holder, torch.nn.Module) else ()
    return {name: dict(it.named_children()).get("_orig_mod", it) for name, it in children}


def _path(path: str, key: object) -> str:
    return f"{path}/{key}"


def _is_mutable(value: object) -> bool:
    kind = type(value)
    if issubclass(kind, (dict, list, set, deque, *_ARRAYS)):
        return True
    if callable(value) or issubclass(kind, enum.Enum | types.ModuleType | tuple):
        return False
    return dict_of(value) is not None or bool(slots_of(kind))


def _items(holder: Any) -> dict[Any, Any]:
    if isinstance(holder, torch.nn.Module):
        return {name: it for name, it in vars(holder).items() if name not in _OF_PYTORCH}
    if isinstance(holder, dict):
        return dict(dict.items(holder))
    return dict(enumerate(holder)) if isinstance(holder, list | tuple | deque) else attributes_of(holder)


def _put(holder: Any, key: Any, value: object) -> None:
    if isinstance(holder, dict | list | deque):
        holder[key] = value
    else:
        set_attributes(holder, {key: value})


def _copy(value: Any, depth: int = _DEPTH) -> Any:
    if isinstance(value, torch.Tensor):
        return value.detach().clone()
    try:
        copied = copy.copy(value)
    except TypeError:
        # It is no data, but an open file or the like.
        return value
    for key, part in _items(value).items() if depth and copied is not value else ():
        if _is_mutable(part):
            _put(copied, key, _copy(part, depth - 1))
    return copied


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
