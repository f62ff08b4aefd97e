"""Keeps a load from replacing a module's objects by equal ones, for which the program may have its own names.

`set_extra_state` is called even if the value is the same, since arrays are restored in place before that, and the
module may derive something from them.
"""

import types
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch

from ..._arrays.tensors import Layout
from ..._arrays.view import local_part
from ..._checks.objects import attributes_of, dict_of, set_attributes
from ..._errors import StateMismatch
from .._program.plain import original_of
from .._program.trees import with_copied_containers

_DEPTH = 4
"""A module may refer to the whole program, as through a logger."""
_OF_PYTORCH = frozenset(vars(torch.nn.Module()))
_CONTAINERS = dict, list, tuple
_ARRAYS = torch.Tensor, np.ndarray


class _Outline(NamedTuple):
    """An object, and the objects that it held at one time."""

    subject: Any
    parts: dict[Any, "_Outline"]


def load_model(model: torch.nn.Module, state: dict[str, Any], parts: Mapping[str, object]) -> None:
    """Raises `StateMismatch` if a module loses one of `parts`, which are the state's other objects by path."""
    befores = [(_outline(it), _code_of(it)) for it in _originals(model).values()]
    model.load_state_dict(state)
    for before, code in befores:
        olds = {id(new): old for old, new in _replaced(before) if _is_equal(old, new)}
        # A function that the module has made anew may refer to a new object.
        if olds and _code_of(before.subject) == code:
            # It may have passed the new objects on to its layers.
            for module in before.subject.modules():
                _put_back(_outline(module), olds)
        _check_has_kept(before, parts)


def _check_has_kept(before: _Outline, parts: Mapping[str, object]) -> None:
    lost = {id(old) for old, _ in _replaced(before)}
    if paths := [path for path, it in parts.items() if id(it) in lost and not isinstance(it, tuple)]:
        raise StateMismatch(
            f"{min(paths)} is also in the extra state of {type(before.subject).__name__}, but the job has saved the "
            "two apart, and nothing says which is meant\nhint: give the module a copy of its own to save. If the "
            "values in extra_state= are meant, have the forward pass read those, through an attribute that "
            "get_extra_state() leaves out. If the module's are, change them through the module in on_apply="
        )


def state_for_another(model: torch.nn.Module) -> dict[str, Any]:
    """A model's `state_dict`, with copies of the containers in which the program's own objects may be."""
    state = model.state_dict()
    names = state.keys() & {f"{path}._extra_state".removeprefix(".") for path in _originals(model)}
    state.update(with_copied_containers({name: state[name] for name in names}))
    return state


def _originals(model: torch.nn.Module) -> dict[str, torch.nn.Module]:
    modules = ((path, original_of(it)) for path, it in model.named_modules())
    return {path: it for path, it in modules if type(it).get_extra_state is not torch.nn.Module.get_extra_state}


def _outline(subject: Any, depth: int = _DEPTH) -> _Outline:
    items = _items(subject).items() if depth else ()
    return _Outline(subject, {key: _outline(it, depth - 1) for key, it in items if _is_data(it)})


def _replaced(before: _Outline) -> Iterator[tuple[Any, Any]]:
    """Each old object whose place a new one has taken, and the new one."""
    pending = [(before, before.subject)]
    for (old, parts), new in pending:
        if new is not old:
            yield old, new
        items = _items(new) if parts else {}
        pending += [(part, items[key]) for key, part in parts.items() if key in items]


def _put_back(holder: _Outline, olds: dict[int, Any]) -> None:
    for key, part in holder.parts.items():
        if id(part.subject) not in olds or isinstance(holder.subject, tuple):
            _put_back(part, olds)
        elif isinstance(holder.subject, dict | list):
            holder.subject[key] = olds[id(part.subject)]
        else:
            set_attributes(holder.subject, {key: olds[id(part.subject)]})


def _code_of(module: torch.nn.Module) -> list[object]:
    return [it for it in vars(module).values() if callable(it)]


def _is_equal(one: Any, other: Any, depth: int = 4 * _DEPTH) -> bool:
    """Only for what a state is made of."""
    if one is other or type(one) is not type(other) or not depth:
        return one is other
    if isinstance(one, _ARRAYS):
        return (
            _form(one) is not None and _form(one) == _form(other) and bool((local_part(one) == local_part(other)).all())
        )
    if not isinstance(one, _CONTAINERS):
        return isinstance(one, int | float | str | bytes | np.generic) and repr(one) == repr(other)
    items, others = _items(one), _items(other)
    return list(items) == list(others) and all(_is_equal(items[key], others[key], depth - 1) for key in items)


def _form(array: Any) -> object:
    if isinstance(array, torch.Tensor) and (array.layout != torch.strided or array.is_meta):
        return None
    layout = Layout.of(array)
    return array.dtype, array.shape, layout.device, layout.axes


def _is_data(value: object) -> bool:
    kind = type(value)
    if issubclass(kind, _CONTAINERS + _ARRAYS):
        return True
    return dict_of(value) is not None and not callable(value) and kind is not types.ModuleType


def _items(holder: Any) -> dict[Any, Any]:
    if isinstance(holder, torch.nn.Module):
        return {name: it for name, it in vars(holder).items() if name not in _OF_PYTORCH}
    if isinstance(holder, dict):
        return dict(holder.items())
    return dict(enumerate(holder)) if isinstance(holder, _CONTAINERS) else attributes_of(holder)
