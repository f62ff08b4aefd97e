"""Turns objects into JSON and a flat dict of arrays. This runs after every step.

Numbers, strings and `None` are themselves. Anything else is a list that begins with its kind, which `decode.py` lists.
"""

import enum
import functools
import json
import types
from collections import Counter, defaultdict, deque
from collections.abc import Container, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, NoReturn

import numpy as np
import torch
from torch.optim.lr_scheduler import LRScheduler

from ..._arrays.view import is_distributed
from ..._checks.objects import attributes_of, generator_state
from ..._errors import changed_state
from ..._state.names import name_of
from .known import Inventory, Known, own_attributes
from .values import BASES, VALUES

SCALARS = frozenset([float, int, bool, str, type(None)])
CONTAINERS = dict, list, set, deque
_ARRAYS = torch.Tensor, np.ndarray, np.generic, bytes
_CODE = type, types.FunctionType, types.BuiltinFunctionType
_TENSOR: Any = []
_IMMUTABLE_TYPE_FLAG = 1 << 8
_DEFAULT_GENERATORS = id(torch.default_generator), id(vars(np.random.mtrand)["_rand"])


@dataclass
class Saved:
    texts: dict[str, str] = field(default_factory=dict)
    """The JSON of each owner, and of each table that is encoded apart."""
    arrays: dict[str, Any] = field(default_factory=dict)
    holders: dict[str, Any] = field(default_factory=dict)
    """The containers, objects and generators."""
    paths: dict[int, str] = field(default_factory=dict)
    """Where each of those and each array was first met."""

    def add(self, other: "Saved") -> None:
        self.texts |= other.texts
        self.arrays |= other.arrays
        self.holders |= other.holders
        self.paths |= other.paths


