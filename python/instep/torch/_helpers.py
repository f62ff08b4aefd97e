"""State that a hand-written optimizer keeps in helper objects, or in attributes that refer to other objects.

A helper is an object of one of the program's own classes that the optimizer refers to. It may also hold what is no
state, such as this worker's rank, or counters that the loop keeps. So not all of its attributes are saved:

| attribute | when it is part of the state |
| --- | --- |
| one that has arrays or random generators at `join` | always, since a write to an array can't be seen |
| any other | from the first step of the optimizer that changes it |

All that a closure or a trainer holds counts as the second kind, and so do counters in classes and in global variables.
So do the containers, arrays, generators and objects there that the step's code names, if they steer it (`_flows.py`).
Loggers are left alone. A step that stores what no other worker could make, such as a new lambda, raises `UsageError`.
"""

import contextlib
import datetime
import enum
import gc
import io
import itertools
import operator
import sys
import time
import types
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader, Dataset, Sampler

from .._classes import copied
from .._errors import StateMismatch, UsageError
from .._tensors import adopt_layouts
from ._clocks import is_clock, is_time
from ._flows import Flows, definitions_of, is_only_reported, read_without_source
from ._guard import leaves
from ._objects import Objects, Program, attributes_of, is_logger, set_attribute
from ._optimizers import inner_optimizers, parameters_of
from ._reach import Reach
from ._values import Unsavable, Values, _refilled, instance_dict, is_own_generator, load_generator, save_generator
from ._variables import ABSENT, Entries, Variables, cells_of, updated_globals, variable_of

_Slot = tuple[str, str]
"""The path of a helper, and the name of one of its attributes."""

_ROOT = "optimizer"
_SCALARS = int | float | str | np.generic | enum.Enum | None
_CONTAINERS = dict, list, tuple, deque, set
_MUTABLE = dict, list, deque, set, np.ndarray, torch.Tensor
_NEVER_HELPERS = torch.optim.Optimizer, LRScheduler, GradScaler, DataLoader, Dataset, Sampler, type, torch.Tensor
_TIMES = datetime.date | datetime.timedelta | torch.Event | torch.cuda.Event
"""Each worker keeps its own, if it had one at `join`."""
_LONGEST_WATCHED = 1000
"""A longer container in a trainer or a closure is taken for data, unless the step's source shows an update."""
_LARGEST_WATCHED_ARRAY = 1 << 16
_READ_BY_OTHERS = "step data grad state param_groups attributes parts helpers made modules class".split()
"""Names that steer although the optimizer's own code may not read them, and those of the parts of the saved state."""
_DICT_VIEWS: tuple[type, ...] = type({}.keys()), type({}.values()), type({}.items())
_BUILT_IN_METHODS = types.BuiltinMethodType, types.MethodWrapperType
_READING_METHODS = "get keys values items copy count index __getitem__ __contains__ __len__".split()
_CLOCK_OWNERS = time, datetime, datetime.datetime, datetime.date
_CLOCK_STEERS = (
    "a step has computed {name} from a clock and uses it, so no other worker would reach the same state\n"
    "hint: keep it as the float that time.monotonic() or time.time() returns, with nothing but arithmetic done to it. "
    "Or keep it in an object whose class's name ends in Logger"
)


