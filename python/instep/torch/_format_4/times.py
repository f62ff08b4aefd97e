"""Format 4 has a placeholder, or a one or an empty string, in place of each time that an optimizer keeps."""

import json
import time
from collections.abc import Callable, Container
from typing import Any

import numpy as np
import torch

from ..._classes import copied

_PLACEHOLDER = "instep: a time "
_NO_TIME = 0.001
_CLOCKS = [
    name + unit for name in "time perf_counter monotonic process_time thread_time".split() for unit in ("", "_ns")
]

_Path = tuple[object, ...]
"""The keys that lead to a value, without the positions in lists, which a step may add to."""


class Times:
    def __init__(self, local_names: Container[str]) -> None:
        self._local_names = local_names
        self._stand_ins: dict[_Path, object] = {}

    def loaded(self, state: Any) -> Any:
        """The state with a number for each placeholder. It notes where those are."""
        return _mapped(state, (), self._load, {})

    def saved(self, state: Any) -> Any:
        """The state with the stand-ins that the snapshot had."""
        return _mapped(state, (), self._stand_ins.get, {}) if self._stand_ins else state

    def _load(self, path: _Path, leaf: Any) -> Any:
        if type(leaf) is str and leaf.startswith(_PLACEHOLDER):
            self._stand_ins[path] = leaf
            is_integer, offset, scale, clock = json.loads(leaf.removeprefix(_PLACEHOLDER))
            value = offset + scale * getattr(time, clock)() if clock in _CLOCKS else offset
            return (round(value) or 1) if is_integer else (value or _NO_TIME)
        # The key of a helper's attribute has the helper's path first.
        if any((key[-1] if isinstance(key, tuple) and key else key) in self._local_names for key in path):
            if isinstance(leaf, torch.Tensor | np.ndarray) and (leaf == 1).all():
                self._stand_ins[path] = leaf.clone() if isinstance(leaf, torch.Tensor) else leaf.copy()
            elif type(leaf) in (int, float, str) and leaf in (1, ""):
                self._stand_ins[path] = leaf
        return leaf


def _mapped(tree: Any, path: _Path, replace: Callable[[_Path, Any], Any], done: dict[int, Any]) -> Any:
    """Copies a container only if something in it is replaced. One that is in several places stays one."""
    if not isinstance(tree, dict | list | tuple):
        return replace(path, tree)
    if id(tree) not in done:
        is_dict = isinstance(tree, dict)
        items = list(tree.items() if isinstance(tree, dict) else enumerate(tree))
        news = [_mapped(item, (*path, key) if is_dict else path, replace, done) for key, item in items]
        done[id(tree)] = tree
        if changes := {key: new for (key, old), new in zip(items, news, strict=True) if new is not old}:
            duplicate = list(tree) if isinstance(tree, tuple) else copied(tree)
            for key, new in changes.items():
                duplicate[key] = new
            done[id(tree)] = getattr(tree, "_make", type(tree))(duplicate) if isinstance(tree, tuple) else duplicate
    return done[id(tree)]
