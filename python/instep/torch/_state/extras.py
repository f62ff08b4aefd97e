"""The parts of `extra_state`."""

import enum
import functools
import operator
import types
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch.amp.grad_scaler import GradScaler

from ..._arrays.tensors import adopt_layouts
from ..._errors import StateMismatch, UnsupportedType
from .._program.modules import Detached, ModuleTree, updated
from .._program.schedulers import is_scheduler
from .._program.wrappers import check_is_unwrapped
from .buffers import Buffers

_UNCHANGEABLE = int, float, complex, str, bytes, frozenset, np.generic, enum.Enum, type(None)
_OPAQUE = type, types.FunctionType, types.BuiltinFunctionType, types.MethodType, types.ModuleType, functools.partial


class Extra:
    """One that is saved by its own `state_dict`."""

    def __init__(self, name: str, part: Any, buffers: Buffers | None = None) -> None:
        self._name = name
        self.part = part
        self.is_module = isinstance(part, torch.nn.Module)
        is_plain = self.is_module and type(part).state_dict is torch.nn.Module.state_dict
        self._tree = ModuleTree(part) if is_plain and not any(it._state_dict_hooks for it in part.modules()) else None
        self._detached = Detached()
        self._listed: object = None
        self._tensors: dict[str, torch.Tensor] = {}
        own = self._tree.saved_buffers.values() if self._tree else ()
        self._shadows: Callable[[], dict[int, torch.Tensor]] = dict
        """Those of the model's buffers, if the part holds any, as the average of `ema_pytorch` holds the model."""
        if buffers is not None and not buffers.shadows().keys().isdisjoint(map(id, own)):
            self._shadows = buffers.shadows
        self._copies: dict[int, torch.Tensor] = {}

    def state_dict(self) -> Any:
        if self._tree is None:
            return _without_collected(self.part.state_dict())
        state, shadows = self._tree.state_dict(), self._shadows()
        if shadows:
            held = {name: shadows[id(it)] for name, it in state.items() if _is_shadowed(it, shadows)}
            state = updated(state, {name: self._copy_of(shadow) for name, shadow in held.items()})
        return self._detached.of(state)

    def _copy_of(self, shadow: torch.Tensor) -> torch.Tensor:
        """In the jobs that 0.2.0 has saved, this entry shares no memory with the model's."""
        if id(shadow) not in self._copies:
            self._copies[id(shadow)] = torch.empty_like(shadow)
        self._copies[id(shadow)].data.copy_(shadow)
        return self._copies[id(shadow)]

    def load_state_dict(self, state: Any) -> None:
        if self.is_module:
            check_same_tensors(self._name, self.part.state_dict(), state)
            adopt_layouts(self.part, state)
        self.part.load_state_dict(state)

    def with_own_objects(self) -> Any:
        """Like `state_dict`, with the very containers and tensors that the part holds."""
        return updated(self._tree.state_dict(), {}) if self._tree is not None else self.state_dict()

    def read_quickly(self) -> tuple[object, dict[str, torch.Tensor]]:
        """Its state as a tree and further tensors. A deep module's `state_dict` would take milliseconds."""
        if isinstance(self.part, GradScaler):
            return (self.state_dict(), len(getattr(self.part, "_per_optimizer_states", ()))), {}
        if self._tree is None:
            return self.state_dict(), {}
        tree = self._tree.current()
        if self._listed is not tree.parameters:
            self._listed = tree.parameters
            shadows = self._shadows()
            buffers = {name: it for name, it in tree.saved_buffers.items() if not _is_shadowed(it, shadows)}
            tensors = (*tree.parameters.items(), *buffers.items())
            self._tensors = {f"{self._name}/{name}": it for name, it in tensors if it.layout == torch.strided}
        return {path: module.get_extra_state() for path, module in tree.with_extra_state.items()}, self._tensors


def _is_shadowed(value: Any, shadows: Container[int]) -> bool:
    """A view keeps its place in the state, since a copy might have other strides."""
    return id(value) in shadows and value._base is None


def sort_out(
    extra_state: Mapping[str, object], optimizers: Sequence[torch.optim.Optimizer], buffers: Buffers
) -> tuple[dict[str, Extra], dict[str, object]]:
    """By their names in the state, those that are saved by their `state_dict`, and those saved by their attributes."""
    if not isinstance(extra_state, Mapping):
        raise UnsupportedType(f"extra_state must be a dict from names to objects, not a {type(extra_state).__name__}")
    extras, plain = {}, {}
    for key, part in sorted(extra_state.items(), key=lambda item: str(item[0])):
        check_is_unwrapped(key, part)
        name = f"extra/{key}"
        if _has(part, "state_dict") and _has(part, "load_state_dict") and not is_scheduler(part, optimizers):
            extras[name] = Extra(name, part, buffers)
        elif isinstance(part, (*_UNCHANGEABLE, *_OPAQUE)) or _is_native_iterator(part):
            raise UnsupportedType(
                f"extra_state[{key!r}] is a {type(part).__name__}, which a load can't change\n"
                "hint: keep what changes in a dict, a list or an attribute of an object, and pass that"
            )
        else:
            plain[name] = part
    return extras, plain


def check_same_tensors(name: str, ours: Mapping[str, object], jobs: Mapping[str, object]) -> None:
    """Raises `StateMismatch` if two `state_dict`s of a module differ in their names, types or shapes."""
    for key in {**ours, **jobs}:
        if (here := _form(ours, key)) != (there := _form(jobs, key)):
            raise StateMismatch(
                f'this worker has another model than the job: "{name}/{key}" is {here} here but {there} in the job'
            )


def _form(state: Mapping[str, object], key: str) -> str:
    if key not in state:
        return "missing"
    value = state[key]
    if not isinstance(value, torch.Tensor) or key.endswith("_extra_state"):
        return "a value"
    return f"{str(value.dtype).removeprefix('torch.')}{list(value.shape)}"


def _has(part: object, method: str) -> bool:
    """The `__getattr__` of a configuration may raise any error."""
    try:
        return callable(getattr(part, method))
    except (AttributeError, KeyError):
        return False


def _is_native_iterator(part: object) -> bool:
    return isinstance(part, Iterator) and type(part).__module__ in ("builtins", "itertools")


def _without_collected(tree: Any) -> Any:
    """Leaves out the copy of the weights that `torch_ema` keeps from its last evaluation."""
    if type(tree) is dict and "shadow_params" in tree and "collected_params" in tree:
        return tree | {"collected_params": None}
    if type(tree) not in (dict, list, tuple):
        return tree
    items = list(tree.values() if type(tree) is dict else tree)
    cleaned = list(map(_without_collected, items))
    if all(map(operator.is_, cleaned, items)):
        return tree
    return dict(zip(tree, cleaned, strict=True)) if type(tree) is dict else type(tree)(cleaned)
