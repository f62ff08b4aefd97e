"""The classes of a state's containers and arrays, which decide what `apply` does with them.

A subclass of dict, list, tuple, str or ndarray is saved with a description of its class. Nothing is imported or
unpickled to restore it, so it must be a class that every worker can make:

| class | made from |
| --- | --- |
| a namedtuple | the program's class of that name and those fields, or else a new one |
| an enumeration | the program's class of that name and with that member |
| `Counter`, `OrderedDict`, `defaultdict` of a built-in type, `matrix`, `recarray`, `str_` | its name |
| a `defaultdict` of a lambda that returns a literal, such as `lambda: 1` | that literal |
| a later `defaultdict` of a class or a function that was made at import | the name of that |
| a subclass of `torch.Tensor` that was made at import | its name |
| `torch.Size`, and the tuples that PyTorch's functions return | its name |
| any other | the object that the state had in the same place at `join` |
"""

import ast
import collections
import copy
import enum
import inspect
import itertools
import json
import sys
import types
from collections.abc import Iterator
from typing import Any

import numpy as np

from .._errors import StateMismatch, UnsupportedType
from .names import find_named, name_of
from .ordered_dicts import Orders

Description = dict[str, Any]

_FACTORIES = {repr(None): None} | {
    kind.__name__: kind for kind in (bool, int, float, str, tuple, list, dict, set, collections.deque)
}
_STANDARD = {
    kind.__name__: kind for kind in (collections.Counter, collections.OrderedDict, np.matrix, np.recarray, np.str_)
}


class Classes:
    def __init__(self, *, is_loaded_in_place: bool) -> None:
        self.orders = Orders()
        self.is_format_4 = False
        self._is_loaded_in_place = is_loaded_in_place
        self.has_joined = False
        self._at_join: dict[str, Any] = {}
        """By description: an empty dict or list to copy, or the class of a tuple, a string or an array."""
        self._modules = set(sys.modules)
        self._tensors_at_join: set[str] = set()

    def describe(self, value: Any, name: str) -> str:
        """The JSON that describes the class of the entry `name`. Raises if a later worker could not make one."""
        text = self._describe_class(value, name)
        if self.keeps_order_of(value):
            if not self.has_joined:
                self.orders.note_at_join(value, name)
            elif order := self.orders.describe(value, name):
                return json.dumps(json.loads(text) | {"order": order})
        return text

    def keeps_order_of(self, container: Any) -> bool:
        """A PyTorch module does not load the order of its `state_dict`. Format 4 saved none in any object's state."""
        if not isinstance(container, collections.OrderedDict):
            return False
        return self._is_loaded_in_place or not (self.is_format_4 or hasattr(container, "_metadata"))

    def _describe_class(self, value: Any, name: str) -> str:
        description = _identity(value)
        kind = type(value)
        if description.keys() & {"fields", "factory", "default", "member"} or kind is _standard(kind.__qualname__):
            return json.dumps(description)
        text = json.dumps(description | {"at": name})
        if not self.has_joined:
            self._at_join[text] = emptied(value) if isinstance(value, dict | list) else kind
        elif text not in self._at_join:
            if kind is collections.defaultdict and (function := name_of(value.default_factory, self._modules)):
                return json.dumps(description | {"function": function})
            raise UnsupportedType(
                f'"{name}" in the state has become a {kind.__name__}, which a worker that loads the state can\'t make\n'
                "hint: put one there before join(), or use a plain dict, list, tuple, string or array. "
                "The default of a defaultdict may come from a function at the top level of a module"
            )
        return text

    def describe_tensor(self, tensor: Any, name: str) -> str | None:
        """Like `describe`. A tensor that was there at `join` is refilled, and so keeps its class and attributes."""
        torch = sys.modules["torch"]
        if not self.has_joined:
            self._tensors_at_join.add(name)
        if name in self._tensors_at_join:
            return None
        if lost := [key for key in vars(tensor) if not key.startswith("_")]:
            raise UnsupportedType(
                f'"{name}" in the state is a new tensor with the attribute `{lost[0]}`, which a load would lose\n'
                "hint: keep that value in the state, beside the tensor"
            )
        if type(tensor) in (torch.Tensor, torch.nn.Parameter):
            return None
        if path := name_of(type(tensor), self._modules):
            return json.dumps({"tensor": path})
        raise UnsupportedType(
            f'"{name}" in the state is a new {type(tensor).__name__}, which a worker that loads the state can\'t make\n'
            "hint: define that class at the top level of a module that is imported before join()"
        )

    def empty(self, description: Description) -> Any:
        """An empty dict or list of that class."""
        if "factory" in description:
            return collections.defaultdict(_FACTORIES[description["factory"]])
        if "default" in description:
            return collections.defaultdict(_Literal(description["default"]))
        if "function" in description:
            return collections.defaultdict(find_named(description["function"]))
        found = self.find(description)
        return copied(found) if "at" in description else found()

    def tuple_of(self, description: Description, values: list[Any], old: Any) -> Any:
        """A tuple of that class."""
        kind = type(old) if has_class(old, tuple, description) else self.find(description)
        return kind._make(values) if "fields" in description else kind(values)

    def string_of(self, description: Description, text: str, old: Any) -> Any:
        """A string of that class."""
        if "member" in description:
            return find_member(description["name"], description["member"], old, str)
        if has_class(old, str, description) and str.__eq__(old, text):
            return old
        return self.find(description)(text)

    def find(self, description: Description) -> Any:
        """The class, or for a dict or a list of the program's own class, an empty one."""
        if "fields" in description:
            return _namedtuple(description)
        if "tensor" in description:
            return find_named(description["tensor"])
        found = self._at_join.get(json.dumps(description)) if "at" in description else _standard(description["name"])
        if found is None:
            where = f' as "{description["at"]}"' if "at" in description else ""
            raise StateMismatch(f"the job's state has a {description['name']}{where}, and this worker's had none")
        return found


