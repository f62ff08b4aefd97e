"""Notices which objects enter and leave the state's containers, so that most steps need not read the whole state."""

from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np

from .. import _native
from .._state.places import is_array
from .nodes import Reader

_ROOT = 0
_CONTAINERS = dict, list, tuple, set, deque


class Moved(NamedTuple):
    gained: list[Any]
    """The objects that have got a new place, and all that is new inside them."""
    lost: set[int]
    """The identities of the objects that have left a place, and of all that was inside them."""


class Moves:
    """It keeps no array alive, so one that `apply` replaces is freed at once."""

    def __init__(self, reader: Reader, held: dict[int, Any], is_saved: Callable[[Any], bool]) -> None:
        """`held` has the objects through which `apply` reaches the state."""
        self._reader = reader
        self._watch = _native.Watch(ignores_numbers=True, pins=False)
        self._containers: dict[int, Any] = {}
        self._slots: dict[int, dict[Any, int]] = {}
        """For each container, the identity of what it has under each key."""
        self._add(list(held.values()), is_saved)

    def has(self, value: Any) -> bool:
        return id(value) in self._containers

    def take(self, gained: list[Any], lost: list[int]) -> Moved:
        """What has moved since the last call, given what has moved in and out of the attributes that are saved."""
        changed = {key: self._slots[key] for key in self._watch.changed()}
        for key, old in changed.items():
            new = self._read(self._containers[key])
            lost += [address for slot, address in old.items() if id(new.get(slot)) != address]
            gained += [child for slot, child in new.items() if id(child) != old.get(slot) or _is_view(child)]
        all_lost = set()
        for address in lost:
            if address not in all_lost:
                all_lost.add(address)
                lost += self._slots[address].values() if address in self._slots else ()
        return Moved(self._add(gained, lambda _: False), all_lost)

    def keep_only(self, held: Iterable[int]) -> None:
        """Stops watching the containers that are not behind these objects."""
        self._watch.put(_ROOT, [], list(held))
        for key in self._watch.sweep(_ROOT):
            del self._containers[key], self._slots[key]

    def _add(self, found: list[Any], is_saved: Callable[[Any], bool]) -> list[Any]:
        """Watches the new containers among these objects and inside them. Returns all that it has met."""
        for value in found:
            is_container = issubclass(type(value), _CONTAINERS) or (is_saved(value) and not is_array(value))
            if is_container and id(value) not in self._containers:
                found += self._read(value).values()
        return found

    def _read(self, container: Any) -> dict[Any, Any]:
        node = self._reader.read(container)
        items = node.items.items() if isinstance(node.items, dict) else enumerate(node.items)
        children = {slot: it for slot, it in (*items, *node.attributes.items()) if self._reader.can_read(it)}
        self._containers[id(container)] = container
        slots = self._slots[id(container)] = {slot: id(child) for slot, child in children.items()}
        self._watch.put(id(container), node.holders, list(slots.values()))
        return children


def _is_view(value: Any) -> bool:
    """A new view may have got the identity of the array that it replaces."""
    return issubclass(type(value), np.ndarray) and value.base is not None


def is_plain(value: Any) -> bool:
    """Whether it is a container or an array. Only the state's owner can say if any other object in it is saved."""
    return issubclass(type(value), _CONTAINERS) or is_array(value)
