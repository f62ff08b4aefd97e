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
| `made` | For each new container that one step has put in several places, those that still have it. |
| `changed` | The places of each container that `apply` has changed while it was shared, so that it is no constant. |
| `replaced` | Places whose first array or container `apply` has replaced. A load writes nothing into that object. |

What else refers to an entry must not change the record, since one worker may keep entries for its log.
"""

import collections
import contextlib
import json
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._classes import copied
from ._constants import Variable, Variables
from ._errors import changed_state
from ._first_values import FirstValues
from ._origins import Origins, Path, _is_array
from ._tensors import is_torch

_NESTED = (dict, list, tuple)
_SAMPLED_ELEMENTS = 16


@dataclass(frozen=True)
class _Record:
    joined: list[list[Path]]
    kept: list[Path]
    of_kept: list[list[Path]]
    made: list[list[Path]]
    changed: list[list[Path]]
    replaced: list[Path]
    constants: dict[str, list[Path]]
    """A name stays once it is here, since a worker that joins again may have that constant in its state."""

    def groups(self) -> list[list[Path]]:
        return [*self.changed, *self.of_kept, *self.joined, *self.made]


class Ties:
    def __init__(self, current: Callable[[], Any], owners: Sequence[object], apply: object) -> None:
        """`owners` are the objects whose `state_dict` makes up the state. There are none if it is restored in place."""
        self._current = current
        self._owners = owners
        self._apply = apply
        state = current()
        self._variables = {} if owners else Variables(apply, state).constants
        self._homes = _homes(state, self._variables)
        """The places of each variable's object at `join`. They are this worker's own, and are never recorded."""
        self._known_constants = self._variables.keys() - self._homes.keys()
        self._replaced_before_load: set[Path] = set()
        self._left_alone: list[Variable] = []
        """The variables that have a first value which the last load has taken out of the state."""
        self.first_values = FirstValues(current)
        # An object may adopt the containers that it is given, so only those that nothing else refers to are safe.
        # Workers may differ in this as they do in their values: all begin with one worker's state and record.
        held = self._held_outside(state) if owners else set()
        places = _places(state) if isinstance(state, dict) else {}
        joined = _groups(places, {})
        self._shared_at_join = [places[paths[0]] for paths in joined]
        kept = sorted(path for path, container in places.items() if path and id(container) not in held)
        self._set(_Record(joined, kept, [], [], [], [], {}))

    def _set(self, record: _Record) -> None:
        self._record = record
        self._ways_to_kept = {path[:depth] for path in record.kept for depth in range(len(path) + 1)}
        entries = {key: value for key, value in vars(record).items() if value}
        self.json = json.dumps(entries, sort_keys=True) if entries else ""

    def load(self, tree: Any) -> None:
        """Takes over what the job's state records."""
        saved = tree.get("ties", {}) if isinstance(tree, dict) else {}
        groups = {key: list(map(_as_paths, saved.get(key, []))) for key in ("joined", "of_kept", "made", "changed")}
        constants = {name: _as_paths(paths) for name, paths in saved.get("constants", {}).items()}
        kept, replaced = (_as_paths(saved.get(key, [])) for key in ("kept", "replaced"))
        self._known_constants |= self._record.constants.keys()
        self._replaced_before_load = set(self._record.replaced)
        self._set(_Record(kept=kept, replaced=replaced, constants=constants, **groups))

    @contextlib.contextmanager
    def watching(self, origins: Origins) -> Iterator[None]:
        """Notes what `apply` does to containers. `origins` watches the arrays, inside this context."""
        record = self._record
        state = self._current()
        # They are held meanwhile, so that no new container can get one of their addresses.
        earlier, shared = _containers(state)
        before = _places(state, None if record.groups() else self._ways_to_kept)
        contents = {address: _contents(earlier[address]) for address in shared}
        same = _same_in_the_job(record.groups(), before) if self._owners else {}
        self._left_alone = [each for each in self._left_alone if each.is_still_there()]
        yield
        state = self._current()
        self._check_left_alone(state)
        containers, shared = _containers(state)
        made = self._made_by_apply([containers[address] for address in shared - earlier.keys()], earlier.values())
        changed = {id(before[path]) for paths in record.changed for path in paths if path in before}
        changed |= {address for address, old in contents.items() if not _is_same(old, _contents(earlier[address]))}
        after = _places(state, None if shared or record.groups() else self._ways_to_kept)
        groups = _groups(after, same)
        kept = {path for path in record.kept if path in after and after[path] is before.get(path)}
        # A load refills no container of an object.
        replaced = origins.just_replaced.union(() if self._owners else record.kept).difference(kept)
        still_made = [rest for paths in record.made if len(rest := _stayers(paths, before, after, same)) > 1]
        just_made = [paths for paths in groups if id(after[paths[0]]) in made]
        new = _Record(
            joined=[rest for paths in record.joined if (rest := _stayers(paths, before, after, same))],
            kept=[path for path in record.kept if path in kept],
            of_kept=[paths for paths in groups if not kept.isdisjoint(paths)],
            made=sorted([*just_made, *(paths for paths in still_made if id(after[paths[0]]) not in made)]),
            changed=[paths for paths in groups if any(id(after[path]) in changed for path in paths)],
            replaced=sorted(replaced.union(record.replaced)) if replaced else record.replaced,
            constants=self._places_of_constants(state),
        )
        if new != record:
            self._set(new)
        if replaced:
            self._forget_old_entries()

    def _own_constants(self) -> dict[str, Variable]:
        names = {*self._known_constants, *self._record.constants}
        return {name: self._variables[name] for name in self._variables.keys() & names}

    def _forget_old_entries(self) -> None:
        """If a variable has followed the state, its old arrays must be freed."""
        for name in [name for name in self._homes if not self._variables[name].is_still_there()]:
            del self._variables[name], self._homes[name]

    def _check_left_alone(self, state: Any) -> None:
        moved = [each for each in self._left_alone if not each.is_still_there()]
        entries = {id(item) for each in _containers(state)[0].values() for item in _children(each)} if moved else ()
        for variable in moved:
            if id(variable.look_up()) in entries:
                raise changed_state(
                    f"`apply` replaces an entry of the state and also keeps it as {variable.name}, which still had its "
                    "first value after a load\nhint: look up in the state any entry that `apply` replaces"
                )

    def _places_of_constants(self, state: Any) -> dict[str, list[Path]]:
        constants: dict[str, list[Path]] = {name: [] for name in self._record.constants}
        followed = {
            name: each for name, each in self._variables.items() if name in constants or name not in self._homes
        }
        names = {id(variable.value): name for name, variable in followed.items()}
        containers = _containers(state)[0].values() if names else []
        if any(not names.keys().isdisjoint(map(id, _children(each))) for each in containers):
            for path, container in _paths(state):
                for key, item in _items(container):
                    if (name := names.get(id(item))) is not None and followed[name].is_still_there():
                        constants.setdefault(name, []).append((*path, str(_as_loaded(key))))
        return {name: sorted(paths) for name, paths in constants.items()}

    def _attributes(self) -> list[Any]:
        values = (value for owner in self._owners for value in getattr(owner, "__dict__", {}).values())
        return [value for value in values if isinstance(value, _NESTED)]

    def _made_by_apply(self, new: list[Any], earlier: Iterable[Any]) -> set[int]:
        """Those of the new containers that equal no earlier one, which may be a load's copy of the same constant."""
        lengths = set(map(len, new))
        known = {_sample(each) for each in earlier if len(each) in lengths} if new else set()
        made = {id(each) for each in new if _sample(each) not in known}
        # A `state_dict` that copies makes new containers in every call, of constants too.
        return made & _containers(self._current())[1] if made and self._owners else made

    def _held_outside(self, state: Any) -> set[int]:
        """The containers that the program can reach without the state."""
        containers = _containers(state)[0]
        references = collections.Counter(id(item) for each in containers.values() for item in _children(each))
        references.update(map(id, self._attributes()))
        # A list that nothing else refers to shows how many references the counting itself makes.
        containers[0] = []
        others = {address: sys.getrefcount(containers[address]) - references[address] for address in containers}
        held = [address for address in containers if others[address] > others[0] and address != id(state)]
        return set(_containers([containers[address] for address in held])[0])

    def choose_containers(self, old: Any, origins: Origins) -> "Targets":
        """Decides which places get which of the containers in `old`, when the job's state is loaded."""
        record, kept = self._record, set(self._record.kept)
        originals = set(map(id, self._shared_at_join))
        constants = {name: each.value for name, each in self._own_constants().items() if each.is_still_there()}
        targets = Targets(taken=set(originals), constants=set(map(id, constants.values())))
        groups: list[list[Path]] = []
        grouped: set[Path] = set()
        for name, constant in constants.items():
            paths = record.constants.get(name, [])
            targets.add_constant(paths, constant)
            grouped.update(paths)
        grouped |= self._protect_first_values(old, targets)
        for paths in (*record.groups(), *([path] for path in record.kept)):
            if grouped.isdisjoint(paths):
                groups.append(paths)
                grouped.update(paths)
        places = _places(old) if groups else {}
        places = {path: it for path, it in places.items() if not targets.is_left_alone(path, it)}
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
        named = {path: each.value for each in self._left_alone for path in self._homes[each.name]}
        self.first_values.before_load(old, set(record.replaced), named)
        return targets

    def _protect_first_values(self, old: Any, targets: "Targets") -> set[Path]:
        """An entry that `apply` replaces may hold a constant. Returns the places that get their first value back."""
        replaced = set(self._record.replaced)
        self._left_alone = []
        if not replaced and not self._replaced_before_load:
            return set()
        targets.replaced = replaced | self._replaced_before_load
        targets.followed = set() if self._owners else Variables(self._apply, old).followed()
        put_back: set[Path] = set()
        for name, homes in self._homes.items():
            variable = self._variables[name]
            if name in self._own_constants() or id(variable.value) in targets.followed or not variable.is_still_there():
                continue
            if replaced.issuperset(homes):
                self._left_alone.append(variable)
                targets.add_constant([], variable.value)
            # The job may have gone back to before it left a place.
            elif back := [path for path in homes if path not in replaced and path in self._replaced_before_load]:
                paths = next((group for group in self._record.groups() if not set(group).isdisjoint(back)), back)
                targets.add_constant([*paths, *(path for path in homes if path not in replaced)], variable.value)
                put_back.update(paths)
        return put_back


