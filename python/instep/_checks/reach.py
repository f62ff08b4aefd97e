"""The graph of all that `apply` can reach through attributes, items, closures and global names.

It is kept from step to step. A native `Watch` says which objects have changed, and only those are read again.
"""

import sys
import types
from collections.abc import Callable, Container, Iterable
from typing import Any, NamedTuple

from .. import _native
from .._errors import changed_state
from .nodes import Key, Node, Reader, item_text
from .variables import Variables, has_imports

_MOST_OBJECTS = 500_000
"""Comparing so many takes about 50 ms a step. The largest models of transformers have half as many."""
_LONGEST_WATCHED_LOG = 256

IsState = Callable[[Any], bool]


class Name(NamedTuple):
    """An expression for an object, and the function in which its first variable is found."""

    expression: str
    function: str

    def __str__(self) -> str:
        return f"`{self.expression}` in {self.function}()" if self.function else f"`{self.expression}`"

    def part(self, suffix: str) -> "Name":
        return Name((self.expression + suffix).removeprefix("."), self.function)

    def child(self, parent: Any, suffix: str, child: Any) -> "Name":
        if type(child) is Variables:
            return Name("", child.function_name)
        if issubclass(type(child), type):
            return Name(child.__name__, "")
        if type(parent) is types.MethodType and child is parent.__self__:
            return Name("self", getattr(parent, "__qualname__", "").rpartition("<locals>.")[2])
        if type(parent) is types.FunctionType and not suffix:
            return Name(f"{parent.__name__}.__{'kw' * (type(child) is dict)}defaults__", "")
        return self.part(suffix)


class Reach:
    def __init__(self, reader: Reader, on_add: Callable[[Any], None], on_remove: Callable[[int], None]) -> None:
        """The callbacks hear of each object outside the state that comes into reach, and of each that goes."""
        self._reader, self._on_add, self._on_remove = reader, on_add, on_remove
        self._watch = _native.Watch()
        self._root = Node(types.SimpleNamespace())
        self._module_count = len(sys.modules)
        self._logged: dict[int, set[int]] = {}
        """For each dict in which steps store entries under their numbers, those numbers."""
        self.nodes: dict[int, Node] = {}
        self.held: dict[int, Any] = {}
        """The objects of the state at which the walk has stopped."""

    def set_roots(self, roots: dict[str, object], is_state: IsState) -> None:
        old = self._root.attributes
        if not self.nodes or old.keys() != roots.keys() or any(old[name] is not it for name, it in roots.items()):
            self._root = Node(self._root.value, roots)
            self.update([self._root], is_state)

    def follow_imports(self, is_state: IsState) -> None:
        """A function that imports a module as it runs reaches that module's variables from then on."""
        if self._module_count != len(sys.modules):
            self._module_count = len(sys.modules)
            values = [node.value for node in self.nodes.values()]
            self.read_again([it for it in values if type(it) is types.FunctionType and has_imports(it)], is_state)

    def changed(self) -> list[Node]:
        """A new node for each object that may differ from its node in the graph."""
        return [self._reader.read(self.nodes[key].value) for key in self._watch.changed()]

    def note_logged(self, node: Node, step: int) -> Node:
        """An entry under a step's number is the worker's own, and so is a dict that has grown long with them."""
        numbers = self._logged.get(id(node.value), set())
        numbers = self._logged[id(node.value)] = {step, *(each for each in numbers if each in node.items)}
        return Node(node.value) if len(numbers) > _LONGEST_WATCHED_LOG else node

    def read_again(self, values: list[Any], is_state: IsState) -> None:
        """Also decides anew whether each belongs to the state."""
        for value in values:
            self._forget(id(value))
        self.update([self._admit(value, is_state) for value in values], is_state)

    def update(self, nodes: Iterable[Node], is_state: IsState) -> None:
        """Puts these nodes into the graph, walks what is new behind them, and drops what is out of reach."""
        pending, has_garbage = list(nodes), False
        for node in pending:
            if not has_garbage and (old := self.nodes.get(id(node.value))):
                has_garbage = not self._children(old).keys() <= self._children(node).keys()
            self.nodes[id(node.value)] = node
        for node in pending:
            children = self._children(node)
            self._watch.put(id(node.value), node.holders, list(children))
            for key, child in children.items():
                if key not in self.nodes:
                    self.nodes[key] = self._admit(child, is_state)
                    pending.append(self.nodes[key])
            if len(self.nodes) > _MOST_OBJECTS:
                raise self._too_many()
        for key in self._watch.sweep(id(self._root.value)) if has_garbage else ():
            self._forget(key)
            del self.nodes[key]

    def _children(self, node: Node) -> dict[int, Any]:
        if (numbers := self._logged.get(id(node.value))) and isinstance(node.items, dict):
            items = {key: it for key, it in node.items.items() if type(key) is not int or key not in numbers}
            node = Node(node.value, node.attributes, items, node.links)
        return {id(each): each for each in node.referents() if self._reader.is_followed(each)}

    def _admit(self, value: Any, is_state: IsState) -> Node:
        if not is_state(value):
            self._on_add(value)
            return self._reader.read(value)
        self.held[id(value)] = value
        return self._reader.read_unsaved(value)

    def _forget(self, key: int) -> None:
        self._logged.pop(key, None)
        self.held.pop(key, None)
        self._on_remove(key)

    def _too_many(self) -> Exception:
        largest = max(self.nodes.values(), key=lambda node: len(node.items))
        return changed_state(
            f"`apply` can reach over {_MOST_OBJECTS:,} objects outside the state, as in {self.name(largest.value)}, "
            "which are too many to check in every step\n"
            "hint: if no step changes it, as with a data set, pass it to join() in local=[...]"
        )

    def name(self, value: Any, part: Key = ()) -> str:
        """How an error names an object, or a part of one."""
        suffix = f".{part}" if isinstance(part, str) else item_text(part[0]) if part else ""
        return str(self.names()[id(value)].part(suffix))

    def names(self, avoided: Container[tuple[int, Key | None]] = ()) -> dict[int, Name]:
        """The shortest name of each object that can be reached without the `avoided` parts of objects."""
        names, pending = {id(self._root.value): Name("", "")}, [self._root]
        for node in pending:
            children = self._children(node)
            for part, suffix, child in node.edges():
                if id(child) in children and id(child) not in names and (id(node.value), part) not in avoided:
                    names[id(child)] = names[id(node.value)].child(node.value, suffix, child)
                    pending += [self.nodes[id(child)]] if id(child) in self.nodes else []
        return names
