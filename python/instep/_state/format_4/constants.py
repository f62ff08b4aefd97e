"""Replays steps of format 4 that stored a constant of the program in a dict state.

The old hashes cover the constant's name and places, and that those places share memory. Only they can tell how a log
must be replayed, so a worker whose plain replay has failed takes another way after its next load.

| way | for a program that | what it does |
| --- | --- | --- |
| plain | any | It notes where a step stores a constant itself. |
| stand-ins | now stores copies | After each step, one copy replaces every new entry that equals the constant. |
| put back | is unchanged | The load puts each constant into the places that the snapshot names. |
"""

import copy
import enum
from typing import Any

import numpy as np

from ..places import Path, Places, as_loaded, is_array, places
from ..summary import summary
from .names import constants_of

_MOST_SAVED_BYTES = 1 << 28
"""A larger array is taken for data, and no copy of it is kept to undo a failed replay with."""


class Way(enum.Enum):
    PLAIN = 0
    STAND_INS = 1
    PUT_BACK = 2


class Constants:
    def __init__(self, apply: object, state: dict[Any, Any]) -> None:
        """Call it before the first load."""
        self._apply, self._state = apply, state
        self._all = constants_of(apply, state)
        entries = set(map(id, places(state).values()))
        self._apart = {name: it for name, it in self._all.items() if id(it) not in entries}
        self._first_values = {
            name: _shallow_copy(it)
            for name, it in self._all.items()
            if not is_array(it) or it.nbytes <= _MOST_SAVED_BYTES
        }
        self._way = Way.PLAIN
        self._stand_ins: dict[int, Any] = {}
        """By the identity of each constant, as `deepcopy` keeps them."""
        self._has_replayed = False
        self.stored: str | None = None
        """The name of a constant that has itself been in the state since the last load."""

    def begin_load(self) -> None:
        """Chooses the next way, and undoes what a replay has done to the constants."""
        self._way = Way((self._way.value + 1) % len(Way)) if self._has_replayed else Way.PLAIN
        if self._has_replayed or self.stored:
            apart = set(map(id, self._apart.values()))
            found = places(self._state).items()
            _put(self._state, (), {path: copy.deepcopy(it) for path, it in found if id(it) in apart})
            for name, value in self._first_values.items():
                _refill(self._all[name], value)
        self._stand_ins, self.stored = {}, None
        self._has_replayed = False

    def end_load(self, recorded: dict[str, list[Path]]) -> None:
        """`recorded` has the places of each constant in the loaded state."""
        placed = {name: paths for name, paths in recorded.items() if paths and name in self._all}
        # A container takes over its items from the loaded one, so those are put back first.
        for name in sorted(placed, key=lambda name: -max(map(len, placed[name]))):
            constant, loaded = self._all[name], places(self._state)[placed[name][0]]
            if self._way is Way.STAND_INS:
                self._stand_ins[id(constant)] = loaded
            elif self._way is Way.PUT_BACK:
                _refill(constant, loaded)
                _put(self._state, (), dict.fromkeys(placed[name], constant))
                self.stored = name

    def end_step(self, before: Places) -> dict[str, list[Path]]:
        """Returns the places of each constant that is in the state, itself or by its stand-in."""
        self._has_replayed = True
        if self._way is Way.STAND_INS:
            copies = self._copies_since(before).items()
            _put(self._state, (), {path: copy.deepcopy(it, self._stand_ins) for path, it in copies})
        # A buffer that `apply` has swapped with an entry of the state is no longer the program's.
        present = constants_of(self._apply, self._state)
        own = {name: it for name, it in self._apart.items() if present.get(name) is it}
        names = {id(self._stand_ins.get(id(it), it)): name for name, it in own.items()}
        found: dict[str, list[Path]] = {}
        for path, value in places(self._state).items():
            if name := names.get(id(value)):
                found.setdefault(name, []).append(path)
                self.stored = name if value is own[name] else self.stored
        return found

    def _copies_since(self, before: Places) -> Places:
        """For each new entry that equals a constant, that constant."""
        known = set(map(id, before.values()))
        # An empty container, such as a log, would equal every new one.
        constants = [it for it in self._apart.values() if is_array(it) or it]
        new = {path: value for path, value in places(self._state).items() if id(value) not in known}
        return {path: it for it in reversed(constants) for path, value in new.items() if _is_copy(value, it)}


def _put(value: Any, path: Path, entries: Places) -> Any:
    """The value at `path`, with these entries in their places."""
    if path in entries:
        return entries[path]
    if not any(each[: len(path)] == path for each in entries):
        return value
    if isinstance(value, tuple):
        return tuple.__new__(type(value), [_put(it, (*path, str(index)), entries) for index, it in enumerate(value)])
    for key in list(value) if isinstance(value, dict) else range(len(value)):
        value[key] = _put(value[key], (*path, str(as_loaded(key))), entries)
    return value


def _shallow_copy(value: Any) -> Any:
    return value.detach().clone() if hasattr(value, "detach") else copy.copy(value)


def _refill(target: Any, source: Any) -> None:
    if isinstance(target, dict):
        items = list(dict.items(source))
        target.clear()
        for key, item in items:
            target[key] = item
    elif isinstance(target, list):
        target[:] = source
    # One that has its values already may be read-only.
    elif summary(target) != summary(source):
        (target if isinstance(target, np.ndarray) else target.detach())[...] = source


def _is_copy(value: Any, constant: Any) -> bool:
    if type(value) is not type(constant):
        return False
    sizes = [len(it) if isinstance(it, dict | list) else (it.shape, it.dtype) for it in (value, constant)]
    return sizes[0] == sizes[1] and summary(value) == summary(constant)