class Targets:
    """The containers that a load fills. None is filled for two places that are apart in the job."""

    def __init__(self, taken: set[int], constants: set[int]) -> None:
        self._taken = taken
        self._constants = constants
        self.constant_at: dict[Path, Any] = {}
        self.replaced: set[Path] = set()
        self.followed: set[int] = set()
        """The objects that the program may replace along with their entries, and reads until then."""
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
        self._constants.add(id(constant))
        self.constant_at |= dict.fromkeys(paths, constant)
        self._given.discard(id(constant))
        if paths:
            self.add_group(paths, constant)
        self._given.add(id(constant))

    def is_left_alone(self, path: Path, old: Any) -> bool:
        """Whether `old` may be a constant that nobody has named, so that a load must not write into it."""
        is_constant_here = path in self.constant_at or path[:-1] in self.constant_at
        return path in self.replaced and id(old) not in self.followed and not is_constant_here

    def old_value(self, path: Path, old: Any) -> Any:
        """What a load may refill for a place. That is a constant only where the job has it, or a container of it."""
        group = self._group_of.get(path, path)
        if group in self._chosen:
            return self._chosen[group]
        if isinstance(old, dict | list) and self.is_left_alone(path, old):
            return copied(old)
        if id(old) not in self._constants or path[:-1] in self.constant_at or self.is_left_alone(path, old):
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


def _homes(state: Any, variables: dict[str, Variable]) -> dict[str, list[Path]]:
    names = {id(variable.value): name for name, variable in variables.items()}
    homes: dict[str, list[Path]] = {}
    for path, container in _paths(state) if names else []:
        for key, item in _items(container):
            if id(item) in names:
                homes.setdefault(names[id(item)], []).append((*path, str(_as_loaded(key))))
    return homes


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
