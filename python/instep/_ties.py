"""Dicts and lists that are in several places of a state, such as weights and an average that begins as the same dict.

The saved tree has a copy in each place, so the state also records which places hold one container. That record is
hashed, and must be the same on a worker that has loaded the state. It can't simply list all such places: once a load
has replaced a constant of the program by a copy, `apply` stores the original again, which ties nothing on that worker.
So it lists those of the containers that no load can part from a constant:

| key | meaning |
| --- | --- |
| `joined` | For each container that was shared at `join`, the places that still have it. |
| `constants` | The places of each constant of the program (`_constants.py`), by its name. |
| `kept` | Places whose container `apply` has never replaced. A load keeps that very object, or it is no constant. |
| `of_kept` | The places of each such container that has several. |
| `changed` | The places of each container that is no constant: `apply` has made it for them, or changed it there. |
"""

import collections
import contextlib
import json
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._classes import copied
from ._constants import Variable
from ._origins import Origins, Path, _is_array
from ._tensors import Layout

_NESTED = (dict, list, tuple)
_Keys = tuple[Any, ...]


@dataclass(frozen=True)
class _Record:
    joined: list[list[Path]]
    kept: list[Path]
    of_kept: list[list[Path]]
    changed: list[list[Path]]
    constants: dict[str, list[Path]]
    """A name stays once it is here, since a worker that joins again may have that constant in its state."""

    def groups(self) -> list[list[Path]]:
        return [*self.changed, *self.of_kept, *self.joined]


