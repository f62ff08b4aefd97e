"""The entries that format 4 has inferred: attributes of an optimizer's helpers, and variables that its steps change.

Each is saved under a slot, which is the path of its holder and its own name. A slot is in the state from `join` if a
helper has arrays there, and otherwise from the first step that changes it.

That version read the source to find the variables. Here a slot that no helper has is bound to what the program names:
the part of `extra_state` that the variable holds or is called like, or an attribute with the variable's name.
"""

import ast
import contextlib
import enum
import inspect
import itertools
import sys
import types
from collections import deque
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader, Dataset, Sampler

from ..._arrays.tensors import adopt_layouts
from ..._checks.objects import attributes_of, is_library, set_attributes
from ..._errors import StateMismatch
from .._attributes.known import HOOK_TABLES
from .._program.optimizers import inner_optimizers, parameters_of
from .._program.trees import leaves
from .values import Objects, Unsavable, Values, is_own_generator, refilled, saved_generator

ROOT = "optimizer"
PYTORCHS_OWN = ("defaults", "param_groups", "_opt_called", "_zero_grad_profile_name", *HOOK_TABLES)
_VARIABLES = "variables of "
_ABSENT: Any = object()
_SCALARS = int | float | str | np.generic | enum.Enum | None
_CONTAINERS = dict, list, tuple, deque, set
_NEVER_HELPERS = torch.optim.Optimizer, LRScheduler, GradScaler, DataLoader, Dataset, Sampler, type, types.ModuleType

Slot = tuple[str, str]


class _Place(NamedTuple):
    """Where this program keeps the value of a slot."""

    holder: Any
    key: Any
    is_item: bool = False

    def get(self) -> Any:
        return (self.holder if self.is_item else _attributes(self.holder)).get(self.key, _ABSENT)

    def set(self, value: Any) -> None:
        old = self.get()
        if value is old:
            return
        if type(value) is type(old) and isinstance(old, dict | list):
            refilled(old, value)
        elif isinstance(self.holder, types.CellType):
            self.holder.cell_contents = value
        elif not self.is_item:
            set_attributes(self.holder, *(({}, [self.key]) if value is _ABSENT else ({self.key: value}, [])))
        elif value is _ABSENT:
            del self.holder[self.key]
        else:
            self.holder[self.key] = value