class Encoder:
    def __init__(self, known: Known, modules: Container[str], tables: Mapping[int, Saved] | None = None) -> None:
        """`modules` were imported at `join`. `tables` has the encodings of some dicts, by their identities."""
        self.saved = Saved()
        self._known = known
        self._modules = modules
        self._is_on_cpu = known.device.type == "cpu"
        for table in (tables or {}).values():
            self.saved.add(table)

    def encode_all(self, owners: Mapping[str, object]) -> Saved:
        for name, owner in owners.items():
            self.saved.texts[name] = json.dumps(self._encode(owner, name), check_circular=False)
        return self.saved

    def _encode(self, value: Any, path: str) -> Any:
        kind, referred = type(value), self._known.referred
        if kind in SCALARS:
            # An optimizer may keep something under the `id` of a parameter.
            return ["id", referred[value]] if kind is int and value in referred else value
        if id(value) in referred:
            return ["referred", referred[id(value)]]
        if id(value) in self.saved.paths and path not in self._known.arrays:
            return ["same", self.saved.paths[id(value)]]
        if kind is dict and (flat := self._flat_dict(value, path)):
            return flat
        if isinstance(value, _ARRAYS):
            return self._array(value, path)
        if isinstance(value, enum.Enum) and value.name in kind.__members__:
            return ["member", kind.__module__, kind.__qualname__, value.name]
        if isinstance(value, tuple | frozenset) and kind is not torch.Size:
            return ["tuple", None if kind is tuple else self._encode(kind, f"{path}/class"), self._items(value, path)]
        if kind is torch.dtype:
            return ["named", str(value).split(".")]
        if kind is torch.device:
            return ["device", value.type == self._known.device.type]
        return self._object(value, path)

    def _flat_dict(self, value: dict[Any, Any], path: str) -> list[Any] | None:
        """A short form for the usual entry of an optimizer's `state`. An empty list in it stands for a tensor."""
        known, saved = self._known, self.saved
        if id(value) in known.containers:
            return None
        items, arrays, paths = {}, {}, {}
        for key, item in known.saved_items(value).items():
            if type(key) is not str or "/" in key:
                return None
            if type(item) is torch.Tensor or is_distributed(item):
                address, name = id(item), f"{path}/{key}"
                is_known = address in known.referred or address in saved.paths or address in paths
                form = known.loaded_forms.get(name)
                is_usual = (
                    (form.is_flat if form else item.is_cpu == self._is_on_cpu)
                    and (shape := item.shape)
                    and 1 not in shape
                )
                if is_known or not is_usual or item.requires_grad:
                    return None
                items[key], arrays[name], paths[address] = _TENSOR, item, name
            elif type(item) in SCALARS and item not in known.referred:
                items[key] = item
            else:
                return None
        saved.arrays |= arrays
        saved.paths |= paths
        saved.paths[id(value)], saved.holders[path] = path, value
        return ["flat", path, items]

    def _array(self, value: Any, path: str) -> list[Any]:
        self.saved.arrays[path] = value
        if isinstance(value, torch.Tensor | np.ndarray):
            self.saved.paths.setdefault(id(value), path)
        if not isinstance(value, torch.Tensor):
            return ["array", path]
        # PyTorch keeps counts without an axis in host memory.
        is_with_model = not value.is_cpu or (self._is_on_cpu and value.dim() > 0)
        if (is_beside := self._known.devices.is_beside_its_parameter(path)) is not None:
            is_with_model = is_beside
        elif form := self._known.loaded_forms.get(path):
            is_with_model = form.is_with_model
        # The library ignores the stride of an axis of length one, and fused kernels don't.
        strides = value.stride() if 1 in value.shape and value.layout == torch.strided else None
        is_parameter = type(value) is torch.nn.Parameter
        return ["tensor", path, is_with_model, strides, is_parameter, value.requires_grad and value.is_leaf]

    def _object(self, value: Any, path: str) -> list[Any]:
        if type(value) not in CONTAINERS and id(value) not in self._known.containers:
            if type(value) is types.MethodType and getattr(value.__self__, value.__name__, None) == value:
                return ["method", self._encode(value.__self__, f"{path}/self"), value.__name__]
            if isinstance(value, _CODE):
                return ["named", name_of(value, self._modules) or _refuse(path, value)]
            for name, standard in VALUES.items():
                if isinstance(value, standard.kind):
                    return ["value", name, self._items(standard.take_apart(value), path)]
        return self._holder(value, path)

    def _holder(self, value: Any, path: str) -> list[Any]:
        known, is_plain = self._known, type(value) in CONTAINERS
        self.saved.paths[id(value)], self.saved.holders[path] = path, value
        origin = known.containers.get(id(value))
        if not is_plain and (generator := _own_generator_state(value)):
            # Its state is made anew each time, so it is nothing that existed at `join`.
            encoder = Encoder(known, self._modules)
            state = encoder._encode(generator[1], f"{path}/state")
            self.saved.arrays |= encoder.saved.arrays
            return ["generator", path, origin, generator[0], state]
        maker = self._maker(value, path, is_needed=origin is None)
        attributes = {} if is_plain else known.saved_fields(value, own_attributes(value))
        if not isinstance(value, dict) and (retired := known.retired_fields(value)):
            attributes = dict(sorted((attributes | retired).items()))
        attributes = {name: self._encode(item, f"{path}/{name}") for name, item in attributes.items()}
        if isinstance(value, dict):
            return ["holder", path, origin, maker, attributes, self._pairs(value, f"{path}[]" if attributes else path)]
        items = self._items(value, path) if isinstance(value, CONTAINERS) else None
        return ["holder", path, origin, maker, attributes, items]

    def _maker(self, value: Any, path: str, *, is_needed: bool) -> list[Any] | None:
        """The native base, the class and the argument from which a load makes an empty one."""
        kind = type(value)
        if kind in (dict, list, set):
            return [kind.__name__, None, None]
        base = next(each for each in kind.__mro__ if each.__flags__ & _IMMUTABLE_TYPE_FLAG)
        argument = value.default_factory if base is defaultdict else value.maxlen if base is deque else None
        has_own_new = base is object and any("__new__" in vars(each) for each in kind.__mro__[:-1])
        if base not in BASES.values() or has_own_new or isinstance(value, torch.nn.Module):
            return _refuse(path, value) if is_needed else None
        if not is_needed and (kind not in (base, Counter) or (callable(argument) and not _is_stable_code(argument))):
            # Every worker has this one, perhaps under another name of its class or its module.
            return None
        own = None if kind is base else self._encode(kind, f"{path}/class")
        return [base.__name__, own, self._encode(argument, f"{path}/default")]

    def _items(self, items: Iterable[Any], path: str) -> list[Any]:
        if isinstance(items, set | frozenset):
            items = sorted(items, key=lambda item: (self._text(item) or _refuse(path, item), type(item).__name__))
        # A group's parameters are most of these.
        names = enumerate(map(self._known.referred.get, map(id, items)))
        return [
            ["referred", name] if name else self._encode(item, f"{path}/{index}")
            for (index, name), item in zip(names, items, strict=True)
        ]

    def _pairs(self, value: dict[Any, Any], path: str) -> list[list[Any]]:
        known = self._known
        fields = known.saved_items(value)
        if set(map(type, fields)) == {str} and "/" not in "".join(fields):
            return [[key, self._encode(item, f"{path}/{key}")] for key, item in fields.items()]
        pairs = list(fields.items())
        if isinstance(value, defaultdict) and all(id(key) in known.referred for key in fields):
            # One worker's loop may read `optimizer.state[parameter]`, which adds an empty entry.
            pairs = [(key, item) for key, item in pairs if type(item) is not dict or known.saved_items(item)]
            pairs.sort(key=lambda pair: known.referred[id(pair[0])].zfill(9))
        names = [(self._text(key) or "").replace("/", "|") for key, _ in pairs]
        if len(set(names) - {""}) < len(names):
            names = [f"{name}#{index}" for index, name in enumerate(names)]
        return [
            [self._encode(key, f"{path}/{name}#key"), self._encode(item, f"{path}/{name}")]
            for name, (key, item) in zip(names, pairs, strict=True)
        ]

    def _text(self, key: Any) -> str | None:
        """A text for a key that is the same in every process."""
        if name := self._known.referred.get(key if type(key) is int else id(key)):
            return name
        if isinstance(key, tuple):
            return str(list(map(self._text, key)))
        is_plain = isinstance(key, int | float | str | np.generic | torch.dtype | enum.Enum | None)
        return (str(key) or "''") if is_plain else None