class Ties:
    def __init__(self, current: Callable[[], Any], owners: Sequence[object], variables: dict[str, Variable]) -> None:
        """`owners` are the objects whose `state_dict` makes up the state. There are none if it is restored in place."""
        self._current = current
        self._owners = owners
        self._variables = variables
        state = current()
        self._homes = _homes(state, variables)
        """The keys that led to each variable's object at `join`. It is taken for a constant once it leaves a place."""
        self._known_constants = variables.keys() - self._homes.keys()
        # An object may adopt the containers that it is given, so only those that nothing else refers to are safe.
        held = self._held_outside(state, ()) if owners else set()
        places = _places(state) if isinstance(state, dict) else {}
        joined = _groups(places, {})
        self._shared_at_join = [places[paths[0]] for paths in joined]
        kept = sorted(path for path, container in places.items() if path and id(container) not in held)
        self._set(_Record(joined, kept, [], [], {}))

    def _set(self, record: _Record) -> None:
        self._record = record
        self._ways_to_kept = {path[:depth] for path in record.kept for depth in range(len(path) + 1)}
        entries = {key: value for key, value in vars(record).items() if value}
        self.json = json.dumps(entries, sort_keys=True) if entries else ""

    def load(self, tree: Any) -> None:
        """Takes over what the job's state records."""
        saved = tree.get("ties", {}) if isinstance(tree, dict) else {}
        groups = {key: list(map(_as_paths, saved.get(key, []))) for key in ("joined", "of_kept", "changed")}
        constants = {name: _as_paths(paths) for name, paths in saved.get("constants", {}).items()}
        self._known_constants |= self._record.constants.keys()
        self._set(_Record(kept=_as_paths(saved.get("kept", [])), constants=constants, **groups))

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """Notes what `apply` does to containers."""
        record = self._record
        state = self._current()
        at_home = self._at_home(state)
        # They are held meanwhile, so that no new container can get one of their addresses.
        earlier, shared = _containers(state)
        earlier |= {id(value): value for value in self._attributes()}
        before = _places(state, None if record.groups() else self._ways_to_kept)
        contents = {address: _contents(earlier[address]) for address in shared}
        same = _same_in_the_job(record.groups(), before) if self._owners else {}
        yield
        state = self._current()
        shared = _containers(state)[1]
        changed = self._made_by_apply(state, shared - earlier.keys(), earlier)
        changed |= {id(before[path]) for paths in record.changed for path in paths if path in before}
        changed |= {address for address, old in contents.items() if not _is_same(old, _contents(earlier[address]))}
        after = _places(state, None if shared or record.groups() else self._ways_to_kept)
        groups = _groups(after, same)
        kept = {path for path in record.kept if path in after and after[path] is before.get(path)}
        new = _Record(
            joined=[rest for paths in record.joined if (rest := _stayers(paths, before, after, same))],
            kept=[path for path in record.kept if path in kept],
            of_kept=[paths for paths in groups if not kept.isdisjoint(paths)],
            changed=[paths for paths in groups if any(id(after[path]) in changed for path in paths)],
            constants=self._places_of_constants(state, self._leavers(at_home, state)),
        )
        if new != record:
            self._set(new)

    def _own_constants(self) -> dict[str, Variable]:
        names = {*self._known_constants, *self._record.constants}
        return {name: self._variables[name] for name in self._variables.keys() & names}

    def _at_home(self, state: Any) -> list[tuple[str, _Keys]]:
        homes = ((name, keys) for name, homes in self._homes.items() for keys in homes)
        return [(name, keys) for name, keys in homes if _is_in(_look_up(state, keys), self._variables[name].value)]

    def _leavers(self, at_home: list[tuple[str, _Keys]], state: Any) -> set[str]:
        """The variables that still have an object which `apply` has just replaced in the state."""
        names = {name for name, _ in set(at_home).difference(self._at_home(state))} - self._record.constants.keys()
        # The others have followed the state, and their old arrays must be freed.
        for name in [name for name in names if not self._variables[name].is_still_there()]:
            del self._variables[name], self._homes[name]
        return names & self._variables.keys()

    def _places_of_constants(self, state: Any, new: set[str]) -> dict[str, list[Path]]:
        constants: dict[str, list[Path]] = {name: [] for name in (*self._record.constants, *new)}
        followed = {
            name: each for name, each in self._variables.items() if name in constants or name not in self._homes
        }
        names = {id(variable.value): name for name, variable in followed.items()}
        # A load may have put a view of such an array in a second place, before it was taken for a constant.
        arrays = (name for name in sorted(followed.keys() & self._homes.keys()) if _is_array(followed[name].value))
        layouts = {Layout.of(followed[name].value): name for name in arrays}
        containers = _containers(state)[0].values() if names else []
        if layouts or any(not names.keys().isdisjoint(map(id, _children(each))) for each in containers):
            for path, container in _paths(state):
                for key, item in _items(container):
                    name = names.get(id(item))
                    if name is None and layouts and _is_array(item) and (name := layouts.get(Layout.of(item))):
                        value = followed[name].value
                        name = name if type(item) is type(value) and item.dtype == value.dtype else None
                    if name is not None and followed[name].is_still_there():
                        constants.setdefault(name, []).append((*path, str(_as_loaded(key))))
        return {name: sorted(paths) for name, paths in constants.items()}

    def _attributes(self) -> list[Any]:
        values = (value for owner in self._owners for value in getattr(owner, "__dict__", {}).values())
        return [value for value in values if isinstance(value, _NESTED)]

    def _made_by_apply(self, state: Any, new: set[int], earlier: Collection[int]) -> set[int]:
        """Those of the new containers to which only the state refers, so that they are no constants."""
        if not new:
            return set()
        made = new - self._held_outside(state, earlier)
        # A `state_dict` that copies makes new containers in every call, of constants too.
        return made & _containers(self._current())[1] if self._owners else made

    def _held_outside(self, state: Any, known: Collection[int]) -> set[int]:
        """The containers that the program can reach without the state, but for those that are `known`."""
        containers = _containers(state)[0]
        references = collections.Counter(id(item) for each in containers.values() for item in _children(each))
        references.update(map(id, self._attributes()))
        # A list that nothing else refers to shows how many references the counting itself makes.
        containers[0] = []
        others = {address: sys.getrefcount(containers[address]) - references[address] for address in containers}
        held = [address for address in containers if others[address] > others[0] and address != id(state)]
        return set(_containers([containers[address] for address in held if address not in known])[0])

    def choose_containers(self, old: Any, origins: Origins) -> "Targets":
        """Decides which places get which of the containers in `old`, when the job's state is loaded."""
        record, kept = self._record, set(self._record.kept)
        originals = set(map(id, self._shared_at_join))
        constants = {name: each.value for name, each in self._own_constants().items() if each.is_still_there()}
        targets = Targets(taken=set(originals), constants=set(map(id, constants.values())))
        groups: list[list[Path]] = []
        grouped: set[Path] = set()
        for name, constant in constants.items():
            # The job may have gone back to before it first left a place.
            homes = [tuple(str(_as_loaded(key)) for key in keys) for keys in self._homes.get(name, [])]
            tied = next((group for group in record.groups() if not set(group).isdisjoint(homes)), homes)
            paths = record.constants.get(name, tied)
            targets.add_constant(paths, constant)
            grouped.update(paths)
        for paths in (*record.groups(), *([path] for path in record.kept)):
            if grouped.isdisjoint(paths):
                groups.append(paths)
                grouped.update(paths)
        places = _places(old) if groups else {}
        at_home = kept.union(*record.joined)
        reserved = originals | {id(places[path]) for path in kept if path in places}

        def claim(path: Path) -> tuple[bool, bool, bool, int]:
            """Among equals, the program is likeliest to use the one to which it has the most references."""
            is_original = id(places[path]) in originals
            return path in kept, is_original, origins.has_kept_inside(path), sys.getrefcount(places[path])

        for paths in groups:
            own = [path for path in paths if path in places and (path in at_home or id(places[path]) not in reserved)]
            best = max(own, key=claim) if len(own) > 1 else next(iter(own), None)
            targets.add_group(paths, None if best is None else places[best])
        return targets


