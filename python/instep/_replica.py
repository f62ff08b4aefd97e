"""The user's state and `apply`, in the form that the native module calls."""

import json
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, Protocol

from . import _native, _state
from ._context import ApplyContext
from ._errors import StateMismatch, UnsupportedType
from ._tensors import Array


class Stateful(Protocol):
    """State that hands out, and takes back, a dict of arrays."""

    def state_dict(self) -> Any: ...

    def load_state_dict(self, state: Any, /) -> object: ...


class Update(_native.Results, Mapping[str, Array]):
    """An agreed step's results by name, in sorted order: read-only NumPy views, valid during `apply`."""

    __slots__ = ()

    def __iter__(self) -> Iterator[str]:
        return iter(self._names())


class Replica:
    """One worker's copy of the state."""

    new_update = Update
    portable = staticmethod(_state.portable)

    def __init__(
        self, state: dict[Any, Any] | Stateful, apply: Callable[[Update], object], *, borrows_state: bool
    ) -> None:
        if not isinstance(state, dict) and not (hasattr(state, "state_dict") and hasattr(state, "load_state_dict")):
            raise UnsupportedType(
                f"state is a {type(state).__name__}; it must be a dict, or have `state_dict` and `load_state_dict`"
            )
        if not callable(apply):
            raise UnsupportedType(f"apply must be a function of one update, not {apply!r}")
        self._state = state
        self.owners: Sequence[object] = getattr(state, "_instep_owners", [state])
        """The program's own objects that hold the state. An adapter's state is made anew for each `join`."""
        self._apply = apply
        self._context = ApplyContext()
        self.borrows_state = borrows_state
        self.has_own_guard = getattr(state, "_instep_has_guard", False)
        """An adapter raises an error if its state is borrowed during a flush, or when the loop ends."""
        self.applied = 0

    def current(self) -> Any:
        return self._state if isinstance(self._state, dict) else self._state.state_dict()

    def apply(self, update: Update) -> None:
        self.applied = update.step - 1
        with self._context.entered():
            self._apply(update)
        self.applied = update.step

    def restore(self, meta: str, sharing: str, names: list[str], arrays: list[Array]) -> None:
        try:
            tree = json.loads(meta)
        except ValueError:
            raise StateMismatch("the job's state was not saved by a Python worker") from None
        in_place = isinstance(self._state, dict)
        by_name = dict(zip(names, arrays, strict=True))
        with self._context.entered():
            restored = _state.restore(tree, sharing, by_name, self.current(), reuse_containers=in_place)
            if not isinstance(self._state, dict):
                self._state.load_state_dict(restored)
