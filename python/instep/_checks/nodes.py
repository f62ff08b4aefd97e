"""Reads what one object refers to. `reach.py` joins these nodes into the graph of all that `apply` can reach."""

import enum
import gc
import io
import logging
import pathlib
import queue
import random
import sys
import threading
import types
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from .._state.places import array_types, is_array
from .local import Local
from .objects import attributes_of, dict_of, is_library, slots_of
from .variables import Variables

ATOMS = frozenset([int, float, complex, bool, str, bytes, type(None), range, types.CodeType])
_VALUES = np.generic, np.dtype, enum.Enum, pathlib.PurePath
_CHANNELS = io.IOBase, logging.Filterer, threading.Thread, queue.Queue, queue.SimpleQueue
"""These lead out of the thread, and others may change them at any moment."""
_CLOSED_MODULES = (
    *("_abc.", "_asyncio.", "asyncio.", "concurrent.", "multiprocessing.", "socket.", "subprocess.", "threading."),
    *("instep._", "instep.torch._", "torch._ops.", "torch._dynamo.", "torch.autograd.", "torch.distributed."),
)
_IMMUTABLE_TYPE = 1 << 8
"""The flag of a class that is written in C."""

Key = str | tuple[Any, ...]
"""A part of an object: an attribute's name, `(key,)` for an item of a dict, or `CONTENTS`."""
CONTENTS: Key = ()
"""A dict's keys, all items of another container, an array's elements, or the state of a generator."""


@dataclass(slots=True, eq=False)
class Node:
    """A shallow copy of one object."""

    value: Any
    attributes: dict[str, Any] = field(default_factory=dict)
    items: dict[Any, Any] | list[Any] | tuple[()] = ()
    links: list[Any] | tuple[()] = ()
    """What else it leads to, such as its class. These references are followed, and not compared."""
    holders: list[Any] = field(default_factory=list)
    """What a `Watch` must compare to notice a change."""

    def referents(self) -> list[Any]:
        values = self.items.values() if isinstance(self.items, dict) else ()
        return [it for it in (*self.attributes.values(), *self.items, *values, *self.links) if type(it) not in ATOMS]

    def edges(self) -> Iterable[tuple[Key | None, str, Any]]:
        """Each referent, after the part that has it and the text that this adds to the object's name."""
        yield from ((name, f".{name}", value) for name, value in self.attributes.items())
        if isinstance(self.items, dict):
            for key, value in self.items.items():
                yield (key,), item_text(key), value
                yield CONTENTS, ".keys()", key
        else:
            has_indices = issubclass(type(self.value), list | tuple | deque)
            yield from ((CONTENTS, f"[{index}]" if has_indices else "", it) for index, it in enumerate(self.items))
        yield from ((None, "", value) for value in self.links)


def item_text(key: Any) -> str:
    return f"[{key!r}]" if type(key) in ATOMS else "[...]"


class Reader:
    def __init__(self, local: Local, roots: Iterable[object], *, is_dict_state: bool) -> None:
        self._local, self._is_dict_state = local, is_dict_state
        modules = (getattr(root, "__module__", None) or "" for root in roots if callable(root))
        self._packages = {name.partition(".")[0] for name in modules} - {"torch", "instep", *sys.stdlib_module_names}
        """Those of the roots belong to the program, even if they are installed."""
        self._buffer_tables: dict[int, object] = {}
        """The dicts in which PyTorch's modules keep their buffers, whose keys count as names of attributes."""
        self._by_class: dict[type, Callable[[Any], Node] | None] = {}

    def is_followed(self, value: Any) -> bool:
        return self.can_read(value) and not self._local.has(value)

    def can_read(self, value: Any) -> bool:
        kind = type(value)
        if kind not in self._by_class:
            self._by_class[kind] = self._reader_of(kind)
        return self._by_class[kind] is not None

    def read(self, value: Any) -> Node:
        read = self._by_class[type(value)] if self.is_followed(value) else None
        node = Node(value) if read is None else read(value)
        if self._local.names:
            self._leave_out_locals(node)
        return node

    def _leave_out_locals(self, node: Node) -> None:
        if _is_torch_module(type(node.value)) and (table := node.attributes.get("_buffers")):
            self._buffer_tables[id(table)] = table
        buffers = node.items if isinstance(node.items, dict) and id(node.value) in self._buffer_tables else {}
        for entries in node.attributes, buffers:
            for name in list(filter(self._is_local, entries)):
                del entries[name]

    def read_unsaved(self, value: Any) -> Node:
        """The attributes of one of the state's objects, if it is certain that the state does not have them."""
        own = dict_of(value)
        if own is None or own is value or not (self._is_dict_state or is_array(value)):
            return Node(value)
        return Node(value, self.read(value).attributes, holders=[own])

    def _is_local(self, name: object) -> bool:
        return str(name).rpartition(".")[2] in self._local.names

    def _is_own(self, module: str | None) -> bool:
        return not isinstance(module, str) or module.partition(".")[0] in self._packages or not is_library(module)

    def _reader_of(self, kind: type) -> Callable[[Any], Node] | None:
        if kind is Variables:
            return lambda variables: Node(variables, variables.read(), holders=variables.holders())
        if kind is dict:
            return lambda value: Node(value, items=value.copy(), holders=[value])
        if kind is types.FunctionType:
            return self._read_function
        if kind is types.MethodType:
            return lambda method: Node(method, links=[method.__self__, method.__func__])
        if issubclass(kind, types.ModuleType):
            return _read_module
        if issubclass(kind, type):
            return self._read_class
        return None if _is_closed(kind) else _InstanceReader(kind)

    def _read_function(self, function: types.FunctionType) -> Node:
        links = [Variables(function, self._is_own), function.__defaults__, function.__kwdefaults__]
        return Node(function, dict(vars(function)), links=links, holders=[vars(function)])

    def _read_class(self, kind: type) -> Node:
        if kind.__flags__ & _IMMUTABLE_TYPE or not self._is_own(kind.__module__):
            return Node(kind)
        # PyTorch, `copy` and `abc` keep notes in a class.
        attributes = {name: it for name, it in vars(kind).copy().items() if name[:2] != "__" or callable(it)}
        return Node(kind, attributes, links=list(kind.__bases__), holders=gc.get_referents(vars(kind)))


