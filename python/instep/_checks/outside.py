"""Enforces one rule: `apply` changes nothing that it can reach, other than the state and what `local=` names.

A process that has taken a million steps then differs from a new one only in its state, so a load is as good as having
been there. One change needs no declaration: storing an entry under the key `update.step`.

In most steps only references and checksums are compared. A survey also reads the whole state, to learn which objects
belong to it. There is one at `join`, after a load, in steps 1, 2, 4, 8 and so on, and whenever a comparison calls for
it. journal/closed-state.md has the reasons and the costs.
"""

import contextlib
import functools
import random
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from .._errors import changed_state
from .._process.threads import has_other_threads
from .._state.places import Footprint, Places, is_array
from .._state.ties import containers_in
from .aliases import Aliases
from .changes import Change, changes_between, references_to, with_entry_of_step
from .contents import Contents, Marks
from .local import Local
from .moves import Moved, Moves, is_plain
from .nodes import CONTENTS, Key, Node, Reader, item_text
from .proof import unsaved
from .reach import Reach

_CHANGED = (
    "step {step} has changed {name}, which is not saved, so a restart would lose that\n"
    "hint: if later steps depend on it, put it in the state, which with PyTorch is extra_state=. If it is only for "
    "logging, or a cache, pass it to join() in local=[...], as an object or as the name of its variable or attribute"
)
_OTHER_THREAD = ". Do so too if another thread changes it"
_STORED = (
    "step {step} has put {name} into the state, and a load would part the two\n"
    "hint: store a copy, or put the object in the state before join()"
)
_STRANDED = (
    "step {step} has replaced or moved an entry of the state that is still in use as {name}, which a load would not "
    "restore\nhint: look that entry up in the state, or change it in place. If no result depends on that name, pass it "
    "to join() in local=[...]"
)


