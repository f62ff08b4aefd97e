"""Undoes `encode.py`, refilling the containers and objects that existed at `join`."""

import json
from collections import defaultdict, deque
from collections.abc import Mapping
from typing import Any

import torch

from ..._arrays.view import local_part
from ..._checks.objects import load_generator, refill, set_attributes
from ..._errors import StateMismatch
from ..._state.classes import find_member
from ..._state.names import find_named
from .known import Form, Known, Missing, own_attributes
from .values import BASES, VALUES

_USUAL = True, None, False, False, True
"""The form of a tensor in a flat dict."""


class Decoder:
    def __init__(
        self, known: Known, texts: Mapping[str, str], arrays: Mapping[str, Any], *, is_load: bool = True
    ) -> None:
        """Unless it is a load, the arrays are this process's own, and stay where they are."""
        self._is_load = is_load
        self._known = known
        self._texts = texts
        self._arrays = arrays
        self._made: dict[str, Any] = {}

    def decode_text(self, name: str) -> Any:
        return self._decode(json.loads(self._texts[name]))

    def _decode(self, node: Any) -> Any:
        match node:
            case ["id", path]:
                return id(self._find(path))
            case ["referred", path]:
                return self._find(path)
            case ["same", path]:
                return self._made[path]
            case ["array", path]:
                return self._made.setdefault(path, self._arrays[path])
            case ["tensor", path, *form]:
                return self._made.setdefault(path, self._tensor(path, *form))
            case ["member", module, kind, name]:
                return find_member(kind, name, None, module=module)
            case ["tuple", kind, items]:
                return _tuple(self._decode(kind) or tuple, list(map(self._decode, items)))
            case ["value", name, items]:
                return VALUES[name].make(*map(self._decode, items))
            case ["named", name]:
                return find_named(name)
            case ["device", is_the_models]:
                return self._known.device if is_the_models else torch.device("cpu")
            case ["method", owner, name]:
                return getattr(self._decode(owner), name)
            case ["generator", path, origin, kind, state]:
                old = self._known.by_path.get(origin)
                return self._note(load_generator(kind, self._decode(state), old), path, origin)
            case ["flat", path, items]:
                entries = self._note({}, path, None)
                tensors = {key: self._decode(["tensor", f"{path}/{key}", *_USUAL]) for key in items if items[key] == []}
                self._fill_dict(entries, items | tensors)
                return entries
            case ["holder", path, origin, maker, attributes, items]:
                holder = self._note(self._empty(origin, maker, items), path, origin)
                self._fill(holder, attributes, items)
                return holder
        return node

    def _find(self, path: str) -> Any:
        if path not in self._known.by_path:
            raise missing_object(path)
        return self._known.by_path[path]

    def _empty(self, origin: str | None, maker: list[Any] | None, items: list[Any] | None) -> object:
        """The holder to fill. The job's first worker may have had one at `join` that this one lacks."""
        if origin is not None and origin in self._known.by_path:
            return self._known.by_path[origin]
        if maker is not None:
            return self._make(*maker)
        return Missing() if items is None else self._find(str(origin))

    def _note(self, holder: object, path: str, origin: str | None) -> Any:
        self._made[path] = holder
        if origin is not None:
            self._known.by_path[origin], self._known.containers[id(holder)] = holder, origin
        return holder

    def _tensor(
        self,
        path: str,
        is_with_model: bool,
        strides: list[int] | None,
        is_parameter: bool,
        requires_grad: bool,
        is_flat: bool = False,
    ) -> torch.Tensor:
        tensor: torch.Tensor = self._arrays[path]
        if self._is_load:
            self._known.loaded_forms[path] = Form(is_with_model, is_flat)
            tensor = tensor.to(self._known.devices.of_attribute(path, tensor, is_with_model=is_with_model))
        if strides and list(tensor.stride()) != strides and local_part(tensor) is tensor:
            tensor.data = tensor.data.as_strided(tensor.shape, strides)
        if is_parameter and not isinstance(tensor, torch.nn.Parameter):
            tensor = torch.nn.Parameter(tensor, requires_grad=False)
        return tensor.requires_grad_(requires_grad) if tensor.is_leaf else tensor

    def _make(self, base_name: str, own_class: Any, argument: Any) -> Any:
        base: Any = BASES[base_name]
        holder, argument = base.__new__(self._decode(own_class) or base), self._decode(argument)
        if base is defaultdict:
            holder.default_factory = argument
        elif base is deque:
            deque.__init__(holder, (), argument)
        return holder

    def _fill(self, holder: Any, attributes: dict[str, Any], items: list[Any] | None) -> None:
        known, old = self._known, own_attributes(holder)
        loaded = {name: self._decode(node) for name, node in attributes.items()}
        if retired := {name: loaded.pop(name) for name in list(loaded) if known.is_local(name, old.get(name))}:
            known.retired[id(holder)] = holder, retired
        set_attributes(holder, loaded, known.saved_fields(holder, old).keys() - loaded.keys())
        if isinstance(holder, dict):
            self._fill_dict(holder, {self._decode(key): self._decode(item) for key, item in items or ()})
        elif items is not None:
            refill(holder, list(map(self._decode, items)))

    def _fill_dict(self, holder: dict[Any, Any], loaded: dict[Any, Any]) -> None:
        known = self._known
        own = {key: item for key, item in holder.items() if known.is_local(key, item)}
        jobs = {key: item for key, item in loaded.items() if not known.is_local(key, holder.get(key))}
        if len(jobs) < len(loaded):
            known.retired[id(holder)] = holder, {key: None if key in jobs else item for key, item in loaded.items()}
        refill(holder, list((jobs | own).items()))


def _tuple(kind: Any, items: list[Any]) -> Any:
    if kind is frozenset or kind.__module__ == "torch.return_types":
        return kind(items)
    return tuple.__new__(kind, items)


def missing_object(path: str) -> StateMismatch:
    return StateMismatch(
        f"the job's first worker had an object as {path} at join(), and this worker has none\n"
        "hint: run the same program on every worker. If only some need that attribute, pass its name to join() in "
        "local=[...]"
    )
