"""What a state records about itself beside its values, in the outermost node of its tree."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

from .data_plan import Plan
from .format_4.constants import Constants
from .format_4.ties import Format4Ties
from .origins import Origins
from .places import Places, places
from .shard_layouts import ShardLayouts
from .ties import Targets, Ties

_LAYOUT, _EARLIER_LAYOUT = 6, 5
"""A job that began under 0.2.0 or earlier keeps the second. A tree with neither is of format 4."""


class _Box(list[Any]):
    """Holds a state that is a number, a string or `None`, since the node of such a value can have no further keys."""


def boxed(state: Any) -> Any:
    is_plain = isinstance(state, str | None) or type(state) in (bool, int, float)
    return _Box([state]) if is_plain else state


def unboxed(tree: Any, state: Any) -> Any:
    return state[0] if isinstance(tree, dict) and "boxed" in tree else state


class Structure:
    def __init__(
        self, state: Any, current: Callable[[], Any], *, is_loaded_in_place: bool, follows_arrays: bool
    ) -> None:
        """`current` returns the parts of the state in which the program can make ties."""
        self._current = current
        self._is_loaded_in_place = is_loaded_in_place
        self.origins = Origins(places(state), follows_apply=follows_arrays)
        self.shards = ShardLayouts(places(state))
        self._ties: Ties | Format4Ties = Ties.at_join(places(current()), is_loaded_in_place=is_loaded_in_place)
        self._constants: Constants | None = None
        self.began_earlier = False
        self.data = Plan()

    @property
    def is_format_4(self) -> bool:
        return isinstance(self._ties, Format4Ties)

    @property
    def is_as_released(self) -> bool:
        """Whether a state that is no container has no further keys, as under 0.2.0."""
        return self.began_earlier and not self.data.orders.all

    def json(self, state: Any) -> str:
        """The further keys of the outermost node, each after a comma."""
        if self.is_as_released and not isinstance(state, dict if self.is_format_4 else (dict, list, tuple)):
            return ""
        keys = {
            "kept": self.origins.kept_json,
            "ties": self._ties.json,
            "layout": None if self.is_format_4 else _EARLIER_LAYOUT if self.began_earlier else _LAYOUT,
            "shards": self.shards.json(state),
            "boxed": int(isinstance(state, _Box)),
            "data": self.data.orders.json if self.data.orders.all else None,
            "plan": self.data.json if self.data.stage else None,
        }
        return "".join(f',"{key}":{value}' for key, value in keys.items() if value)

    def load(self, tree: Any) -> None:
        """Takes over what the job's state records."""
        self._constants = None
        root = tree if isinstance(tree, dict) else {}
        self.began_earlier = root.get("layout") != _LAYOUT
        self.data = Plan.from_lists(root.get("data", []), root.get("plan"))
        self.origins.load(root.get("kept", []))
        self.shards.load(root.get("shards"))
        self._ties = (Ties.parse if "layout" in root else Format4Ties.parse)(root.get("ties", {}))

    def targets(self, old: Places) -> Targets:
        """Which of the containers in `old` a load may refill."""
        return Targets(self._present_ties(), old)

    def follow(self, constants: Constants) -> None:
        """Called after a load. Steps of format 4 then record where they store the program's constants."""
        if isinstance(self._ties, Format4Ties):
            self._constants = constants
            constants.end_load(self._ties.constants)

    def leave_format_4(self) -> None:
        self._constants = None
        self._ties = self._present_ties()

    def _present_ties(self) -> Ties:
        ties = self._ties
        return ties.converted(is_loaded_in_place=self._is_loaded_in_place) if isinstance(ties, Format4Ties) else ties

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """Notes what `apply` replaces and ties."""
        if isinstance(self._ties, Format4Ties):
            replaced_arrays = self.origins.begin_step(places(self._current(), text=str))
            next_old_ties = self._ties.begin_step(
                self._current, self._constants, is_loaded_in_place=self._is_loaded_in_place
            )
            yield
            self._ties = next_old_ties(replaced_arrays(places(self._current(), text=str)))
        else:
            found = places(self._current())
            replaced_arrays, next_ties = self.origins.begin_step(found), self._ties.begin_step(found)
            # An array that `apply` replaces must be freed at once.
            del found
            yield
            found = places(self._current())
            self._ties = next_ties(found, replaced_arrays(found))
