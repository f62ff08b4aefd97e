"""Dicts and lists that are in several places of a state, such as weights and an average that begins as the same dict.

The saved tree has a copy in each place, so the state also records which places hold one container. That record is
hashed, and must be the same on a worker that has loaded the state. It can't simply list all such places: once a load
has replaced a constant of the program by a copy, `apply` stores the original again, which ties nothing on that worker.
So it has only these:

| key | meaning |
| --- | --- |
| `left` | Places that shared a container at `join`, and have since got another. The rest are tied as at `join`. |
| `changed` | The places of each container that `apply` has changed while it was shared, so that it is no constant. |
"""

import contextlib
import json
import sys
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from ._origins import Origins, Path
from ._tensors import is_torch

_NESTED = (dict, list, tuple)


class Ties:
    def __init__(self, state: Any, *, follows_join: bool, follows_changes: bool) -> None:
        self._follows_changes = follows_changes
        places = _places(state) if follows_join and _shared(state) else {}
        self._at_join = [(places[paths[0]], paths) for paths in _groups(places)]
        self._set(set(), [])

    def _set(self, left: set[Path], changed: list[list[Path]]) -> None:
        self._left, self._changed = left, changed
        self.json = json.dumps({"left": sorted(left), "changed": changed}) if left or changed else ""

    def load(self, tree: Any) -> None:
        """Takes over what the job's state records."""
        saved = tree.get("ties", {}) if isinstance(tree, dict) else {}
        changed = [list(map(tuple, paths)) for paths in saved.get("changed", [])]
        self._set(set(map(tuple, saved.get("left", []))), changed)

    def _still_tied(self) -> list[list[Path]]:
        """For each container that was shared at `join`, the places that it has kept, if any."""
        groups = ([path for path in paths if path not in self._left] for _, paths in self._at_join)
        return [paths for paths in groups if paths]

    @contextlib.contextmanager
    def watching(self, current: Callable[[], Any]) -> Iterator[None]:
        """Notes what `apply` does to shared containers."""
        tied = self._still_tied()
        shared = _shared(current()) if self._follows_changes else []
        if not tied and not shared and not self._changed:
            yield
            return
        before = _places(current())
        contents = [(container, _contents(container)) for container in shared]
        yield
        after = _places(current())
        left = self._left.union(*(_leavers(paths, before, after) for paths in tied))
        changed = {id(before[path]) for paths in self._changed for path in paths if path in before}
        changed |= {id(container) for container, earlier in contents if not _is_same(earlier, _contents(container))}
        groups = [paths for paths in _groups(after) if id(after[paths[0]]) in changed]
        # A group that is still as it was at `join` needs no entry.
        self._set(left, [paths for paths in groups if paths not in tied or left.intersection(paths)])

    def choose_containers(self, old: Any, origins: Origins) -> "Targets":
        """Decides which places get which of the containers in `old`, when the job's state is loaded."""
        in_changed = {path for paths in self._changed for path in paths}
        groups = self._changed + [paths for paths in self._still_tied() if in_changed.isdisjoint(paths)]
        places = _places(old) if groups else {}
        originals = {id(container) for container, _ in self._at_join}
        tied = {path for paths in self._still_tied() for path in paths}
        targets = Targets(taken=set(originals))

        def claim(path: Path) -> tuple[bool, bool, int]:
            """Among equals, the program is likeliest to use the one to which it has the most references."""
            return id(places[path]) in originals, origins.has_kept_inside(path), sys.getrefcount(places[path])

        for paths in groups:
            own = [path for path in paths if path in places and (path in tied or id(places[path]) not in originals)]
            targets.add_group(paths, places[max(own, key=claim)] if own else None)
        return targets


class Targets:
    """The containers that a load fills. None is filled for two places that are apart in the job."""

    def __init__(self, taken: set[int]) -> None:
        self._taken = taken
        self._group_of: dict[Path, Path] = {}
        self._chosen: dict[Path, Any] = {}
        self._made: dict[Path, Any] = {}

    def add_group(self, paths: list[Path], old: Any) -> None:
        self._group_of |= dict.fromkeys(paths, paths[0])
        if old is not None and not any(old is other for other in self._chosen.values()):
            self._chosen[paths[0]] = old
            self._taken.add(id(old))

    def get(self, path: Path, old: Any, make: Callable[[Any, bool], Any]) -> Any:
        """The container for a place. `make` is given an old one, and whether it may refill that."""
        group = self._group_of.get(path, path)
        if group in self._made:
            return self._made[group]
        target = make(self._chosen[group], True) if group in self._chosen else make(old, id(old) not in self._taken)
        self._taken.add(id(target))
        if path in self._group_of:
            self._made[group] = target
        return target


def _leavers(paths: list[Path], before: dict[Path, Any], after: dict[Path, Any]) -> list[Path]:
    """Those of some tied places that `apply` has given another container, unless it gave the same one to all."""
    if len(paths) > 1 and all(path in after and after[path] is after[paths[0]] for path in paths):
        return []
    return [path for path in paths if path not in after or after[path] is not before.get(path)]


def _shared(state: Any) -> list[Any]:
    """The containers that are in several places. This runs in every step, so it makes no paths."""
    seen: set[int] = set()
    shared = {}
    found = [state] if isinstance(state, _NESTED) else []
    for container in found:
        if id(container) in seen and not isinstance(container, tuple):
            shared[id(container)] = container
        seen.add(id(container))
        items = dict.values(container) if isinstance(container, dict) else container
        found += [item for item in items if isinstance(item, _NESTED)]
    return list(shared.values())


def _places(state: Any) -> dict[Path, Any]:
    """Every dict and list, by its path."""
    found: list[tuple[Path, Any]] = [((), state)] if isinstance(state, _NESTED) else []
    for path, container in found:
        items = dict.items(container) if isinstance(container, dict) else enumerate(container)
        found += [((*path, str(_as_loaded(key))), item) for key, item in items if isinstance(item, _NESTED)]
    return {path: container for path, container in found if not isinstance(container, tuple)}


def _as_loaded(key: Any) -> Any:
    if isinstance(key, tuple):
        return tuple(map(_as_loaded, key))
    if isinstance(key, str):
        return str.__str__(key)
    return int(key) if isinstance(key, np.integer) else key


def _groups(places: dict[Path, Any]) -> list[list[Path]]:
    """The places of each container that has several, in an order that all workers agree on."""
    by_container: dict[int, list[Path]] = {}
    for path, container in places.items():
        by_container.setdefault(id(container), []).append(path)
    return sorted(sorted(paths) for paths in by_container.values() if len(paths) > 1)


def _contents(value: Any) -> list[Any]:
    """The arrays in a value, and the text of all else that it holds."""
    if isinstance(value, np.ndarray) or is_torch(value):
        return [value]
    if not isinstance(value, _NESTED):
        return [repr(value)]
    items = dict.items(value) if isinstance(value, dict) else enumerate(value)
    named = sorted(((repr(_as_loaded(key)), item) for key, item in items), key=lambda pair: pair[0])
    return [str(len(named)), *(part for name, item in named for part in (name, *_contents(item)))]


def _is_same(before: list[Any], after: list[Any]) -> bool:
    if len(before) != len(after):
        return False
    pairs = zip(before, after, strict=True)
    return all(old is new or (isinstance(old, str) and isinstance(new, str) and old == new) for old, new in pairs)