class JoiningEncoder(Encoder):
    """The first pass, which fills `Known.by_path` and this worker's inventory."""

    def __init__(self, known: Known, modules: Container[str], owners: Mapping[str, object]) -> None:
        super().__init__(known, modules)
        self.inventory = Inventory(owners=list(owners))
        given = [*owners.values(), *(item for owner in owners.values() for item in _items_given(owner))]
        not_saved = *_CODE, types.MethodType, functools.partial, torch.nn.Module
        self._given = {id(each) for each in given if not isinstance(each, not_saved)}

    def _encode(self, value: Any, path: str) -> Any:
        known = self._known
        if type(value) not in SCALARS:
            known.by_path[path] = value
        if isinstance(value, torch.Tensor | np.ndarray) and id(value) not in known.referred:
            if not (path.startswith("optimizer") and "/state/" in path):
                known.arrays.add(path)
                self.inventory.arrays.append(path)
        return super()._encode(value, path)

    def _flat_dict(self, value: dict[Any, Any], path: str) -> None:
        """Every dict of this pass must be noted as one that existed at `join`."""

    def _object(self, value: Any, path: str) -> list[Any]:
        known = self._known
        if type(value) in (complex, torch.Size, slice, range) or _is_stable_code(value):
            return super()._object(value, path)
        is_saved = id(value) in self._given or isinstance(value, (torch.optim.Optimizer, LRScheduler, *CONTAINERS))
        if id(value) in known.local_ids or not (is_saved or _own_generator_state(value)):
            known.referred[id(value)] = path
            self.inventory.referred.append(path)
            return ["referred", path]
        known.containers[id(value)] = path
        self.inventory.containers.append(path)
        if names := list(known.saved_fields(value, own_attributes(value))):
            self.inventory.attributes[path] = names
        return self._holder(value, path)


class _StableModules:
    """Those whose names don't change when the program is renamed."""

    def __contains__(self, module: object) -> bool:
        return str(module).partition(".")[0] in ("builtins", "collections", "types", "torch")


_STABLE_MODULES = _StableModules()


def _own_generator_state(value: object) -> tuple[str, Any] | None:
    """The default generators are the loop's. PyTorch's is seeded from the job while the optimizer runs."""
    return None if id(value) in _DEFAULT_GENERATORS else generator_state(value)


def _items_given(owner: Any) -> Iterable[object]:
    """The items of a container in `extra_state` are saved too, and so are the callable objects of a `LambdaLR`."""
    if isinstance(owner, dict | list | tuple):
        return owner.values() if isinstance(owner, dict) else owner
    return attributes_of(owner).get("lr_lambdas") or ()


def _refuse(path: str, value: object) -> NoReturn:
    raise changed_state(
        f"a step has stored a {type(value).__name__} as {path}, and no worker could restore that\n"
        "hint: make functions, modules and the objects of libraries before join(). If it is a cache or only for "
        "logging, pass its name to join() in local=[...]"
    )


def _is_stable_code(value: object) -> bool:
    return isinstance(value, _CODE) and name_of(value, _STABLE_MODULES) is not None
