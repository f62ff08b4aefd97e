"""Refuses a step that reads a module's number, flag or string which an earlier step has left, such as a dropout rate.

Such an attribute is in no `state_dict`, so a new process has the value with which its loop began. While one has another
value, a property on the module's class traps it. Setting it removes the trap, and reading it first is an error. A loop
that sets its attributes at the top of each step therefore runs its forward pass on classes without any property.
"""

import contextlib
import dis
import functools
import inspect
import itertools
import operator
import re
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from ..._arrays.tensors import Array
from ..._checks.local import Local
from ..._checks.objects import is_library
from ..._errors import UsageError, changed_state
from ..._native import version_of_dicts
from .._program.code import codes_in, reachable
from .._program.modules import ModuleTree
from .._program.plain import original_of
from .check import Check, Taken

_PLAIN = frozenset([bool, int, float, str, np.bool_, np.int32, np.int64, np.float32, np.float64])
_ABSENT: Any = object()
_OF_A_MODULE = (
    "A module's own number or flag is never saved: set it in every step of the loop, from step.number, "
    "or make it a buffer"
)
OF_A_BUFFER = (
    "What the forward pass changes and a later step needs, such as a router's counts, must be a persistent buffer. "
    "Give counts a floating-point type, which is averaged over the workers, since an integer takes their maximum"
)
_BUCKETS = 32
"""A step submits the largest code in each, since the workers' lists of attributes may differ in length."""


class _Attribute(NamedTuple):
    module: int
    """Its position among the watched modules."""
    name: str


class Leftovers(Check):
    def __init__(self, tree: ModuleTree, local: Local) -> None:
        self._tree = tree
        self._local = local
        self._paths: list[str] = []
        self._modules: list[torch.nn.Module] = []
        self._first: dict[_Attribute, Any] = {}
        """The values that a process has if it has run the program so far without taking a step."""
        self._left: set[_Attribute] = set()
        """Those that had another value when this step began, or when the last loop ended."""
        self._reported: set[_Attribute] = set()
        """Those that the last step has left in the other processes, if this one did not take it."""
        self._last_step = 0
        self._traps: dict[tuple[type, str], _Trap] = {}
        self._is_in_step = False
        self._error: UsageError | None = None
        self._codes: list[int] = []
        """Of the attributes that the job's last step has left. A process that did not take that step needs them."""
        self._index()

    def state_dict(self) -> list[int]:
        return list(self._codes)

    def load_state_dict(self, state: list[int]) -> None:
        self._codes = list(state)

    def apply(self, codes: Array) -> None:
        """Takes the maximum of the members' `end_step`."""
        self._codes = codes[codes != 0].tolist()

    def begin_loop(self) -> None:
        """Every process runs the lines between two loops, so what those set counts as a first value."""
        still_left = {(id(self._modules[it.module]), it.name): self._first[it] for it in self._trapped(self._left)}
        self.close()
        tree = self._tree.current()
        modules = {path: original_of(it) for path, it in tree.modules.items()}
        local = {id(it) for module in modules.values() if id(module) in self._local.ids for it in module.modules()}
        watched = {path: it for path, it in modules.items() if id(it) not in local}
        watched = {path: it for path, it in watched.items() if path not in tree.with_extra_state}
        self._paths, self._modules = list(watched), list(watched.values())
        self._first = {
            _Attribute(index, name): still_left.get((id(module), name), value)
            for index, module in enumerate(self._modules)
            for name, value in vars(module).items()
            if type(value) in _PLAIN or value is None
        }
        self._index()

    def end_loop(self) -> None:
        self.close()
        self._left = self._changed()
        self._set_traps(self._left)

    def begin_step(self, number: int) -> None:
        self.end_loop()
        if self._codes and self._last_step != number - 1:
            watched = (each for each in self._first if each.name not in self._local.names)
            self._reported = {each for each in watched if self._code(each) in self._codes} - self._left
            self._set_traps(self._reported)
        self._is_in_step = True

    def end_step(self) -> Array:
        """Returns the codes of the attributes that this step leaves, unless it has only set them once more."""
        error, self._error = self._error, None
        if error is not None:
            # The loop has caught it, or `torch.compile` has.
            raise error
        left = (self._changed() - self._left) | self._trapped(self._left)
        self.close()
        codes = np.zeros(_BUCKETS, np.int32)
        for code in map(self._code, left):
            codes[code % _BUCKETS] = max(codes[code % _BUCKETS], code)
        return codes

    @contextlib.contextmanager
    def with_hint(self) -> Iterator[None]:
        """If `apply` is refused for setting such an attribute, `extra_state=` is no remedy, so this names one."""
        try:
            yield
        except UsageError as error:
            changed = re.search(r"has changed `[^`]*\.(\w+)`", str(error))
            if changed and any(type(vars(it).get(changed[1])) in _PLAIN for it in self._tree.modules.values()):
                error.args = (f"{error}. {_OF_A_MODULE}",)
            elif re.search(r"has changed `[^`]*\._buffers\[", str(error)):
                error.args = (f"{error}. {OF_A_BUFFER}",)
            raise

    @contextlib.contextmanager
    def hidden(self) -> Iterator[None]:
        """For reading or changing the modules' extra state, which is no read by the step."""
        was_in_step, self._is_in_step = self._is_in_step, False
        try:
            yield
        finally:
            self._is_in_step = was_in_step

    def _note_saved(self, module: torch.nn.Module, values: dict[str, Any]) -> None:
        if values and module in self._modules:
            self._first |= {_Attribute(self._modules.index(module), name): it for name, it in values.items()}
            self._index()

    def after_step(self, step: Taken) -> None:
        self._last_step = step.applied

    def close(self) -> None:
        """Removes every trap."""
        for trap in self._traps.values():
            trap.remove()
        self._left, self._reported, self._is_in_step = set(), set(), False

    def _index(self) -> None:
        """Flat lists, so that the comparison in each step runs no bytecode for each attribute."""
        self._dicts = [vars(module) for module in self._modules]
        self._lengths = list(map(len, self._dicts))
        self._holders = [self._dicts[each.module] for each in self._first]
        self._names = [each.name for each in self._first]
        self._unchanged_version: int | None = None
        """That of the modules' dicts when no attribute was found changed."""

    def _changed(self) -> set[_Attribute]:
        version = version_of_dicts(self._dicts)
        if version is not None and version == self._unchanged_version:
            return set()
        if (lengths := list(map(len, self._dicts))) != self._lengths:
            for index in itertools.compress(itertools.count(), map(operator.ne, lengths, self._lengths)):
                for name, value in self._dicts[index].items():
                    if type(value) in _PLAIN:
                        default = inspect.getattr_static(type(self._modules[index]), name, _ABSENT)
                        self._first.setdefault(_Attribute(index, name), default)
            self._index()
        values = map(dict.get, self._holders, self._names)
        replaced = itertools.compress(self._first, map(operator.is_not, values, self._first.values()))
        changed = set(filter(self._is_changed, replaced))
        self._unchanged_version = None if changed else version
        return changed

    def _is_changed(self, attribute: _Attribute) -> bool:
        value, first = self._dicts[attribute.module].get(attribute.name, _ABSENT), self._first[attribute]
        if not (type(value) in _PLAIN or value is None) or attribute.name in self._local.names:
            return False
        if type(first) in _PLAIN and value == first:
            self._first[attribute] = value
            return False
        kind = _class_of(self._modules[attribute.module])
        return not (is_library(kind.__module__) and attribute.name in self._caches_of_libraries)

    @functools.cached_property
    def _caches_of_libraries(self) -> set[str]:
        """What the forward pass of an installed package assigns is that package's business, and not the program's."""
        classes = {kind for kind in map(_class_of, self._modules) if is_library(kind.__module__)}
        return {
            instruction.argval
            for function in reachable(classes, ["forward"])
            if function.__name__ != "__init__"
            for code in codes_in(function.__code__)
            for instruction in dis.get_instructions(code)
            if instruction.opname == "STORE_ATTR"
        } - {"training"}

    def _set_traps(self, attributes: Iterable[_Attribute]) -> None:
        for attribute in attributes:
            module = self._modules[attribute.module]
            if (key := (type(module), attribute.name)) not in self._traps:
                self._traps[key] = _Trap(*key, self)
            self._traps[key].add(module, attribute)

    def _trapped(self, attributes: set[_Attribute]) -> set[_Attribute]:
        """Those that nothing has set since their traps were."""
        return attributes & {each for trap in self._traps.values() for each in trap.attributes.values()}

    def _path(self, attribute: _Attribute) -> str:
        return f"model.{self._paths[attribute.module]}.{attribute.name}".replace("..", ".")

    def _code(self, attribute: _Attribute) -> int:
        return zlib.crc32(self._path(attribute).encode()) >> 1 or 1

    def note_read(self, attribute: _Attribute) -> None:
        if not self._is_in_step:
            return
        message = (
            f"this step reads {self._path(attribute)}, which an earlier step has changed. It is not saved, so a worker "
            "that starts now has the old value\nhint: set it in every step, from step.number, or make it a buffer. If "
            f"it belongs to a cache, pass local=[{attribute.name!r}] to join()"
        )
        # If only the others have left it, a restart succeeds once one of them has taken this step.
        self._error = UsageError(message) if attribute in self._reported else changed_state(message)
        raise self._error