def has_class(value: Any, base: type, description: Description | None) -> bool:
    """Whether `value` has the described subclass of `base`, or without a description, `base` itself."""
    if description is None:
        return type(value) is base
    return isinstance(value, base) and _identity(value) == {key: it for key, it in description.items() if key != "at"}


def _identity(value: Any) -> Description:
    """It has no module's name, since a program may be renamed between two runs."""
    kind = type(value)
    description: Description = {"name": kind.__qualname__}
    if isinstance(value, tuple) and hasattr(kind, "_make") and hasattr(kind, "_fields"):
        description["fields"] = list(kind._fields)
    if isinstance(value, enum.Enum) and isinstance(value, str):
        description["member"] = value.name
    if kind is collections.defaultdict:
        for name, factory in _FACTORIES.items():
            if value.default_factory is factory:
                description["factory"] = name
        if text := _literal_of(value.default_factory):
            description["default"] = text
    return description


class _Literal:
    """Stands in for a lambda that returns a literal."""

    def __init__(self, text: str) -> None:
        self.text = text

    def __call__(self) -> Any:
        return ast.literal_eval(self.text)


def _literal_of(factory: Any) -> str | None:
    """The text of what a function returns, if that is a literal and the function refers to nothing outside itself."""
    if isinstance(factory, _Literal):
        return factory.text
    if not isinstance(factory, types.FunctionType):
        return None
    code = factory.__code__
    if code.co_names or code.co_freevars or code.co_varnames or any(map(inspect.iscode, code.co_consts)):
        return None
    text = repr(factory())
    try:
        ast.literal_eval(text)
    except (ValueError, SyntaxError):
        return None
    # The order of a set of strings differs between processes.
    is_set = any(isinstance(node, ast.Set) for node in ast.walk(ast.parse(text)))
    return None if is_set else text


def _standard(name: str) -> Any:
    if name == "Size":
        return getattr(sys.modules.get("torch"), name, None)
    return _STANDARD.get(name) or getattr(sys.modules.get("torch.return_types"), name, None)


def find_member(name: str, member: str, old: Any, base: type = object, module: str | None = None) -> Any:
    """A member of the enumeration with that name and base. Of several, that of `module` or `old` is preferred."""
    kinds: Iterator[Any] = itertools.chain([type(old)], _subclasses(enum.Enum))
    for kind in sorted(kinds, key=lambda kind: kind.__module__ != module):
        if kind.__qualname__ == name and base in kind.__mro__ and member in getattr(kind, "__members__", ()):
            return kind[member]
    raise StateMismatch(f"the job's state has {name}.{member}, and this worker has no such enumeration")


def emptied(container: Any) -> Any:
    """An empty dict or list of the same class, with the same attributes."""
    empty = copied(container)
    empty.clear()
    return empty


def copied(container: Any) -> Any:
    """A shallow copy of a dict or a list, with its class and its attributes."""
    try:
        duplicate = copy.copy(container)
    except TypeError:
        # `OrderedDict` and `defaultdict` copy by calling the class, whose `__init__` may take other arguments.
        kind: Any = type(container)
        duplicate = kind.__new__(kind)
        vars(duplicate).update(vars(container))
        if isinstance(container, collections.defaultdict):
            duplicate.default_factory = container.default_factory
        duplicate.update(container)
    # This is a common way to make a dict's items its attributes.
    if getattr(container, "__dict__", None) is container:
        duplicate.__dict__ = duplicate
    return duplicate


def _namedtuple(description: Description) -> Any:
    name, fields = description["name"], tuple(description["fields"])
    for kind in _subclasses(tuple):
        if kind.__qualname__ == name and getattr(kind, "_fields", None) == fields:
            return kind
    # `apply` makes the class when it first needs it.
    made = collections.namedtuple(name.rpartition(".")[2], fields, rename=True)  # type: ignore[misc]
    made.__qualname__ = name
    return made


def _subclasses(base: type) -> Iterator[type]:
    """The newest come first, and a class before its base: `class Moments(namedtuple("Moments", ...))` is common."""
    direct: list[type] = base.__subclasses__()
    for kind in reversed(direct):
        yield from _subclasses(kind)
        yield kind
