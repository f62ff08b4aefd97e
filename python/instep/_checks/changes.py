"""What has changed between two nodes of one object, and how each change can be undone for a moment."""

import contextlib
import operator
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from .._arrays.tensors import is_torch
from .._state.places import is_array
from .contents import lattice_of
from .nodes import ATOMS, CONTENTS, Key, Node
from .objects import generator_state, load_generator, refill, set_attributes
from .variables import ABSENT, Variables


@dataclass(frozen=True, slots=True, eq=False)
class Change:
    holder: Any
    part: Key
    old: Any = None
    new: Any = None
    """For the `CONTENTS` of a container these are its items, and for those of anything else they are not known."""

    def exchanged(self) -> tuple[list[Any], list[Any]]:
        """The objects that have left their place, and those that have got one."""
        if self.part != CONTENTS:
            return [self.old], [self.new]
        old, new = (
            items if isinstance(items, dict) else dict(enumerate(items or ())) for items in (self.old, self.new)
        )
        left = [item for key, item in old.items() if new.get(key) is not item]
        return left, [item for key, item in new.items() if old.get(key) is not item]

    @contextlib.contextmanager
    def undone(self) -> Iterator[None]:
        """Gives the part another value meanwhile, where that is possible. A number gets its old one."""
        redo = self._undo()
        try:
            yield
        finally:
            redo()

    def _undo(self) -> Callable[[], object]:
        holder = self.holder
        if self.part != CONTENTS:
            # An array or a container may equal its old value, and taking a key out would change the order.
            has_old = type(self.old) in ATOMS or isinstance(self.old, np.generic) or self.new is ABSENT
            self._write(self.old if has_old else 0 if self.new is None else None)
            return lambda: self._write(self.new)
        if isinstance(holder, dict):
            now = list(holder.items())
            refill(holder, [(key, dict.get(holder, key, old)) for key, old in self.old.items()])
            return lambda: refill(holder, now)
        if isinstance(holder, list | set | deque):
            refill(holder, self.old if _are_numbers(self.old) else [] if self.new else [None])
            return lambda: refill(holder, self.new)
        if generator := generator_state(holder):
            holder.seed() if hasattr(holder, "seed") else holder.random()
            return lambda: load_generator(*generator, holder)
        return _disturb(holder)

    def _write(self, value: Any) -> None:
        holder, part = self.holder, self.part
        if not isinstance(part, str):
            dict.__setitem__(holder, part[0], value)
        elif type(holder) is Variables:
            holder.write(part, value)
        elif isinstance(holder, type) and value is ABSENT:
            type.__delattr__(holder, part)
        elif isinstance(holder, type):
            type.__setattr__(holder, part, value)
        elif value is ABSENT:
            set_attributes(holder, {}, [part])
        else:
            set_attributes(holder, {part: value})


def changes_between(old: Node, new: Node) -> list[Change]:
    holder = new.value
    pairs: list[tuple[Key, Any, Any]] = [
        (name, old.attributes.get(name, ABSENT), new.attributes.get(name, ABSENT))
        for name in old.attributes | new.attributes
    ]
    if isinstance(old.items, dict) and isinstance(new.items, dict):
        pairs += [((key,), item, new.items[key]) for key, item in old.items.items() if key in new.items]
    changes = [Change(holder, *pair) for pair in pairs if pair[1] is not pair[2] and not _is_same(pair[1], pair[2])]
    if not _are_same(old.items, new.items):
        changes.append(Change(holder, CONTENTS, old.items, new.items))
    return changes


def references_to(keys: set[int], node: Node) -> list[Change]:
    """The parts of an object that refer to one with such an identity, each as if a step had just assigned it."""
    parts = {part: child for part, _, child in node.edges() if id(child) in keys and part is not None}
    no_items: Any = {} if isinstance(node.items, dict) else []
    return [
        Change(node.value, part, no_items, node.items) if part == CONTENTS else Change(node.value, part, ABSENT, child)
        for part, child in parts.items()
    ]


def with_entry_of_step(old: Node, new: Node, step: int) -> Node | None:
    """The old node with the entry that a step has stored under its number, or `None` if it has stored none."""
    if isinstance(old.items, dict) and isinstance(new.items, dict):
        if step not in new.items or new.items[step] is old.items.get(step, ABSENT):
            return None
        return Node(old.value, old.attributes, old.items | {step: new.items[step]})
    if type(new.value) is list and step < min(len(old.items), len(new.items)):
        items = list(old.items)
        items[step] = new.value[step]
        return Node(old.value, old.attributes, items)
    return None


def _is_same(old: Any, new: Any) -> bool:
    """Storing an equal number, string or tuple changes nothing."""
    if old is new or type(old) is not type(new):
        return old is new
    if isinstance(old, tuple):
        return _are_same(old, new)
    return (type(old) in ATOMS or isinstance(old, np.generic)) and bool(old == new or (old != old and new != new))


def _are_same(old: Any, new: Any) -> bool:
    return len(old) == len(new) and (all(map(operator.is_, old, new)) or all(map(_is_same, old, new)))


def _are_numbers(items: list[Any]) -> bool:
    return ATOMS.issuperset(map(type, items))


def _disturb(value: Any) -> Callable[[], object]:
    """Changes the sampled elements of an array, whose old values are not known. Returns what puts them back."""
    try:
        lattice = lattice_of(value if is_array(value) else np.frombuffer(value, np.uint8))
        before = lattice.clone() if is_torch(lattice) else lattice.copy()
        lattice[...] = 1
        lattice[lattice == before] = 0
    except (TypeError, ValueError, RuntimeError):
        # It can't be written, like an iterator or a read-only view, so no `state_dict` will show a difference.
        return lambda: None
    return lambda: lattice.__setitem__(..., before)