class Targets:
    """The containers that a load fills. None is filled for two places that are apart in the job."""

    def __init__(self, taken: set[int], constants: set[int]) -> None:
        self._taken = taken
        self._constants = constants
        self.constant_at: dict[Path, Any] = {}
        self._group_of: dict[Path, Path] = {}
        self._chosen: dict[Path, Any] = {}
        self._given = set(constants)
        self._made: dict[Path, Any] = {}

    def add_group(self, paths: list[Path], old: Any) -> None:
        self._group_of |= dict.fromkeys(paths, paths[0])
        if old is not None and id(old) not in self._given:
            self._chosen[paths[0]] = old
            self._given.add(id(old))
            self._taken.add(id(old))

    def add_constant(self, paths: list[Path], constant: Any) -> None:
        self.constant_at |= dict.fromkeys(paths, constant)
        self._given.discard(id(constant))
        if paths:
            self.add_group(paths, constant)
        self._given.add(id(constant))

    def old_value(self, path: Path, old: Any) -> Any:
        """What a load may refill for a place. That is a constant only where the job has it, or a container of it."""
        group = self._group_of.get(path, path)
        if group in self._chosen:
            return self._chosen[group]
        if id(old) not in self._constants or path[:-1] in self.constant_at:
            return old
        # A container that `apply` has replaced may have handed on its arrays.
        return copied(old) if isinstance(old, dict | list) else None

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


def _homes(state: Any, variables: dict[str, Variable]) -> dict[str, list[_Keys]]:
    names = {id(variable.value): name for name, variable in variables.items()}
    homes: dict[str, list[_Keys]] = {}
    found: list[tuple[_Keys, Any, tuple[int, ...]]] = [((), state, ())] if names else []
    for keys, value, parents in found:
        if id(value) in names:
            homes.setdefault(names[id(value)], []).append(keys)
        if isinstance(value, _NESTED) and id(value) not in parents:
            found += [((*keys, key), item, (*parents, id(value))) for key, item in _items(value)]
    return homes


def _look_up(value: Any, keys: _Keys) -> Any:
    for key in keys:
        if isinstance(value, dict):
            value = dict.get(value, key)
        else:
            value = value[key] if isinstance(value, list | tuple) and key in range(len(value)) else None
    return value


def _is_in(entry: Any, value: Any) -> bool:
    """Whether an entry of the state is that object, or a view of it."""
    if entry is value or not (_is_array(entry) and _is_array(value)):
        return entry is value
    ours, theirs = Layout.of(entry), Layout.of(value)
    return ours.device == theirs.device and ours.start < theirs.end and theirs.start < ours.end