class Helpers:
    def __init__(
        self, optimizer: torch.optim.Optimizer, model: torch.nn.Module, parts: Iterable[object], skipped: Sequence[str]
    ) -> None:
        """`parts` are saved elsewhere, as are the optimizer's attributes with the names in `skipped`."""
        self._optimizer = optimizer
        self._model = model
        self._skipped = tuple(skipped)
        self._program = Program(optimizer)
        self._known: dict[str, Any] = {}
        """The objects that existed at `join`, by paths that are the same in every process."""
        self._paths: dict[int, str] = {}
        self._holders: dict[str, object] = {_ROOT: optimizer}
        self._outsiders: set[str] = set()
        """Closures, classes, modules, and trainers that hold the model and an optimizer. They are only watched."""
        self._modules: dict[str, torch.nn.Module] = {}
        self._saved: set[_Slot] = set()
        self._note_saved_elsewhere(parts)
        self._search_attributes(_ROOT)
        self._search_variables()
        reach = Reach(self._program, [each for each in self._known.items() if not each[0].startswith("part ")])
        settings = [key for group in optimizer.param_groups for key in group]
        self._functions = list(reach.functions)
        sources = {function: definitions_of(function) for function in reach.functions}
        unseen = [name for function, found in sources.items() if not found for name in read_without_source(function)]
        self._flows = Flows(itertools.chain(*sources.values()), [*_READ_BY_OTHERS, *settings, *unseen])
        variables = [(name, variable_of(owner, name)) for _, owner, names in reach.places for name in names]
        clocks = [name for name, value in variables if is_clock(value)]
        aliases = [name for name, value in variables if any(value is each for each in _CLOCK_OWNERS)]
        times = self._flows.times(clocks)
        unmarked = {name for name, is_marked in times.items() if not is_marked}
        self.reported_times = unmarked & self._flows.only_reported
        """The names of times that have lost their mark and steer nothing. The state has a blank for each."""
        direct = self._flows.times(clocks, is_direct=True)
        self._steering_times = {name for name in direct.keys() & self._flows.steering if not direct[name]}
        certain = self._flows.certain_times(clocks, aliases)
        self._certain_times = certain & self._flows.steering - {*_READ_BY_OTHERS, *settings}
        """Elsewhere than in the optimizer's attributes only these are refused, since a name may have several uses."""
        self._named: set[str] = set()
        """The holders that only the step's code leads to."""
        self._search_places(reach, set(times))
        if isinstance(vars(optimizer).get("defaults"), dict):
            # PyTorch doesn't save them, and its load adds one. So only those that a step changes are state.
            defaults = Entries(optimizer, "defaults", Values(parameters_of(optimizer)), ())
            self._add_holder(f"{_ROOT}.defaults[]", defaults, is_outsider=True)
        self._at_join = {slot: self._copy(value, slot) for slot, value in self._unsaved()}
        """For a load that goes back to before an attribute's first change."""
        self._tensors_at_join = set(
            map(id, _tensors([self._at_join[slot] for slot in self._at_join if slot[0] in self._named]))
        )
        self._unsaved_tensors = self._find_unsaved_tensors()
        """By identity, those that only a closure or a trainer held at `join`, each with its count of writes then."""
        self.last_pass = self._values()
        """That of the last save or load. The entries of the optimizer's `state` continue it, to share its objects."""

    @property
    def objects(self) -> list[object]:
        """The optimizer, its helpers, and the modules in which a step may find a clock."""
        return [*self._holders.values(), *self._program.modules_with_clocks]

    @property
    def steering(self) -> set[str]:
        """The names of the values that a step may depend on."""
        return self._flows.steering

    def saves(self, name: str) -> bool:
        """Whether that attribute of the optimizer itself is saved here."""
        return (_ROOT, name) in self._saved

    def is_the_loops(self, value: object) -> bool:
        """Whether it is a trainer or a logger, whose random generators are each worker's own."""
        return self._paths.get(id(value)) in self._outsiders or is_logger(value)

    def state_dict(self) -> dict[str, Any]:
        values = self.last_pass = self._values()
        attributes = {}
        for slot in sorted(self._saved):
            value = self._get(slot)
            try:
                attributes[slot] = [] if value is ABSENT else [values.encode(value)]
            except Unsavable:
                raise UsageError(
                    f"a step has changed {'.'.join(slot)}, a {type(value).__name__} that no worker could restore\n"
                    "hint: make functions and the objects of libraries before join(), as in __init__. What a step "
                    "changes must be made of numbers, tensors, containers, and plain objects of the program's classes"
                ) from None
        modules = {path: module.state_dict() for path, module in self._modules.items()}
        return {"attributes": attributes, "made": values.made, "modules": modules}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        values = self.last_pass = self._values()
        values.remake(state["made"])
        for slot in self._saved - state["attributes"].keys():
            first = self._copy(self._at_join.get(slot, ABSENT), slot)
            if any(each._version != self._unsaved_tensors.get(id(each), each._version) for each in _tensors(first)):
                raise StateMismatch(
                    f"the job has gone back to before a step wrote to {'.'.join(slot)}, of which there is no copy\n"
                    "hint: start the worker again"
                )
            if is_own_generator(first):
                first = load_generator(save_generator(first), self._get(slot))
            self._set(slot, first)
        for slot, saved in state["attributes"].items():
            values.find(slot[0])
            self._set(slot, values.decode(saved[0], self._get(slot)) if saved else ABSENT)
        self._saved = set(state["attributes"])
        for path, saved in state["modules"].items():
            adopt_layouts(values.find(path), saved)
            values.find(path).load_state_dict(saved)

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """Makes whatever changes in the block part of the state."""
        # The values are held meanwhile, so that no new object can get the identity of an old one.
        held: list[object] = []
        old = dict(self._unsaved())
        before = {slot: self._signature(value, slot, held) for slot, value in old.items()}
        times = self._times_in_entries()
        yield
        stored = {place: value for place, value in self._times_in_entries().items() if value is not times.get(place)}
        if names := {name for (_, name), value in stored.items() if _has_unmarked_time(value)}:
            # The optimizer's own `state_dict` may leave a time out, which is then not hashed.
            names &= {key for path, _ in leaves("", self._optimizer.state_dict()) for key in path.split("/")}
        if names:
            raise UsageError(_CLOCK_STEERS.format(name=f'"{min(names)}" in the optimizer\'s state'))
        after = {slot: self._signature(value, slot, held) for slot, value in self._unsaved()}
        plain = Values(parameters_of(self._optimizer))
        for slot in before.keys() | after.keys():
            if before.get(slot) == after.get(slot):
                continue
            # Such as the time of the last report, which each worker's step sets at another moment.
            if isinstance(self._known[slot[0]], Variables) and is_time(self._get(slot)):
                continue
            if slot[0] in self._named and not self._is_state(slot, old.get(slot, ABSENT)):
                continue
            refused = self._steering_times if slot[0] == _ROOT else self._certain_times
            if slot[1] in refused and _has_unmarked_time(self._get(slot)):
                raise UsageError(_CLOCK_STEERS.format(name=".".join(slot)))
            # `Attributes` saves these.
            is_plain = slot[0] == _ROOT and all(
                value is ABSENT or _can_encode(plain, value)
                for value in (self._get(slot), self._at_join.get(slot, ABSENT))
            )
            if not is_plain:
                self._saved.add(slot)

    def _times_in_entries(self) -> dict[tuple[int, str], object]:
        """What the entries of `state` and the groups have under the names of times that steer."""
        if not self._certain_times:
            return {}
        state = getattr(self._optimizer, "state", {})
        entries = [*(state.values() if isinstance(state, dict) else ()), *self._optimizer.param_groups]
        dicts = [each for each in entries if isinstance(each, dict)]
        return {(id(each), name): each[name] for each in dicts for name in sorted(self._certain_times) if name in each}

    def _is_state(self, slot: _Slot, old: object) -> bool:
        """Whether a change to a place that the step's code names is more than the filling of a cache, or a flag."""
        holder = self._known[slot[0]]
        if old is ABSENT and isinstance(holder, Entries):
            key = holder.key(slot[1])
            is_for_parameter = any(
                key is each or (type(key) is int and key == id(each)) for each in parameters_of(self._optimizer)
            )
            is_updated = holder.variable in self._flows.updated or {holder.variable, key} & self._flows.accumulated
            if not is_for_parameter and not is_updated:
                return False
        elif not _may_be_state(old):
            return False
        elif type(old) is set and not self._is_updated(slot) and all(type(each) is str for each in old):
            # Such as the warnings that this process has given.
            return False
        return self._get(slot) is ABSENT or _can_encode(self._values(), self._get(slot))

    def _values(self) -> Objects:
        return Objects(parameters_of(self._optimizer), self._program, self._paths, self._known)

    def _attributes(self, path: str) -> dict[str, Any]:
        attributes = sorted(attributes_of(self._holders[path]).items())
        if path != _ROOT:
            return dict(attributes)
        return {name: value for name, value in attributes if name not in self._skipped}

    def _unsaved(self) -> Iterator[tuple[_Slot, Any]]:
        for path in self._holders:
            for name, value in self._attributes(path).items():
                if (path, name) not in self._saved:
                    yield (path, name), value

    def _get(self, slot: _Slot) -> Any:
        holder = self._known[slot[0]]
        return holder.get(slot[1]) if isinstance(holder, Variables) else attributes_of(holder).get(slot[1], ABSENT)

    def _set(self, slot: _Slot, value: Any) -> None:
        holder, old = self._known[slot[0]], self._get(slot)
        is_refillable = type(value) is type(old) and isinstance(old, dict | list) and value is not old
        if is_refillable and id(old) not in self._paths and id(value) not in self._paths:
            # Another object may refer to it.
            _refilled(old, value)
        elif value is not ABSENT or isinstance(holder, Entries):
            set_attribute(holder, slot[1], value)
        elif slot[1] in instance_dict(holder):
            del vars(holder)[slot[1]]
        elif old is not ABSENT:
            object.__delattr__(holder, slot[1])

    def _note(self, path: str, value: object) -> None:
        if id(value) not in self._paths:
            self._known[path], self._paths[id(value)] = value, path

    def _note_saved_elsewhere(self, parts: Iterable[object]) -> None:
        self._note(_ROOT, self._optimizer)
        for number, part in enumerate([self._optimizer, self._model, *parts]):
            inside: Iterable[tuple[object, object]] = ()
            if isinstance(part, torch.nn.Module):
                inside = itertools.chain(part.named_modules(), part.named_parameters(), part.named_buffers())
            elif isinstance(part, torch.optim.Optimizer):
                # A wrapper's own `state` is an attribute like any other.
                names = ["param_groups"] if inner_optimizers(part) else ["param_groups", "state"]
                inside = [*((name, getattr(part, name)) for name in names), *enumerate(part.param_groups)]
            self._note(f"part {number}", part)
            for name, value in inside:
                self._note(f"part {number}/{name}", value)

    def _search_attributes(self, path: str) -> None:
        plain = Values(parameters_of(self._optimizer))
        for name, value in self._attributes(path).items():
            if path == _ROOT and _can_encode(plain, value):
                continue
            if self._search(f"{path}.{name}", value) and _can_encode(self._values(), value):
                self._saved.add((path, name))

    def _search(self, path: str, value: Any) -> bool:
        """Notes the objects in a value. Returns whether it has arrays or generators outside of those."""
        if id(value) in self._paths or isinstance(value, _SCALARS):
            return False
        if isinstance(value, _CONTAINERS):
            # Other keys than strings, such as a parameter or its `id`, have no name that is the same in every process.
            pairs = value.items() if isinstance(value, dict) else ((None, item) for item in value)
            has_arrays = False
            for position, (key, item) in enumerate(pairs):
                if type(key) is torch.nn.Parameter:
                    self._note(f"{path}.keys()[{position}]", key)
                self._search(f"{path}.keys()[{position}]", key)
                has_arrays |= self._search(f"{path}[{key if isinstance(key, str) else position!r}]", item)
            return has_arrays
        is_array = isinstance(value, torch.Tensor | np.ndarray) and not isinstance(value, torch.nn.Parameter)
        # The model's parameters are known already, so this is a copy.
        if is_array or type(value) is torch.nn.Parameter or is_own_generator(value):
            return True
        # An iterator stays unknown, so that a step which advances it is refused.
        if not _is_iterator(value):
            self._note(path, value)
            self._search_object(path, value)
        return False

    def _search_object(self, path: str, value: Any) -> None:
        if isinstance(value, torch.nn.Module):
            # A wrapper of the model has no state of its own.
            if not any(id(parameter) in self._paths for parameter in value.parameters()):
                self._modules[path] = value
        elif isinstance(value, types.MethodType):
            self._search(f"{path}.__self__", value.__self__)
        elif isinstance(value, types.FunctionType):
            for number, cell in enumerate(value.__closure__ or ()):
                if self._program.has_module(value.__module__ or "builtins") and id(cell) not in self._paths:
                    self._add_holder(f"{path}.__closure__[{number}]", cell, is_outsider=True)
        elif not isinstance(value, (*_NEVER_HELPERS, types.ModuleType)) and not is_logger(value):
            if self._program.has_class(type(value)) or hasattr(type(value), "state_dict"):
                self._add_holder(path, value, is_outsider=self._is_trainer(value))

    def _is_trainer(self, value: object) -> bool:
        """It may hold a compiled model, a wrapper of the optimizer, or several of each."""
        held: list[object] = []
        for each in attributes_of(value).values():
            held += each.values() if isinstance(each, dict) else each if isinstance(each, list | tuple) else [each]
        optimizers = [each for each in held if id(each) in self._paths and isinstance(each, torch.optim.Optimizer)]
        modules = [each for each in held if isinstance(each, torch.nn.Module)]
        has_optimizer = bool(optimizers) or any(each is self._optimizer for each in held)
        return has_optimizer and any(inside is self._model for module in modules for inside in module.modules())

    def _search_variables(self) -> None:
        functions = [each for each in self._known.values() if isinstance(each, types.FunctionType)]
        helpers = {path: holder for path, holder in self._holders.items() if path not in self._outsiders}
        classes: set[type] = set()
        for path, holder in helpers.items():
            for number, kind in enumerate(type(holder).__mro__):
                if kind not in classes and self._program.has_module(kind.__module__):
                    classes.add(kind)
                    functions += vars(kind).values()
                    self._add_holder(
                        f"{path}.__class__.__mro__[{number}]", self._counters(kind, vars(kind)), is_outsider=True
                    )
        for module, names in updated_globals(functions, self._program.has_module).items():
            if module in sys.modules:
                self._add_holder(f"module {module}", self._counters(sys.modules[module], names), is_outsider=True)

    def _counters(self, owner: type | types.ModuleType, names: Iterable[str]) -> Variables:
        """The numbers among the variables, but for those that the program only reports, as a count of log lines."""
        numbers = [name for name in names if type(vars(owner).get(name)) in (int, float)]
        module = sys.modules.get(owner.__module__) if isinstance(owner, type) else owner
        file = instance_dict(module).get("__file__")
        reported = {name for name in numbers if is_only_reported(name, file, self._program.files)}
        return Variables(owner, [name for name in numbers if name not in reported])

    def _search_places(self, reach: Reach, times: set[str]) -> None:
        # What the optimizer only records in itself is hashed all the same, so a joiner must reach the same values.
        recorded = {
            name
            for path in self._holders.keys() - self._outsiders
            for name, value in self._attributes(path).items()
            if _may_be_state(value)
        }
        named = [(name, variable_of(owner, name)) for _, owner, names in reach.places for name in names]
        needed = self._flows.steering | self._flows.with_sources((recorded | self._looked_up(named)) - times)
        steering = needed - times - self._flows.writes.scratch()
        ignored = (self._flows.only_reported - needed) | times
        # The numbers of these are watched already.
        counters = {
            (id(each.owner), name)
            for each in self._holders.values()
            if isinstance(each, Variables)
            for name in each.read()
        }
        # A container or an array is watched under one name, and may be updated under another, as a default argument is.
        updated = {id(value) for name, value in named if name in self._flows.updated}
        self._flows.updated |= {name for name, value in named if id(value) in updated and isinstance(value, _MUTABLE)}
        # A load replaces an array, so one that is updated is saved under each of its names.
        arrays = {id(value) for name, value in named if name in steering and type(value) in (np.ndarray, torch.Tensor)}
        arrays &= updated
        seen = set(self._paths)
        for path, owner, names in reach.places:
            is_known = id(owner) in self._paths and type(owner) is not types.FunctionType
            if is_known or isinstance(owner, (torch.nn.Module, *_NEVER_HELPERS[:-2])):
                continue
            holders: dict[str, Variables] = {}
            variables = []
            for name in sorted(it for it in names if it in steering or id(variable_of(owner, it)) in arrays):
                value = variable_of(owner, name)
                is_watched = (id(owner), name) in counters or id(cells_of(owner).get(name)) in self._paths
                if is_watched or id(value) in seen or not _may_be_state(value):
                    continue
                if type(value) not in (int, float) and id(value) not in arrays:
                    seen.add(id(value))
                if not isinstance(value, dict):
                    variables.append(name)
                elif len(value) <= _LONGEST_WATCHED or name in self._flows.updated:
                    holders[f"{path}.{name}[]"] = Entries(owner, name, Values(parameters_of(self._optimizer)), ignored)
            if variables:
                holders[f"variables of {path}"] = Variables(owner, variables)
            for name, holder in holders.items():
                self._add_holder(name, holder, is_outsider=True)
                self._named.add(name)

    def _looked_up(self, named: list[tuple[str, Any]]) -> set[str]:
        """The names of the containers that steer through a bound method or a view, as after `lookup = COUNTS.get`."""
        methods = [(name, value) for name, value in named if type(value) in _BUILT_IN_METHODS]
        lookups = [(name, it) for name, it in methods if it.__name__ in _READING_METHODS]
        read = {id(it.__self__) for name, it in lookups if self._flows.call_steers(name)}
        views = [value for name, value in named if type(value) in _DICT_VIEWS and name in self._flows.steering]
        # A view's `mapping` is only a proxy of its dict.
        read |= set(map(id, gc.get_referents(*views)))
        return {name for name, value in named if id(value) in read}

    def _add_holder(self, path: str, holder: object, *, is_outsider: bool) -> None:
        self._note(path, holder)
        self._holders[path] = holder
        if is_outsider:
            self._outsiders.add(path)
        else:
            self._search_attributes(path)

    def _is_opened(self, value: object, slot: _Slot) -> bool:
        """Whether the value is a container whose items are watched."""
        if not isinstance(value, _CONTAINERS) or id(value) in self._paths:
            return False
        return slot[0] not in self._outsiders or len(value) <= _LONGEST_WATCHED or self._is_updated(slot)

    def _is_updated(self, slot: _Slot) -> bool:
        """Whether the step's source changes it in place. It is then watched whatever its size."""
        holder = self._known[slot[0]]
        names = {slot[1]}
        if isinstance(holder, Entries):
            names = {holder.variable}
        elif isinstance(holder, types.CellType):
            names = {name for each in self._functions for name, cell in cells_of(each).items() if cell is holder}
        return not names.isdisjoint(self._flows.updated)

    def _is_watched_array(self, value: object, slot: _Slot) -> bool:
        """One that is a view may be one of a parameter."""
        is_array = type(value) is np.ndarray and value.base is None and not value.dtype.hasobject
        if not is_array or slot[0] not in self._outsiders:
            return False
        return value.size <= _LARGEST_WATCHED_ARRAY or self._is_updated(slot)  # type: ignore[attr-defined]

    def _signature(self, value: Any, slot: _Slot, held: list[object]) -> object:
        """Something that changes whenever the value does, apart from the insides of objects and most arrays."""
        if isinstance(value, _SCALARS):
            return type(value), repr(value)
        if self._is_opened(value, slot):
            items = [*value, *value.values()] if isinstance(value, dict) else list(value)
            if len(items) > _LONGEST_WATCHED and set(map(type, items)) <= {int, float, str}:
                # A vocabulary or a list of files would take a second in every step.
                return type(value), items
            return type(value), [self._signature(item, slot, held) for item in items]
        if isinstance(value, _TIMES):
            return type(value)
        if slot[0] in self._outsiders and is_own_generator(value):
            state = leaves("", save_generator(value))
            return [leaf.tolist() if isinstance(leaf, torch.Tensor | np.ndarray) else leaf for _, leaf in state]
        held.append(value)
        if self._is_watched_array(value, slot):
            return id(value), value.tobytes()
        is_new_tensor = type(value) is torch.Tensor and id(value) not in self._tensors_at_join and _tensors(value)
        if id(value) in self._unsaved_tensors or (is_new_tensor and slot[0] in self._named):
            return id(value), value._version
        is_watched_iterator = _is_iterator(value) and slot[0] not in self._outsiders
        return id(value), _position(value) if is_watched_iterator else None

    def _find_unsaved_tensors(self) -> dict[int, int]:
        watched = [
            tensor
            for slot, value in self._at_join.items()
            if slot[0] in self._outsiders and (self._is_opened(value, slot) or isinstance(value, torch.Tensor))
            for tensor in _tensors(value)
        ]
        if not watched:
            return {}
        # A trainer's checkpoint may share memory with the model and the optimizer.
        saved = [self._attributes(path) for path in self._holders if path not in self._outsiders]
        storages = {each.untyped_storage().data_ptr() for each in _tensors([*saved, *self._known.values()])}
        return {id(each): each._version for each in watched if each.untyped_storage().data_ptr() not in storages}

    def _copy(self, value: Any, slot: _Slot) -> Any:
        """A copy of the containers, with the same objects in them, or of a trainer's random generator."""
        if slot[0] in self._outsiders and is_own_generator(value):
            return load_generator(save_generator(value), None)
        if not self._is_opened(value, slot):
            return value.copy("K") if self._is_watched_array(value, slot) else value
        if isinstance(value, dict):
            return _refilled(copied(value), {key: self._copy(item, slot) for key, item in value.items()})
        items = [self._copy(item, slot) for item in value]
        if isinstance(value, tuple):
            is_same = all(map(operator.is_, items, value))
            return value if is_same else getattr(value, "_make", type(value))(items)
        return _refilled(copied(value), items)


