"""The order of each `OrderedDict` in a state that is a dict. `apply` may use one as a queue.

The usual order is that of the keys at `join`, followed by the others in sorted order. Any other is saved with the
class, as positions among the sorted keys. A state whose order `apply` leaves alone thus keeps its hash.
"""

import json
import re
from collections import OrderedDict
from collections.abc import Iterable
from typing import Any


class Orders:
    def __init__(self) -> None:
        self._at_join: dict[str, list[Any]] = {}

    def note_at_join(self, value: OrderedDict[Any, Any], name: str) -> None:
        self._at_join[_plain(name)] = list(value)

    def describe(self, value: OrderedDict[Any, Any], name: str) -> list[int] | None:
        """Returns `None` for the usual order."""
        keys = list(value)
        # NumPy's integers can't be compared with tuples.
        places = {key: place for place, key in enumerate(keys)}
        if all(places[key] == place for place, key in enumerate(self._usual(value, name))):
            return None
        positions = {key: position for position, key in enumerate(_sorted(keys))}
        return [positions[key] for key in keys]

    def restore(self, value: OrderedDict[Any, Any], name: str, order: list[int] | None) -> None:
        keys = _sorted(value)
        for key in self._usual(value, name) if order is None else [keys[position] for position in order]:
            value.move_to_end(key)

    def _usual(self, value: OrderedDict[Any, Any], name: str) -> list[Any]:
        kept = [key for key in self._at_join.get(_plain(name), ()) if key in value]
        return kept + _sorted(value.keys() - kept)


def text_of(key: Any) -> str:
    return json.dumps(key, separators=(",", ":"), ensure_ascii=False, default=int)


def _plain(name: str) -> str:
    """Python writes a key as 1e-05 or 1e+20, and Rust as 1e-5 or 1e20."""
    return re.sub(r"(?<=\de)\+?(-?)0*(?=\d)", r"\1", name)


def _sorted(keys: Iterable[Any]) -> list[Any]:
    return sorted(keys, key=text_of)
