"""Who has called the strategy: Lightning, a hook that makes a loader, or other code of the program."""

import sys
import traceback
from collections.abc import Callable, Iterator
from types import FrameType

_DATA_HOOKS = "setup", "train_dataloader", "val_dataloader", "test_dataloader", "predict_dataloader"
_PASSING_ON = __name__, "instep.lightning._strategy", "torch.", "lightning_utilities.", "lightning.pytorch.core.module"
_LIBRARIES = "lightning.", "lightning_utilities.", "instep."
_OF_RANKS = "__eq__", "__ne__", "__bool__", "global_rank", "is_global_zero", "wrapped_fn"


def _frames() -> Iterator[FrameType]:
    return (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))


def _caller() -> str:
    """The name of its module."""
    names = (frame.f_globals.get("__name__", "") for frame in _frames())
    return str(next(name for name in names if not name.startswith(_PASSING_ON)))


def is_called_by_lightning() -> bool:
    """Its own collectives outside a step's end are about paths, and a single worker may make them."""
    return _caller().startswith("lightning.")


def is_called_for_sync_dist() -> bool:
    return _caller() == "lightning.pytorch.trainer.connectors.logger_connector.result"


def is_making_data() -> bool:
    return any(frame.f_code.co_name in _DATA_HOOKS for frame in _frames())


class WatchedRank(int):
    """It says when the program compares it. `rank_zero_only` reads a function's attribute, which no property sees."""

    _note: Callable[[], object]

    def __new__(cls, rank: int, note: Callable[[], object] = int) -> "WatchedRank":
        watched = super().__new__(cls, rank)
        watched._note = note
        return watched

    def __eq__(self, other: object) -> bool:
        caller = next(frame for frame in _frames() if frame.f_code.co_name not in _OF_RANKS)
        if not (caller.f_globals.get("__name__", "").startswith(_LIBRARIES) or is_making_data()):
            self._note()
        return int(self) == other

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __bool__(self) -> bool:
        return self != 0

    __hash__ = int.__hash__