def _read_module(module: types.ModuleType) -> Node:
    """`Variables` finds the globals that are in use. Two libraries have a global generator."""
    return Node(module, links=[module.random.__self__] if module is random or module is np.random else ())


class _InstanceReader:
    def __init__(self, kind: type) -> None:
        self._skipped = _bookkeeping(kind)
        self._read_items: Callable[[Any], Any] | None = None
        if issubclass(kind, dict):
            mapping: Any = OrderedDict if issubclass(kind, OrderedDict) else dict
            self._read_items = lambda value: dict(mapping.items(value))
        elif bases := [base for base in (list, tuple, deque, set, frozenset) if issubclass(kind, base)]:
            self._read_items = lambda value: list(bases[0].__iter__(value))
        elif _has_hidden_references(kind):
            self._read_items = _hidden_references
        can_change_items = self._read_items is not None and not issubclass(kind, tuple | frozenset)
        self._is_holder = can_change_items or bool(slots_of(kind))

    def __call__(self, value: Any) -> Node:
        node = Node(value, attributes_of(value), holders=[value, *_frames_of(value)] if self._is_holder else [])
        node.links = [type(value)]
        if issubclass(type(value), weakref.ref):
            node.links.append(weakref.ref.__call__(value))
        if (own := dict_of(value)) is value:
            node.attributes.clear()
        elif own is not None:
            node.holders.append(own)
        for name in self._skipped:
            node.attributes.pop(name, None)
        if self._read_items is not None:
            node.items = self._read_items(value)
        return node


def is_native(kind: type) -> bool:
    """Whether its objects may have more than their attributes, as an iterator or a `partial` does."""
    return any(base.__flags__ & _IMMUTABLE_TYPE for base in kind.__mro__ if base.__name__ not in _PLAIN_BASES)


_PLAIN_BASES = "object", "SimpleNamespace", "Generic"


def _has_hidden_references(kind: type) -> bool:
    return is_native(kind) and not issubclass(kind, (*array_types(), np.random.Generator, np.random.RandomState))


def _hidden_references(value: Any) -> list[Any]:
    frames = _frames_of(value)
    left_out = {id(each) for frame in frames for each in (frame, frame.f_globals, frame.f_builtins)}
    left_out.add(id(dict_of(value)))
    return [each for each in gc.get_referents(value, *frames) if id(each) not in left_out]


def _frames_of(value: Any) -> list[types.FrameType]:
    """Up to Python 3.10, a generator's variables are in its frame."""
    return [value.gi_frame] if type(value) is types.GeneratorType and value.gi_frame else []


def _is_closed(kind: type) -> bool:
    is_of_closed_module = f"{kind.__module__}.".startswith(_CLOSED_MODULES) and not _bookkeeping(kind)
    return kind in ATOMS or kind is types.FrameType or issubclass(kind, _VALUES + _CHANNELS) or is_of_closed_module


def _is_torch_module(kind: type) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and issubclass(kind, torch.nn.Module)


def _bookkeeping(kind: type) -> list[str]:
    """The attributes in which PyTorch keeps notes of its own, and a module's tables of hooks."""
    torch = sys.modules.get("torch")
    if torch and _is_torch_module(kind):
        return [name for name in vars(torch.nn.Module()) if "hook" in name] + ["_non_persistent_buffers_set"]
    if torch and issubclass(kind, torch.optim.Optimizer):
        return ["_opt_called", "_zero_grad_profile_name", "_warned_capturable_if_run_uncaptured"]
    if torch and issubclass(kind, torch.Tensor) and hasattr(kind, "_local_tensor"):
        return ["_spec"]
    return ["_per_optimizer_states"] if torch and issubclass(kind, torch.amp.GradScaler) else []
