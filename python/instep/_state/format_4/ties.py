"""The record of ties as format 4 kept it. Its hashes cover that record, so a log of that format is replayed with it.

These rules are frozen. They list only some of the containers that have several places:

| key | meaning |
| --- | --- |
| `joined` | For each container that was shared at `join`, the places that still have it. |
| `of_kept` | The places of each first container that has several. |
| `made` | For each new container that one step has put in several places, those that still have it. |
| `changed` | The places of each container that a step has changed while it was shared. |
| `constants` | The places of each of the program's own objects that a step has stored, by its name. No step may now. |
"""

import functools
from collections.abc import Callable, Iterable
from dataclasses import asdict, dataclass
from typing import Any

import numpy as np

from ..._arrays.tensors import is_torch
from ..places import Path, Places, as_loaded, is_array, places
from ..ties import Ties, as_paths, containers_in, groups_in, json_of, tied_copies
from .constants import Constants

_NESTED = dict, list, tuple
_SAMPLED_ELEMENTS = 16


@dataclass(frozen=True)
class Format4Ties:
    changed: list[list[Path]]
    of_kept: list[list[Path]]
    joined: list[list[Path]]
    made: list[list[Path]]
    kept: list[Path]
    replaced: list[Path]
    constants: dict[str, list[Path]]

    @classmethod
    def parse(cls, saved: dict[str, Any]) -> "Format4Ties":
        groups = {key: list(map(as_paths, saved.get(key, []))) for key in ("changed", "of_kept", "joined", "made")}
        constants = {name: as_paths(paths) for name, paths in saved.get("constants", {}).items()}
        kept, replaced = (as_paths(saved.get(key, [])) for key in ("kept", "replaced"))
        return cls(kept=kept, replaced=replaced, constants=constants, **groups)

    @functools.cached_property
    def json(self) -> str:
        return json_of(asdict(self))

    def _groups(self) -> list[list[Path]]:
        return [*self.changed, *self.of_kept, *self.joined, *self.made]

    def converted(self, *, is_loaded_in_place: bool) -> Ties:
        groups: list[list[Path]] = []
        grouped: set[Path] = set()
        for paths in (*self.constants.values(), *self._groups()):
            if len(paths) > 1 and grouped.isdisjoint(paths):
                groups.append(paths)
                grouped.update(paths)
        return Ties(groups, self.kept if is_loaded_in_place else [], self.replaced)

    def begin_step(
        self, current: Callable[[], Any], program: Constants | None, *, is_loaded_in_place: bool
    ) -> Callable[[set[Path]], "Format4Ties"]:
        """Returns what makes the next record, from the arrays that `apply` has replaced."""
        state = current()
        earlier, shared_before = _containers(state)
        before = places(state)
        contents = {address: _contents(earlier[address]) for address in shared_before}
        same = {} if is_loaded_in_place else tied_copies(self._groups(), before)

        def end_step(replaced_arrays: set[Path]) -> Format4Ties:
            state = current()
            stored = program.end_step(before) if program else {}
            containers, shared = _containers(state)
            made = _unlike([containers[address] for address in shared - earlier.keys()], earlier.values())
            if made and not is_loaded_in_place:
                made &= _containers(current())[1]
            changed = {id(before[path]) for paths in self.changed for path in paths if path in before}
            changed |= {address for address, old in contents.items() if not _is_same(old, _contents(earlier[address]))}
            after = containers_in(found := places(state))
            groups = groups_in(after, same)
            kept = {path for path in self.kept if path in after and after[path] is before.get(path)}
            replaced = replaced_arrays.union(self.kept if is_loaded_in_place else ()).difference(kept)
            still_made = [rest for paths in self.made if len(rest := _stayers(paths, before, after, same)) > 1]
            just_made = [paths for paths in groups if id(after[paths[0]]) in made]
            constants = {name: _new_places(paths, before, found) for name, paths in self.constants.items()}
            constants |= {name: sorted({*paths, *constants.get(name, ())}) for name, paths in stored.items()}
            return Format4Ties(
                changed=[paths for paths in groups if any(id(after[path]) in changed for path in paths)],
                of_kept=[paths for paths in groups if not kept.isdisjoint(paths)],
                joined=[rest for paths in self.joined if (rest := _stayers(paths, before, after, same))],
                made=sorted([*just_made, *(paths for paths in still_made if id(after[paths[0]]) not in made)]),
                kept=[path for path in self.kept if path in kept],
                replaced=sorted(replaced.union(self.replaced)),
                constants=constants,
            )

        return end_step


def _stayers(paths: list[Path], before: Places, after: Places, same: dict[int, int]) -> list[Path]:
    """Those of some tied places that a step has left their container, or all if it gave the same one to all."""
    old, new = ({path: same.get(id(it[path]), id(it[path])) for path in paths if path in it} for it in (before, after))
    if len(new) == len(paths) > 1 and len(set(new.values())) == 1:
        return paths
    return [path for path in new if new[path] == old.get(path)]


def _new_places(paths: list[Path], before: Places, after: Places) -> list[Path]:
    addresses = {id(before[path]) for path in paths if path in before}
    return sorted(path for path, value in after.items() if id(value) in addresses)


def _children(container: Any) -> list[Any]:
    items = dict.values(container) if isinstance(container, dict) else container
    return [item for item in items if isinstance(item, _NESTED)]


def _containers(state: Any) -> tuple[dict[int, Any], set[int]]:
    """All containers by address, and the addresses of the dicts and lists that are in several places."""
    seen: dict[int, Any] = {}
    again = []
    found = [state] if isinstance(state, _NESTED) else []
    for container in found:
        if id(container) in seen:
            again.append(container)
        else:
            seen[id(container)] = container
            found += _children(container)
    inside: dict[int, Any] = {}
    for container in again:
        if id(container) not in inside:
            inside[id(container)] = container
            again += _children(container)
    return seen, {address for address, container in inside.items() if not isinstance(container, tuple)}


def _unlike(new: list[Any], earlier: Iterable[Any]) -> set[int]:
    """The addresses of those new containers that equal no earlier one."""
    lengths = set(map(len, new))
    known = {_sample(each) for each in earlier if len(each) in lengths}
    return {id(each) for each in new if _sample(each) not in known}


def _contents(value: Any) -> list[Any]:
    """The arrays in a value, and the text of all else that it holds."""
    if is_array(value):
        return [value]
    if not isinstance(value, _NESTED):
        return [repr(value)]
    items = dict.items(value) if isinstance(value, dict) else enumerate(value)
    named = sorted(((repr(as_loaded(key)), item) for key, item in items), key=lambda pair: pair[0])
    return [str(len(named)), *(part for name, item in named for part in (name, *_contents(item)))]


def _sample(container: Any) -> tuple[str, ...]:
    """Equal containers have equal samples. It reads only the start of an array."""
    return tuple(part if isinstance(part, str) else repr(_start_of(part)) for part in _contents(container))


def _start_of(array: Any) -> Any:
    elements = array.detach().flatten() if is_torch(array) else np.asarray(array).flat
    return tuple(array.shape), elements[:_SAMPLED_ELEMENTS].tolist()


def _is_same(before: list[Any], after: list[Any]) -> bool:
    if len(before) != len(after):
        return False
    pairs = zip(before, after, strict=True)
    return all(old is new or (isinstance(old, str) and isinstance(new, str) and old == new) for old, new in pairs)
