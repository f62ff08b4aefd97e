"""Replays steps of format 4 that stored a constant of the program, with the upgraded program that stores a copy.

The old hashes cover the constant's name and places, and that those places share memory. So after each such step, every
new entry that equals a constant is replaced by one copy, which stands in for it.

A program that has always stored copies looks the same, and only the saved hashes can tell. So this is used only when a
replay without it has failed, and the worker loads again.
"""

import copy
from typing import Any

from ._places import Path, Places, places
from ._samples import summary


class StandIns:
    def __init__(self, constants: dict[str, Any], recorded: dict[str, list[Path]], loaded: Places) -> None:
        """`constants` are the program's objects by name, and `recorded` their places in the loaded state."""
        # An empty container, such as a log, would equal every new one.
        self._constants = {name: it for name, it in constants.items() if not isinstance(it, dict | list) or it}
        self._copies: dict[int, Any] = {}
        """By the identity of each constant, as `deepcopy` keeps them."""
        for name in constants.keys() & recorded.keys():
            for path in recorded[name][:1]:
                self._copies[id(constants[name])] = loaded[path]

    def substitute(self, state: dict[Any, Any], before: Places) -> dict[str, list[Path]]:
        """Returns the places of each constant that is now in the state."""
        known = {id(value) for value in before.values()}
        self._replaced(state, known)
        names = {id(self._copies[id(it)]): name for name, it in self._constants.items() if id(it) in self._copies}
        found: dict[str, list[Path]] = {}
        for path, value in places(state).items():
            if id(value) in names:
                found.setdefault(names[id(value)], []).append(path)
        return found

    def _replaced(self, value: Any, known: set[int]) -> Any:
        if id(value) not in known:
            for constant in self._constants.values():
                if _is_copy(value, constant):
                    return copy.deepcopy(constant, self._copies)
        if type(value) is tuple and any(id(each) not in known for each in places(value).values()):
            return tuple(self._replaced(item, known) for item in value)
        if isinstance(value, dict | list):
            for key in list(value) if isinstance(value, dict) else range(len(value)):
                value[key] = self._replaced(value[key], known)
        return value


def _is_copy(value: Any, constant: Any) -> bool:
    if type(value) is not type(constant):
        return False
    sizes = [len(it) if isinstance(it, dict | list) else (it.shape, it.dtype) for it in (value, constant)]
    return sizes[0] == sizes[1] and summary(value) == summary(constant)
