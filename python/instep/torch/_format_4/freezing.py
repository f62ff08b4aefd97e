"""How format 4 records changes of `requires_grad`: each with a date, and a history of its parameter."""

from collections.abc import Sequence
from typing import Any

from ..._arrays.tensors import Array

_MADE_IN_STEP = 2
"""A step submitted this for such a change, and 1 for one that was made outside the loops."""
_HISTORY = ""


class Changes:
    def __init__(self, names: Sequence[str]) -> None:
        self._names = names
        self._changes: dict[str, tuple[bool, int]] = {}
        self._history: dict[str, tuple[bool, bool]] = {}
        """The flag in the first loop, and whether the last change was made outside the loops."""
        self._is_at_loop_end: bool | None = None

    def flags(self) -> dict[str, bool]:
        return {name: flag for name, (flag, _) in self._changes.items()}

    def state_dict(self) -> dict[str, Any]:
        history = {_HISTORY: (self._is_at_loop_end, dict(self._history))} if self._history else {}
        return {**self._changes, **history}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._changes = {name: change for name, change in state.items() if name != _HISTORY}
        self._is_at_loop_end, self._history = state.get(_HISTORY, (None, {}))

    def apply(self, step: int, rows: Array) -> None:
        count = len(self._names)
        self._is_at_loop_end = bool(rows[0, count]) if rows.shape[1] > count else None
        for name, frozen, thawed in zip(self._names, *rows[:, :count], strict=True):
            if made := max(frozen, thawed):
                self.record(name, bool(thawed == made), step, is_outside=bool(made != _MADE_IN_STEP))

    def record(self, name: str, flag: bool, step: int, *, is_outside: bool) -> None:
        earlier = self._changes.get(name)
        reverses = self._is_at_loop_end is not None and earlier is not None and earlier[1] == 0
        if name in self._history:
            self._history[name] = self._history[name][0], is_outside
        elif earlier is None and self._is_at_loop_end is not None:
            self._history[name] = flag == (is_outside and step == 1), is_outside
        self._changes[name] = flag, (step - 1 if reverses else 0) if is_outside else step
