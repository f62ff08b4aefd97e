"""The user's state and `apply`, in the form that the native module calls."""

import json
from collections.abc import Callable, Iterator, Mapping
from typing import Any, Protocol

from . import _native, _state
from ._errors import StateMismatch, UnsupportedType
from ._tensors import Array


class Stateful(Protocol):
    """State that hands out, and takes back, a dict of arrays."""

    def state_dict(self) -> Any: ...

    def load_state_dict(self, state: Any, /) -> object: ...


class Update(Mapping[str, Array]):
    """A committed step's results by name, in sorted order: read-only NumPy views, valid during `apply`."""

    __slots__ = ("_results", "epoch", "replayed", "step")

    def __init__(self, results: _native.Results, step: int, epoch: int, replayed: bool) -> None:
        self._results = results
        self.step = step
        self.epoch = epoch
        self.replayed = replayed
        """True if this worker is catching up on a step that others computed."""

    def __getitem__(self, name: str) -> Array:
        return self._results.get(name)

    def __iter__(self) -> Iterator[str]:
        return iter(self._results.names())

    def __len__(self) -> int:
        return len(self._results)


class Replica:
    """One worker's copy of the state."""

    portable = staticmethod(_state.portable)

    def __init__(self, state: dict[Any, Any] | Stateful, apply: Callable[[Update], object]) -> None:
        if not isinstance(state, dict) and not (hasattr(state, "state_dict") and hasattr(state, "load_state_dict")):
            raise UnsupportedType(
                f"state is a {type(state).__name__}; it must be a dict, or have `state_dict` and `load_state_dict`"
            )
        if not callable(apply):
            raise UnsupportedType(f"apply must be a function of one update, not {apply!r}")
        self._state = state
        self._apply = apply
        self.applied = 0

    def current(self) -> Any:
        return self._state if isinstance(self._state, dict) else self._state.state_dict()

    def apply(self, results: _native.Results, step: int, epoch: int, replayed: bool) -> None:
        self.applied = step - 1
        self._apply(Update(results, step, epoch, replayed))
        self.applied = step

    def restore(self, meta: str, arrays: list[Array]) -> None:
        try:
            tree = json.loads(meta)
        except ValueError:
            raise StateMismatch("the job's state was not saved by a Python worker") from None
        in_place = isinstance(self._state, dict)
        restored = _state.Restorer(arrays, reuse_containers=in_place).restore(tree, self.current())
        if not isinstance(self._state, dict):
            self._state.load_state_dict(restored)