class Helpers:
    def __init__(
        self,
        optimizer: torch.optim.Optimizer,
        model: torch.nn.Module,
        parts: Iterable[object],
        named: Mapping[str, object],
        local_names: Container[str],
    ) -> None:
        """`parts` were saved elsewhere. `named` is the part of `extra_state` that the upgrade has added."""
        self._optimizer = optimizer
        self._model = model
        self._named = named
        self._local_names = local_names
        self._packages = {kind.__module__.partition(".")[0] for kind in type(optimizer).__mro__} - {"torch", "builtins"}
        self._known: dict[str, Any] = {}
        self._paths: dict[int, str] = {}
        self._holders: dict[str, Any] = {ROOT: optimizer}
        """Objects by their paths. One whose path ends in `[]` is a dict, with a slot for each item."""
        self._outsiders: set[int] = set()
        """Closures and trainers, whose arrays and generators are saved only once a step changes them."""
        self._modules: dict[str, torch.nn.Module] = {}
        self._bound: dict[Slot, _Place] = {}
        self._saved: set[Slot] = set()
        self._before: dict[Slot, object] = {}
        self._note_saved_elsewhere(parts)
        self._search_attributes(ROOT)
        self._was_plain = {name: self._plain().can_encode(value) for name, value in vars(optimizer).items()}
        if isinstance(vars(optimizer).get("defaults"), dict):
            self._holders[f"{ROOT}.defaults[]"] = optimizer.defaults
        self._bind_variables()
        self.last_pass = self._values()
        """That of the last save or load. The entries of the optimizer's `state` continue it, to share its objects."""

    def saves(self, name: str) -> bool:
        """Whether that attribute of the optimizer itself is saved here."""
        return (ROOT, name) in self._saved or self._is_bound(self._optimizer, name)

    def namespaces(self) -> list[object]:
        """The objects and the modules in which a step may find a clock."""
        return [*self._holders.values(), *(it for name, it in sys.modules.copy().items() if self._is_own(name))]

    def is_the_loops(self, value: object) -> bool:
        return id(value) in self._outsiders or _is_logger(value)

    def state_dict(self) -> dict[str, Any]:
        values = self.last_pass = self._values()
        found = {slot: self._place(slot).get() for slot in sorted(self._saved)}
        attributes = {slot: [] if value is _ABSENT else [values.encode(value)] for slot, value in found.items()}
        modules = {path: module.state_dict() for path, module in self._modules.items()}
        return {"attributes": attributes, "made": values.made, "modules": modules}

    def load_state_dict(self, state: dict[str, Any], new_numbers: list[str]) -> None:
        """`new_numbers` are the attributes of the optimizer that the job lacks. They may have been variables."""
        values = self.last_pass = self._values()
        values.remake(state["made"])
        for slot, saved in state["attributes"].items():
            if slot[0] not in self._holders and slot not in self._bound:
                self._bind(slot, new_numbers)
            place = self._place(slot)
            value, old = values.decode(saved[0], place.get()) if saved else _ABSENT, place.get()
            if self._is_named(old) and isinstance(old, torch.Tensor | np.ndarray):
                (old.data if isinstance(old, torch.Tensor) else old)[...] = value
            else:
                place.set(value)
            if slot in self._bound and place.is_item and place.get() is not old:
                raise StateMismatch(f"the job has another kind of object as {slot[1]} than this program's extra_state")
        for name in new_numbers:
            if not self._is_bound(self._optimizer, name):
                self._bound[f"module {type(self._optimizer).__module__}", name] = _Place(self._optimizer, name)
        self._saved = set(state["attributes"])
        for path, saved in state["modules"].items():
            adopt_layouts(values.find(path), saved)
            values.find(path).load_state_dict(saved)

    def begin_step(self) -> None:
        self._before = self._signatures()

    def end_step(self) -> None:
        after = self._signatures()
        for slot in self._before.keys() | after.keys():
            # Of variables, only those that steer the optimizer were saved.
            is_reported = slot[0] not in self._known and self._place(slot).key in self._local_names
            if is_reported or self._before.get(slot) == after.get(slot):
                continue
            value = self._place(slot).get()
            is_plain = self._was_plain.get(slot[1], True) and (value is _ABSENT or self._plain().can_encode(value))
            if not (slot[0] == ROOT and is_plain) and (value is _ABSENT or self._values().can_encode(value)):
                self._saved.add(slot)
        self._before = {}

    def _plain(self) -> Values:
        return Values(parameters_of(self._optimizer))

    def _values(self) -> Objects:
        return Objects(parameters_of(self._optimizer), self._known)

    def _place(self, slot: Slot) -> _Place:
        path, name = slot
        if slot in self._bound:
            return self._bound[slot]
        if path.endswith("[]"):
            return _Place(self._holders[path], self._plain().decode_key(ast.literal_eval(name)), is_item=True)
        return _Place(self._holders[path], name)

    def _is_named(self, array: object) -> bool:
        return any(array is leaf for _, leaf in leaves("", list(self._named.values())))

    def _is_bound(self, holder: object, name: str) -> bool:
        return any(place.holder is holder and place.key == name for place in self._bound.values())

    def _fields(self, path: str) -> dict[str, Any]:
        holder = self._holders[path]
        if not path.endswith("[]"):
            skipped = PYTORCHS_OWN if path == ROOT else ()
            fields = sorted(_attributes(holder).items())
            return {name: it for name, it in fields if name not in skipped and not self._is_bound(holder, name)}
        found, plain = {}, self._plain()
        for key, value in holder.items():
            with contextlib.suppress(Unsavable):
                found[repr(plain.encode_key(key))] = value
        return found

    def _signatures(self) -> dict[Slot, object]:
        values = {(path, name): value for path in self._holders for name, value in self._fields(path).items()}
        values |= {slot: place.get() for slot, place in self._bound.items()}
        return {slot: self._signature(value, slot) for slot, value in values.items() if slot not in self._saved}

    def _signature(self, value: Any, slot: Slot) -> object:
        """Something that changes whenever the value does, apart from the insides of objects."""
        if isinstance(value, _SCALARS):
            return type(value), repr(value)
        if isinstance(value, _CONTAINERS) and id(value) not in self._paths:
            items = [*value, *value.values()] if isinstance(value, dict) else value
            return type(value), [self._signature(item, slot) for item in items]
        if type(value).__module__ == "datetime":
            return type(value)
        if slot[0] == ROOT or id(value) in self._paths:
            return _Identity(value)
        if is_own_generator(value):
            return [np.asarray(leaf).tolist() for _, leaf in leaves("", saved_generator(value))]
        if isinstance(value, torch.Tensor | np.ndarray) and self._is_named(value):
            return _Identity(value), value._version if isinstance(value, torch.Tensor) else value.tobytes()
        return _Identity(value)

    def _bind_variables(self) -> None:
        """Finds the variables of modules, classes and functions that hold a part which the program names."""
        items = [it for part in self._named.values() if isinstance(part, list | tuple) for it in part]
        named = {id(it) for it in (*self._named.values(), *items) if not isinstance(it, _SCALARS)} - self._paths.keys()
        kinds = [(at, it) for at, it in enumerate(type(self._optimizer).__mro__) if self._is_own(it.__module__)]
        modules = dict.fromkeys([*(kind.__module__ for _, kind in kinds), *filter(self._is_own, list(sys.modules))])
        spaces: dict[str, Any] = {f"{ROOT}.__class__.__mro__[{at}]": vars(kind) for at, kind in kinds}
        spaces |= {f"module {name}": getattr(sys.modules.get(name), "__dict__", {}) for name in modules}
        inside = {f"{path}.{name}": value for path, space in spaces.items() for name, value in space.items()}
        for path, variables in (self._of_functions(self._known) | spaces | self._of_functions(inside)).items():
            for name in sorted(name for name, value in variables.items() if id(value) in named):
                if id(variables[name]) in named:
                    self._bind_variable(path, name, variables[name])
                # An array is saved under each of its names.
                if not isinstance(variables[name], torch.Tensor | np.ndarray):
                    named.discard(id(variables[name]))
            if path.startswith("module "):
                named -= set(map(id, variables.values()))

    def _of_functions(self, values: Mapping[str, Any]) -> dict[str, dict[str, Any]]:
        """For each function among them, its default arguments and what its closure has besides watched cells."""
        found: dict[str, dict[str, Any]] = {}
        for path, function in values.items():
            if type(function) is types.FunctionType:
                code, parameters = function.__code__, inspect.signature(function, follow_wrapped=False).parameters
                found[path] = {f"the default of {code.co_name}({name})": it.default for name, it in parameters.items()}
                for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
                    held = _attributes(cell).get("cell_contents")
                    if id(cell) not in self._paths or self._is_helper(held):
                        found[path][name] = held
        return found

    def _bind_variable(self, owner: str, name: str, value: object) -> None:
        if isinstance(value, dict):
            self._holders[f"{owner}.{name}[]"] = value
        elif isinstance(value, (*_CONTAINERS, torch.Tensor, np.ndarray)) or is_own_generator(value):
            self._bound[_VARIABLES + owner, name] = _Place({name: value}, name, is_item=True)
            for index, item in enumerate(value if isinstance(value, list | tuple) else ()):
                if self._is_helper(item):
                    self._holders[f"{_VARIABLES}{owner}.{name}[{index}]"] = item
        else:
            self._holders[f"{_VARIABLES}{owner}.{name}"] = value

    def _bind(self, slot: Slot, new_numbers: list[str]) -> None:
        """For a slot of the snapshot that no helper and no known variable has."""
        path, name = slot
        variable = path.removesuffix("[]").rpartition(".")[2]
        owners = [each for each in (self._optimizer, *self._named.values()) if name in _attributes(each)]
        if variable in self._named:
            self._holders[path] = self._named[variable]
        elif name in self._named:
            self._bound[slot] = _Place({name: self._named[name]}, name, is_item=True)
        elif owners:
            self._bound[slot] = _Place(owners[0], name)
        elif len(new_numbers) == 1 and not path.endswith("[]") and not self._is_bound(self._optimizer, *new_numbers):
            self._bound[slot] = _Place(self._optimizer, new_numbers[0])
        else:
            key = variable if path.endswith("[]") else name
            raise StateMismatch(
                f"an earlier version has saved {name} of {path.removeprefix(_VARIABLES)} as part of this job, and this "
                f"program names nothing to load it into\nhint: pass the object to join() as extra_state={{{key!r}: "
                f"...}}. If it is a number, make it an attribute of the optimizer with the name {key!r}"
            )

    def _note(self, path: str, value: object) -> None:
        if id(value) not in self._paths:
            self._known[path], self._paths[id(value)] = value, path

    def _note_saved_elsewhere(self, parts: Iterable[object]) -> None:
        self._note(ROOT, self._optimizer)
        for number, part in enumerate([self._optimizer, self._model, *parts]):
            inside: Iterable[tuple[object, object]] = ()
            if isinstance(part, torch.nn.Module):
                inside = itertools.chain(part.named_modules(), part.named_parameters(), part.named_buffers())
            elif isinstance(part, torch.optim.Optimizer):
                names = ["param_groups"] if inner_optimizers(part) else ["param_groups", "state"]
                inside = [*((name, getattr(part, name)) for name in names), *enumerate(part.param_groups)]
            self._note(f"part {number}", part)
            for name, value in inside:
                self._note(f"part {number}/{name}", value)

    def _search_attributes(self, path: str) -> None:
        for name, value in self._fields(path).items():
            if path == ROOT and self._plain().can_encode(value):
                continue
            if self._search(f"{path}.{name}", value) and self._values().can_encode(value):
                self._saved.add((path, name))

    def _search(self, path: str, value: Any) -> bool:
        """Notes the objects in a value. Returns whether it has arrays or generators outside of those."""
        if id(value) in self._paths or isinstance(value, _SCALARS):
            return False
        if isinstance(value, _CONTAINERS):
            pairs = value.items() if isinstance(value, dict) else ((None, item) for item in value)
            has_arrays = False
            for position, (key, item) in enumerate(pairs):
                if type(key) is torch.nn.Parameter:
                    self._note(f"{path}.keys()[{position}]", key)
                self._search(f"{path}.keys()[{position}]", key)
                has_arrays |= self._search(f"{path}[{key if isinstance(key, str) else position!r}]", item)
            return has_arrays
        if isinstance(value, torch.Tensor | np.ndarray) or is_own_generator(value):
            return True
        if not (isinstance(value, Iterator) and type(value).__module__ in ("builtins", "itertools")):
            self._note(path, value)
            self._search_object(path, value)
        return False

    def _search_object(self, path: str, value: Any) -> None:
        if isinstance(value, torch.nn.Module):
            if not any(id(parameter) in self._paths for parameter in value.parameters()):
                self._modules[path] = value
        elif isinstance(value, types.MethodType):
            self._search(f"{path}.__self__", value.__self__)
        elif isinstance(value, types.FunctionType):
            for number, cell in enumerate(value.__closure__ or ()):
                if self._is_own(value.__module__ or "builtins") and id(cell) not in self._paths:
                    self._note(f"{path}.__closure__[{number}]", cell)
                    self._holders[self._paths[id(cell)]] = cell
        elif self._is_helper(value):
            self._holders[path] = value
            if self._is_trainer(value):
                self._outsiders.add(id(value))
            else:
                self._search_attributes(path)

    def _is_own(self, module: str) -> bool:
        return module.partition(".")[0] in self._packages or not is_library(module)

    def _is_helper(self, value: object) -> bool:
        kind = type(value)
        is_own = kind.__name__ in ("SimpleNamespace", "Namespace") or self._is_own(kind.__module__)
        return (is_own or hasattr(kind, "state_dict")) and not (isinstance(value, _NEVER_HELPERS) or _is_logger(value))

    def _is_trainer(self, value: object) -> bool:
        held: list[object] = []
        for each in attributes_of(value).values():
            held += each.values() if isinstance(each, dict) else each if isinstance(each, list | tuple) else [each]
        has_optimizer = any(id(each) in self._paths and hasattr(each, "param_groups") for each in held)
        modules = [each for each in held if isinstance(each, torch.nn.Module)]
        return has_optimizer and any(inside is self._model for module in modules for inside in module.modules())


class _Identity:
    """Compares by identity, and holds the object, so that no new one gets its address."""

    def __init__(self, value: object) -> None:
        self._value = value

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Identity) and self._value is other._value


def _attributes(holder: object) -> dict[str, Any]:
    if not isinstance(holder, types.CellType):
        return attributes_of(holder)
    try:
        return {"cell_contents": holder.cell_contents}
    except ValueError:
        return {}


def _is_logger(value: object) -> bool:
    return any(kind.__name__.endswith(("Logger", "Writer")) for kind in type(value).__mro__)