def _may_be_state(value: object) -> bool:
    """`None`, a string or a truth value mostly says whether this process has set something up."""
    kind = type(value)
    is_number = issubclass(kind, int | float | np.number) and kind is not bool
    is_array = kind in (torch.Tensor, np.ndarray)
    return is_number or is_array or issubclass(kind, _CONTAINERS) or is_own_generator(value)


def _has_unmarked_time(value: object) -> bool:
    kinds = int, float, str, np.generic, np.ndarray, torch.Tensor
    found = [leaf for _, leaf in leaves("", list(value) if isinstance(value, deque) else value)]
    return any(isinstance(leaf, kinds) and not isinstance(leaf, bool) for leaf in found) and not any(
        map(is_time, found)
    )


def _can_encode(values: Values, value: object) -> bool:
    try:
        values.encode(value)
    except Unsavable:
        return False
    return True


def _tensors(tree: object) -> list[torch.Tensor]:
    """Those that have memory of their own, and count the writes to it."""
    found = (leaf for _, leaf in leaves("", tree) if isinstance(leaf, torch.Tensor))
    plain = (each for each in found if type(each) in (torch.Tensor, torch.nn.Parameter))
    return [each for each in plain if each.layout == torch.strided and not each.is_inference()]


def _is_iterator(value: object) -> bool:
    """One of Python's own. The program's are helpers like any other."""
    is_pythons = type(value).__module__ in ("builtins", "itertools")
    return is_pythons and isinstance(value, Iterator) and not isinstance(value, io.IOBase)


def _position(iterator: Any) -> object:
    """Something that changes when the iterator advances."""
    if isinstance(iterator, itertools.cycle):
        # It shows nothing, so every step is taken to advance it.
        return object()
    if frame := getattr(iterator, "gi_frame", None):
        return frame.f_lasti, [repr(value) for value in frame.f_locals.values() if isinstance(value, _SCALARS)]
    return repr(iterator), operator.length_hint(iterator)
