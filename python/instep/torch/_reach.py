"""The program's code that a hand-written optimizer's step can reach, and the places that this code names."""

import dis
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from ._objects import Program, is_logger
from ._values import instance_dict
from ._variables import cells_of, defaults_of, instructions, variable_of

_MOST_ITEMS = 1000
"""A longer container is taken for data, and is not searched for objects and functions."""


class Place(NamedTuple):
    """A module, a class, a function or an object, by a path that is the same in every process."""

    path: str
    owner: object
    names: set[str]
    """Those of its attributes that the code names."""


class Reach:
    def __init__(self, program: Program, roots: Iterable[tuple[str, object]]) -> None:
        """`roots` are the optimizer and what it refers to, each with its path."""
        self._program = program
        self._attributes = {"step"}
        """Any object's attribute with one of these names may be meant."""
        self._places: dict[int, Place] = {}
        self._namespaces: dict[int, Place] = {}
        """The places whose attributes the code gets with a dot. It has a module's own variables without."""
        self.functions: dict[types.FunctionType, None] = {}
        for path, root in roots:
            self._visit(path, root)
        while unvisited := list(self._unvisited()):
            for place, name in unvisited:
                self._visit_attribute(place, name)

    @property
    def places(self) -> list[Place]:
        return list(self._places.values())

    def _unvisited(self) -> Iterator[tuple[Place, str]]:
        for place in self._namespaces.values():
            for name in sorted(instance_dict(place.owner).keys() - place.names, key=str):
                is_operator = isinstance(place.owner, type) and name.startswith("__") and name != "__init__"
                if name in self._attributes or is_operator:
                    yield place, name

    def _visit_attribute(self, place: Place, name: str) -> None:
        place.names.add(name)
        self._visit(f"{place.path}.{name}", variable_of(place.owner, name))

    def _place(self, path: str, owner: object) -> Place:
        if issubclass(type(owner), types.ModuleType):
            path = f"module {instance_dict(owner).get('__name__')}"
        return self._places.setdefault(id(owner), Place(path, owner, set()))

    def _visit(self, path: str, value: object) -> None:
        # `isinstance` would run the code of a proxy.
        kind = type(value)
        if id(value) in self._namespaces or is_logger(value):
            return
        if kind is types.MethodType:
            self._visit(f"{path}.__self__", value.__self__)  # type: ignore[attr-defined]
        if kind in (types.MethodType, staticmethod, classmethod, property):
            self._visit(path, getattr(value, "fget" if kind is property else "__func__"))
        elif kind is types.FunctionType:
            self._visit_function(path, value)
        elif kind in (list, tuple, dict):
            self._visit_items(path, value)
        elif issubclass(kind, type):
            for number, base in enumerate(value.__mro__):  # type: ignore[attr-defined]
                if self._program.has_module(base.__module__):
                    self._namespaces[id(base)] = self._place(f"{path}.__mro__[{number}]", base)
        elif kind is types.ModuleType:
            if self._program.has_module(instance_dict(value).get("__name__", "builtins")):
                self._namespaces[id(value)] = self._place(path, value)
        elif self._program.has_class(kind):
            self._namespaces[id(value)] = self._place(path, value)
            self._visit(f"{path}.__class__", kind)

    def _visit_items(self, path: str, container: Any) -> None:
        if len(container) > _MOST_ITEMS:
            return
        pairs = list(container.items() if isinstance(container, dict) else enumerate(container))
        for position, (key, item) in enumerate(pairs):
            if type(item) not in (list, tuple, dict):
                self._visit(f"{path}[{key if isinstance(key, str) else position!r}]", item)

    def _visit_function(self, path: str, function: Any) -> None:
        name = function.__globals__.get("__name__", "builtins")
        wrapped = vars(function).get("__wrapped__")
        if not self._program.has_module(name):
            return self._visit(path, wrapped)
        self.functions[function] = None
        place = self._namespaces[id(function)] = self._place(path, function)
        for instruction in instructions(function.__code__):
            if instruction.opname == "LOAD_GLOBAL" and name in sys.modules:
                self._visit_attribute(self._place(path, sys.modules[name]), instruction.argval)
            elif instruction.opcode in dis.hasname:
                self._attributes.add(instruction.argval)
        for variable in (*cells_of(function), *defaults_of(function)):
            self._visit_attribute(place, variable)
        return self._visit(f"{path}.__wrapped__", wrapped)