class _Trap:
    """A property for one attribute of a class. It is made once, so that `torch.compile` meets the same one again."""

    def __init__(self, kind: type, name: str, leftovers: Leftovers) -> None:
        self._kind, self._name = kind, name
        self._own = vars(kind).get(name, _ABSENT)
        default = next((it for base in kind.__mro__ if not _is_trap(it := vars(base).get(name, _ABSENT))), _ABSENT)
        self._is_possible = not inspect.isdatadescriptor(default)
        self.attributes = attributes = dict[int, _Attribute]()
        """By the identity of the module."""

        def read_trapped(module: object) -> Any:
            if id(module) in attributes:
                leftovers.note_read(attributes[id(module)])
            if name in module.__dict__:
                return module.__dict__[name]
            if default is _ABSENT:
                raise AttributeError(name)
            return default

        def write(module: object, value: object) -> None:
            module.__dict__[name] = value
            if attributes.pop(id(module), None) and not attributes:
                self.remove()

        def delete(module: object) -> None:
            write(module, None)
            del module.__dict__[name]

        self._property = property(read_trapped, write, delete)

    def add(self, module: object, attribute: _Attribute) -> None:
        if self._is_possible:
            if not self.attributes:
                setattr(self._kind, self._name, self._property)
            self.attributes[id(module)] = attribute

    def remove(self) -> None:
        self.attributes.clear()
        if vars(self._kind).get(self._name) is self._property:
            delattr(self._kind, self._name)
            if self._own is not _ABSENT:
                setattr(self._kind, self._name, self._own)


def _class_of(module: torch.nn.Module) -> type:
    """FSDP gives a module a subclass of its own making."""
    return next(kind for kind in type(module).__mro__ if not kind.__module__.startswith("torch.distributed.fsdp."))


def _is_trap(value: object) -> bool:
    """Whether a class has no value of its own under a name: nothing at all, or only a trap."""
    return value is _ABSENT or (isinstance(value, property) and getattr(value.fget, "__name__", "") == "read_trapped")
