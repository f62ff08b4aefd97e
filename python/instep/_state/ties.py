"""Which places of a state hold one dict or list, and which have lost their first value.

The saved tree has a copy in each place, so the state also has this record. It is hashed, and is the same on all workers
because a check keeps the program's own containers out of the state. A load refills whatever it finds in
a place, except a first value that the job has replaced: the program may still use that as a constant.
"""

import functools
import json
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from .._errors import changed_state
from .places import Path, Places
from .summary import summary


@dataclass(frozen=True)
class Ties:
    groups: list[list[Path]]
    """The places of each container that has several."""
    kept: list[Path]
    """Places that still have their first container. An object's state has none, since no load refills those."""
    replaced: list[Path]
    """Places whose first array or container `apply` has replaced."""

    @classmethod
    def at_join(cls, found: Places, *, is_loaded_in_place: bool) -> "Ties":
        containers = containers_in(found)
        return cls(groups_in(containers, {}), sorted(filter(None, containers)) if is_loaded_in_place else [], [])

    @classmethod
    def parse(cls, saved: dict[str, Any]) -> "Ties":
        kept, replaced = (as_paths(saved.get(key, [])) for key in ("kept", "replaced"))
        return cls(list(map(as_paths, saved.get("groups", []))), kept, replaced)

    @functools.cached_property
    def json(self) -> str:
        return json_of({"groups": self.groups, "kept": self.kept, "replaced": self.replaced})

    def begin_step(self, found: Places) -> Callable[[Places, set[Path]], "Ties"]:
        """Returns what makes the next record, from the places after `apply` and the arrays that it has replaced."""
        # They are held meanwhile, so that no new container can get one of their addresses.
        before = {path: found[path] for paths in (self.kept, *self.groups) for path in paths if path in found}
        return functools.partial(self._after_step, before)

    def _after_step(self, before: Places, found: Places, replaced_arrays: set[Path]) -> "Ties":
        after = containers_in(found)
        groups = groups_in(after, tied_copies(self.groups, before))
        for paths in groups:
            _check_copies_are_equal(paths, after)
        kept = [path for path in self.kept if path in after and after[path] is before.get(path)]
        replaced = replaced_arrays.union(self.kept).difference(kept) if kept != self.kept else replaced_arrays
        if not replaced and groups == self.groups:
            return self
        return Ties(groups, kept, sorted(replaced.union(self.replaced)))


class Targets:
    """The containers that a load fills. None is filled for two places that are apart in the job."""

    def __init__(self, ties: Ties, old: Places) -> None:
        old = containers_in(old)
        self._replaced = set(ties.replaced)
        self._group_of = {path: paths[0] for paths in ties.groups for path in paths}
        # This worker may have one container in places that the job has always had apart.
        claims = {id(old[path]): path for path in (*ties.kept, ()) if path in old}
        self._kept = {self._group_of.get(path, path): old[path] for path in claims.values()}
        self._first_place = {self._group_of.get(path, path): path for path in claims.values()}
        self._taken = {id(old[path]) for path in (*ties.kept, *ties.replaced) if path in old}
        self._made: Places = {}

    def is_left_alone(self, path: Path) -> bool:
        """A place that was replaced may have been tied to a first container since, and then has that one's arrays."""
        for depth in reversed(range(1, len(path))):
            if first := self._first_place.get(self._group_of.get(path[:depth], ())):
                return first + path[depth:] in self._replaced
        return path in self._replaced

    def old_value(self, path: Path, old: Any) -> Any:
        """What a load may refill for a place: the first container of the places that are tied to it, or else `old`."""
        return self._kept.get(self._group_of.get(path, path), old)

    def get(self, path: Path, old: Any, make: Callable[[Any, bool], Any]) -> Any:
        """The container for a place. `make` is given an old one, and whether it may refill that."""
        group = self._group_of.get(path, path)
        if group not in self._made:
            self._made[group] = make(old, group in self._kept or id(old) not in self._taken)
            self._taken.add(id(self._made[group]))
        return self._made[group]


def containers_in(found: Places) -> Places:
    return {path: value for path, value in found.items() if isinstance(value, (dict, list))}


def groups_in(containers: Places, same: dict[int, int]) -> list[list[Path]]:
    """The places of each container that has several, in an order that all workers agree on."""
    by_container: dict[int, list[Path]] = {}
    for path, container in containers.items():
        by_container.setdefault(same.get(id(container), id(container)), []).append(path)
    return sorted(sorted(paths) for paths in by_container.values() if len(paths) > 1)


def tied_copies(groups: list[list[Path]], containers: Places) -> dict[int, int]:
    """One address for all the containers of a group, since a `load_state_dict` may have copied each by itself."""
    same: dict[int, int] = {}
    for paths in groups:
        addresses = [id(containers[path]) for path in paths if path in containers]
        same |= dict.fromkeys(addresses, next((same.get(each, each) for each in addresses), 0))
    return same


def _check_copies_are_equal(paths: list[Path], containers: Places) -> None:
    first = containers[paths[0]]
    for path in paths:
        if containers[path] is not first and summary(containers[path]) != summary(first):
            raise changed_state(
                f'"{"/".join(paths[0])}" and "{"/".join(path)}" are one container in the job\'s state, but '
                "`load_state_dict` has made two of it, and a step has changed only one\n"
                "hint: copy the whole state in one call of deepcopy, which keeps such ties, or keep it in one place"
            )


def as_paths(saved: list[list[str]]) -> list[Path]:
    return list(map(tuple, saved))


def json_of(record: dict[str, Any]) -> str:
    """Empty entries are left out, and an empty record has no text."""
    entries = {key: value for key, value in record.items() if value}
    return json.dumps(entries, sort_keys=True) if entries else ""
