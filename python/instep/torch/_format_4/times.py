"""Format 4 has a placeholder in place of each time that an optimizer keeps (`clocks.py`).

A time in an array, a string or a whole number has lost its mark. Format 4 found its name in the source, and has a blank
in its place, which is a one or an empty string. The upgraded program gives such names in `local=`.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from ..._checks.local import Local
from ..._checks.objects import attributes_of
from ..._state.classes import copied
from .clocks import from_placeholder, to_placeholder
from .values import KIND

_Path = tuple[object, ...]
"""The keys that lead to a value."""


class Times:
    def __init__(self, local: Local) -> None:
        attributes = (name for each in local.items if not isinstance(each, str) for name in attributes_of(each))
        self._blank_names: set[object] = {*local.names, *attributes}

    def loaded(self, state: Any) -> Any:
        """The state with a number for each placeholder. A name under which it has any other value has no blanks."""
        return _mapped(state, (), self._load, {})

    def saved(self, state: Any, *, with_blanks: bool) -> Any:
        def save(path: _Path, leaf: Any) -> Any:
            saved = to_placeholder(leaf)
            return _blank(leaf) if saved is leaf and with_blanks and not self._blank_names.isdisjoint(path) else saved

        return _mapped(state, (), save, {})

    def _load(self, path: _Path, leaf: Any) -> Any:
        number = from_placeholder(leaf)
        if number is leaf and not self._blank_names.isdisjoint(path):
            is_blank = leaf == _blank(leaf)
            if not (is_blank if isinstance(is_blank, bool) else is_blank.all()):
                self._blank_names.difference_update(path)
        return number


def _blank(leaf: Any) -> Any:
    if isinstance(leaf, torch.Tensor):
        return torch.ones_like(leaf)
    if isinstance(leaf, np.ndarray):
        return np.ones_like(leaf)
    if isinstance(leaf, str):
        return ""
    return type(leaf)(1) if type(leaf) in (int, float) or isinstance(leaf, np.number) else leaf


def _mapped(tree: Any, path: _Path, replace: Callable[[_Path, Any], Any], done: dict[int, Any]) -> Any:
    """Copies a container only if something in it is replaced. One that is in several places stays one."""
    if not isinstance(tree, dict | list | tuple):
        return replace(path, tree)
    if id(tree) not in done:
        items = list(tree.items() if isinstance(tree, dict) else enumerate(tree))
        news = [_mapped(item, _below(path, tree, key), replace, done) for key, item in items]
        done[id(tree)] = tree
        if changes := {key: new for (key, old), new in zip(items, news, strict=True) if new is not old}:
            duplicate = list(tree) if isinstance(tree, tuple) else copied(tree)
            for key, new in changes.items():
                duplicate[key] = new
            done[id(tree)] = getattr(tree, "_make", type(tree))(duplicate) if isinstance(tree, tuple) else duplicate
    return done[id(tree)]


def _below(path: _Path, container: object, key: object) -> _Path:
    if not isinstance(container, dict):
        return path
    if KIND in container:
        return path if key == "items" else ()
    # The key of a helper's attribute has the helper's path first.
    return (*path, key[-1] if isinstance(key, tuple) and key else key)
