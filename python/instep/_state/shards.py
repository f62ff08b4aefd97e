"""The `DTensor`s of a state. Each is saved as its whole array, and its node says how it is distributed.

So nothing that is saved or hashed depends on the number of processes. A process reads and restores only its own rows.
"""

import functools
from typing import Any

from .._arrays.tensors import Array
from .._arrays.view import View, distributed, is_distributed, own_rows
from .._errors import StateMismatch
from .places import Places

_PLACEMENT, _BY_ROWS, _IN_COPIES = "placement", "rows", "copies"
_NODE = '{{"array":"torch","placement":"{}"}}'
_HINT = "hint: to shard a job's model, or to stop doing so, begin a new job from `instep export --weights`"

Described = tuple[str, tuple[tuple[int, ...], int] | None]
"""A node. If the local part has only some rows, also the whole shape and the number of its first element."""


def describe(value: Any, name: str) -> Described:
    """A `DTensor`, for crates/python/src/flatten.rs."""
    view = View.of(value, name)
    if view.rows is None:
        return _NODE.format(_IN_COPIES), None
    return _NODE.format(_BY_ROWS), (view.shape, view.elements.start)


class Loading:
    """Turns a load of whole arrays into one of this process's rows."""

    def __init__(self, old: Places) -> None:
        self._old = old
        self._wholes: dict[int, tuple[tuple[int, ...], bool, Any]] = {}
        """By the array's index: its shape, whether it is cut by rows, and the old value."""

    @functools.cached_property
    def _mesh(self) -> Any:
        return next((each.device_mesh for each in self._old.values() if is_distributed(each)), None)

    def own_part(self, index: int, name: str, node: dict[str, Any], saved: Array, old: Any) -> Array:
        if _PLACEMENT not in node:
            if is_distributed(old):
                raise StateMismatch(f'"{name}" is sharded in this worker, but not in the job\n{_HINT}')
            return saved
        if self._mesh is None:
            raise StateMismatch(f'"{name}" is sharded in the job, but not in this worker\n{_HINT}')
        self._wholes[index] = saved.shape, node[_PLACEMENT] == _BY_ROWS, old
        if node[_PLACEMENT] == _IN_COPIES:
            return saved
        rows = own_rows(len(saved), self._mesh)
        return saved[rows.start : rows.stop]

    def whole(self, index: int, restored: Any) -> Any:
        """The value for the state: the old `DTensor` if its local part was refilled, or else a new one."""
        if index not in self._wholes:
            return restored
        shape, by_rows, old = self._wholes[index]
        if is_distributed(old):
            view = View.of(old, "")
            if view.local is restored and view.shape == shape and (view.rows is not None) == by_rows:
                return old
        return distributed(restored, shape, self._mesh, by_rows=by_rows)