def _as_paths(saved: list[list[str]]) -> list[Path]:
    return list(map(tuple, saved))


def _same_in_the_job(groups: list[list[Path]], places: dict[Path, Any]) -> dict[int, int]:
    """One address for all the containers of a group, since a `load_state_dict` may have copied each by itself."""
    same: dict[int, int] = {}
    for paths in groups:
        addresses = [id(places[path]) for path in paths if path in places]
        same |= dict.fromkeys(addresses, next((same.get(each, each) for each in addresses), 0))
    return same


def _stayers(paths: list[Path], before: dict[Path, Any], after: dict[Path, Any], same: dict[int, int]) -> list[Path]:
    """Those of some tied places that `apply` has left their container, or all if it gave the same one to all."""
    old, new = ({path: same.get(id(it[path]), id(it[path])) for path in paths if path in it} for it in (before, after))
    if len(new) == len(paths) > 1 and len(set(new.values())) == 1:
        return paths
    return [path for path in new if new[path] == old.get(path)]


def _children(container: Any) -> Iterable[Any]:
    return dict.values(container) if isinstance(container, dict) else container


def _containers(state: Any) -> tuple[dict[int, Any], set[int]]:
    """All containers by address, and the dicts and lists that are in several places. Paths would be slow to make."""
    seen: dict[int, Any] = {}
    again = []
    found = [state] if isinstance(state, _NESTED) else []
    for container in found:
        if id(container) in seen:
            again.append(container)
        else:
            seen[id(container)] = container
            found += [item for item in _children(container) if isinstance(item, _NESTED)]
    inside: dict[int, Any] = {}
    for container in again:
        if id(container) not in inside:
            inside[id(container)] = container
            again += [item for item in _children(container) if isinstance(item, _NESTED)]
    return seen, {address for address, container in inside.items() if not isinstance(container, tuple)}


def _items(container: Any) -> Iterable[tuple[Any, Any]]:
    return dict.items(container) if isinstance(container, dict) else enumerate(container)


def _places(state: Any, only: set[Path] | None = None) -> dict[Path, Any]:
    """Every dict and list by its path, or `only` some."""
    return {path: container for path, container in _paths(state, only) if not isinstance(container, tuple)}


def _paths(state: Any, only: set[Path] | None = None) -> list[tuple[Path, Any]]:
    """Tuples too. A state that contains itself is refused when it is next read."""
    found: list[tuple[Path, Any, tuple[int, ...]]] = [((), state, ())] if isinstance(state, _NESTED) else []
    for path, container, parents in found:
        if id(container) in parents:
            continue
        items = _items(container)
        children = (((*path, str(_as_loaded(key))), item) for key, item in items if isinstance(item, _NESTED))
        found += [(way, item, (*parents, id(container))) for way, item in children if only is None or way in only]
    return [(path, container) for path, container, _ in found]


def _as_loaded(key: Any) -> Any:
    if isinstance(key, tuple):
        return tuple(map(_as_loaded, key))
    if isinstance(key, str):
        return str.__str__(key)
    return int(key) if isinstance(key, np.integer) else key


def _groups(places: dict[Path, Any], same: dict[int, int]) -> list[list[Path]]:
    """The places of each container that has several, in an order that all workers agree on."""
    by_container: dict[int, list[Path]] = {}
    for path, container in places.items():
        by_container.setdefault(same.get(id(container), id(container)), []).append(path)
    return sorted(sorted(paths) for paths in by_container.values() if len(paths) > 1)


def _contents(value: Any) -> list[Any]:
    """The arrays in a value, and the text of all else that it holds."""
    if _is_array(value):
        return [value]
    if not isinstance(value, _NESTED):
        return [repr(value)]
    named = sorted(((repr(_as_loaded(key)), item) for key, item in _items(value)), key=lambda pair: pair[0])
    return [str(len(named)), *(part for name, item in named for part in (name, *_contents(item)))]


def _is_same(before: list[Any], after: list[Any]) -> bool:
    if len(before) != len(after):
        return False
    pairs = zip(before, after, strict=True)
    return all(old is new or (isinstance(old, str) and isinstance(new, str) and old == new) for old, new in pairs)
