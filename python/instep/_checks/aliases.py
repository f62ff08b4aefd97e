"""The program's own names for entries of the state, such as `w = state["w"]`.

A load refills an entry's first value for as long as that has its place, so such a name stays good. Once a step has
replaced the entry, a new process has that object as it was at `join`, and apart from the state. So the name may then be
used only for an object that is still as it was, and that the state no longer has.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

from .._arrays.jax import is_jax
from .._state.places import Extent, Footprint, Places, extent_of, is_array, is_same_entry, places
from .contents import checksum_of


class _FirstValue(NamedTuple):
    value: Any
    extent: Extent | None
    contents: object


class Aliases:
    def __init__(self, at_join: Places, *, spares_first_values: bool) -> None:
        self._homes = at_join
        """The places that still have their first value."""
        self._at_home = Footprint(at_join.values())
        self._spares_first_values = spares_first_values
        self._named: dict[int, _FirstValue] = {}

    def note_names(self, held: Iterable[Any]) -> None:
        """`held` are the objects of the state to which something outside refers."""
        for each in held:
            if each is not self._homes.get(()) and id(each) not in self._named:
                for value in (each, *places(each).values()):
                    if id(value) not in self._named and self._at_home.covers(value):
                        contents = _contents(value) if self._spares_first_values else None
                        self._named[id(value)] = _FirstValue(value, extent_of(value), contents)

    def has_any(self, keys: set[int]) -> bool:
        """Whether any of these identities is that of a first value."""
        return not (self._at_home.objects.keys().isdisjoint(keys) and self._named.keys().isdisjoint(keys))

    def follow(self, found: Places, state: Footprint) -> list[Any]:
        """Takes note of the state's present places. Returns the objects that may no longer be used by a name."""
        homes = {path: found[path] for path, value in self._homes.items() if is_same_entry(value, found.get(path))}
        has_lost_none = len(homes) == len(self._homes)
        self._homes, self._at_home = homes, Footprint(homes.values())
        if has_lost_none:
            return []
        gone = [self._named.pop(key) for key, it in list(self._named.items()) if not self._at_home.covers(it.value)]
        return [first.value for first in gone if self._is_stranded(first, state)]

    def _is_stranded(self, first: _FirstValue, state: Footprint) -> bool:
        if state.touches(first.value):
            # A tensor whose `data` has been assigned is still the same entry, in other memory.
            return extent_of(first.value) == first.extent
        return not self._spares_first_values or _contents(first.value) != first.contents


def _contents(value: Any) -> object:
    """What is in a container counts by its identity, since it is a first value of its own."""
    if is_array(value):
        return checksum_of(value)
    items = value.items() if isinstance(value, dict) else enumerate(value)
    return {key: _outline(item) for key, item in items}


def _outline(item: Any) -> object:
    if isinstance(item, tuple):
        return tuple(map(_outline, item))
    return id(item) if isinstance(item, dict | list) or is_array(item) or is_jax(item) else repr(item)