class Outside:
    def __init__(
        self,
        roots: Callable[[], dict[str, object]],
        read_places: Callable[[], Places],
        saved: Callable[[], Any] | None,
        local: Local,
        *,
        spares_first_values: bool,
    ) -> None:
        """Walks what `apply` reaches. Call it before the first load.

        Args:
            roots: Returns the functions that a step runs, and the objects that it is given. It runs in every step.
            read_places: Returns every object of the state. It runs in a survey.
            saved: Returns the results of the program's own `state_dict` methods, if it has any.
            spares_first_values: Whether a load leaves a first value alone once a step has replaced it.
        """
        self._roots, self._read_places, self._saved, self._local = roots, read_places, saved, local
        self._reader = Reader(local, roots().values(), is_dict_state=saved is None)
        self._contents = Contents()
        self._reach = Reach(self._reader, self._contents.add, self._forget)
        self._aliases = Aliases(found := read_places(), spares_first_values=spares_first_values)
        self._apart: dict[int, Any] = {}
        """The containers and arrays that the last survey has found outside the state."""
        self._proved: dict[int, set[Key]] = {}
        """The parts of each object that a `state_dict` is known to save."""
        self._subclassed: dict[str, object] = {}
        """The containers of a dict state that can have attributes, which are not saved."""
        self._take_stock(found)
        self._is_stock_old = True

    def note_load(self) -> None:
        self._is_stock_old = True

    @contextlib.contextmanager
    def watching(self, step: int) -> Iterator[None]:
        """Raises `UsageError` after a body that has broken the rule."""
        check = self.begin_step(step)
        yield
        check()

    def begin_step(self, step: int) -> Callable[[], None]:
        """Returns the check to call after the step. What the loop has done until now doesn't count."""
        if self._is_stock_old:
            self._take_stock(self._read_places())
            self._is_stock_old = False
        else:
            self._catch_up(self._moves.has)
        # The step's number decides, so that a joiner's steps cost no more than the others'.
        is_survey = step.bit_count() == 1
        marks = self._contents.read(is_survey=is_survey)
        return functools.partial(self._check, step, marks, is_survey)

    def _set_roots(self, is_state: Callable[[Any], bool]) -> None:
        roots = self._roots() | self._subclassed
        # A library may draw from these without the program's naming them. So may a thread that loads data.
        if not has_other_threads():
            roots |= {"random": random, "numpy.random": np.random}
        self._reach.set_roots(roots, is_state)

    def _catch_up(self, is_state: Callable[[Any], bool]) -> None:
        self._set_roots(is_state)
        self._reach.update(self._reach.changed(), is_state)
        self._reach.follow_imports(is_state)

    def _take_stock(self, found: Places) -> None:
        """A survey that judges nothing."""
        state = Footprint(found.values())
        self._catch_up(state.covers)
        self._sort(found, state)
        self._aliases.follow(found, state)
        self._aliases.note_names(self._reach.held.values())

    def _sort(self, found: Places, state: Footprint) -> None:
        """Decides anew which of the objects in reach belong to the state."""
        if self._saved is None:
            subclassed = (path for path, it in containers_in(found).items() if type(it) not in (dict, list))
            self._subclassed = {"state" + "".join(map(item_text, path)): found[path] for path in subclassed}
            self._set_roots(state.covers)
        reach = self._reach
        misplaced = [node.value for key, node in reach.nodes.items() if state.covers(node.value) != (key in reach.held)]
        reach.read_again(misplaced, state.covers)
        outside = (*(node.value for key, node in reach.nodes.items() if key not in reach.held), *self._local.items)
        self._apart = {id(each): each for each in outside if _can_be_stored(each) and not state.touches(each)}
        self._contents.leave_out(state)
        self._moves = Moves(self._reader, reach.held, state.covers)

    def _forget(self, key: int) -> None:
        self._contents.remove(key)
        self._apart.pop(key, None)
        self._proved.pop(key, None)

    def _check(self, step: int, marks: Marks, is_survey: bool) -> None:
        nodes, changes = self._compare(step)
        if (after := self._contents.read(is_survey=is_survey)) != marks:
            changes += [Change(self._reach.nodes[key].value, CONTENTS) for key in marks if marks[key] != after[key]]
        unproved = [each for each in changes if each.part not in self._proved.get(id(each.holder), ())]
        if is_survey or unproved or self._may_matter(moved := self._moved(changes)):
            self._survey(step, nodes, unproved)
            return
        # A saved attribute that held an object of the state still does.
        stored = {id(each.new) for each in changes if id(each.old) in self._reach.held}
        self._reach.update(nodes, lambda value: id(value) in stored)
        if moved.gained or moved.lost:
            self._moves.keep_only(self._reach.held)

    def _compare(self, step: int) -> tuple[list[Node], list[Change]]:
        """The new nodes of the objects whose references have changed, and the changes that the rule is about."""
        nodes, changes = [], []
        for new in self._reach.changed():
            old = self._reach.nodes[id(new.value)]
            excused = with_entry_of_step(old, new, step)
            changes += changes_between(excused or old, new)
            nodes.append(new if excused is None else self._reach.note_logged(new, step))
        return nodes, changes

    def _moved(self, changes: list[Change]) -> Moved:
        gained: list[Any] = []
        lost: list[int] = []
        for change in changes:
            old, new = change.exchanged()
            lost += map(id, filter(self._reader.can_read, old))
            gained += filter(self._reader.can_read, new)
        return self._moves.take(gained, lost)

    def _may_matter(self, moved: Moved) -> bool:
        """Whether anything has moved inside the state but new objects, to which nothing else refers."""
        if self._aliases.has_any(moved.lost):
            return True
        if any(id(each) in self._apart or not is_plain(each) for each in moved.gained):
            return True
        # A NumPy array that owns its memory is no view of an older one.
        views = [each for each in moved.gained if is_array(each) and getattr(each, "base", True) is not None]
        apart = Footprint(filter(is_array, self._apart.values()) if views else ())
        return bool(apart.objects) and any(map(apart.touches, views))

    def _survey(self, step: int, nodes: list[Node], unproved: list[Change]) -> None:
        found = self._read_places()
        state = Footprint(found.values())
        for value in self._apart.values():
            if state.touches(value):
                is_local = self._local.has(value)
                name = (
                    f"an object of local=[...], of type {type(value).__name__},"
                    if is_local
                    else self._reach.name(value)
                )
                raise changed_state(_STORED.format(step=step, name=name))
        self._reach.update(nodes, state.covers)
        self._sort(found, state)
        stranded = [each for each in self._aliases.follow(found, state) if id(each) in self._reach.nodes]
        self._prove(step, unproved)
        if stranded:
            self._check_unused(step, stranded)

    def _prove(self, step: int, changes: list[Change]) -> None:
        reach = self._reach
        # An object that the loop has brought into reach may have turned out to be the state's.
        changes = [each for each in changes if id(each.holder) in reach.nodes and not self._is_in_the_state(each)]
        if change := next(unsaved(changes, self._saved), None):
            message = _CHANGED.format(step=step, name=reach.name(change.holder, change.part))
            raise changed_state(message + _OTHER_THREAD * has_other_threads())
        self._note_saved(changes)

    def _is_in_the_state(self, change: Change) -> bool:
        key = id(change.holder)
        return key in self._reach.held and change.part not in self._reach.nodes[key].attributes

    def _note_saved(self, changes: Iterable[Change]) -> None:
        for change in changes:
            self._proved.setdefault(id(change.holder), set()).add(change.part)
            if change.part == CONTENTS:
                self._contents.remove(id(change.holder))

    def _check_unused(self, step: int, stranded: list[Any]) -> None:
        """Only a name that a `state_dict` saves may still refer to these objects, since a load brings that back."""
        keys = set(map(id, stranded))
        uses = [each for node in self._reach.nodes.values() for each in references_to(keys, node)]
        self._note_saved(set(uses).difference(unsaved(uses, self._saved)))
        names = self._reach.names(avoided={(key, part) for key, parts in self._proved.items() for part in parts})
        for value in stranded:
            if id(value) in names:
                raise changed_state(_STRANDED.format(step=step, name=names[id(value)]))


def _can_be_stored(value: Any) -> bool:
    return issubclass(type(value), dict | list | set | deque) or is_array(value)
