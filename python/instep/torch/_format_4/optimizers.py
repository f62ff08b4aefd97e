"""How format 4 saves an optimizer: its `state_dict`, and for a hand-written one also its attributes and helpers."""

import contextlib
import logging
import types
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler

from ..._checks.local import Local
from ..._checks.objects import attributes_of
from .._program.optimizers import inner_optimizers, parameters_of
from .helpers import PYTORCHS_OWN, Helpers
from .values import Objects, Unsavable, Values, is_own_generator, loaded_generator, refilled, saved_generator

_NOT_SEARCHED = torch.optim.Optimizer | torch.nn.Module | torch.Tensor | type | types.ModuleType | logging.Logger
_SEARCH_DEPTH = 4


def save_optimizer(optimizer: torch.optim.Optimizer, objects: Objects | None) -> dict[str, Any]:
    """`objects` encodes the entries of a hand-written optimizer that hold objects."""
    saved = optimizer.state_dict()
    entries = sorted(saved["state"].items(), key=lambda entry: str(entry[0]))
    state = {key: entry for key, entry in entries if not isinstance(entry, dict) or entry}
    values = Values(parameters_of(optimizer))
    for key, entry in state.items() if objects is not None else ():
        try:
            state[key] = values.encode(entry)
        except Unsavable:
            with contextlib.suppress(Unsavable):
                state[key] = objects and objects.encode_entry(entry)
    return saved | {"state": state}


def load_optimizer(optimizer: torch.optim.Optimizer, saved: dict[str, Any], objects: Objects | None) -> None:
    """PyTorch's own load would cast and copy the values, so they are put in place directly."""
    parameters = dict(enumerate(parameters_of(optimizer)))
    values = Values(list(parameters.values()))
    groups, state = optimizer.param_groups, optimizer.state
    entries = {}
    for key in sorted(saved["state"], key=lambda key: key if isinstance(key, int) else len(parameters)):
        entry = saved["state"][key]
        has_objects = objects is not None and isinstance(entry, dict) and entry.keys() >= {"entry", "shared"}
        entries[key] = (objects if objects and has_objects else values).decode(
            entry, state.get(parameters.get(key, key))
        )
    settings = saved["param_groups"]
    if type(optimizer).state_dict is not torch.optim.Optimizer.state_dict:
        # Only its own load knows what its own `state_dict` has added or converted.
        optimizer.load_state_dict(saved | {"state": entries})
        settings = [_with_saved(*pair) for pair in zip(optimizer.param_groups, settings, strict=True)]
        loaded = {key: optimizer.state.get(parameters.get(key, key)) for key in entries}
        entries = {key: _with_saved(it, entries[key]) for key, it in loaded.items() if it is not None}
        optimizer.param_groups, optimizer.state = groups, state
    for group, items in zip(groups, settings, strict=True):
        refilled(group, items | {"params": group["params"]})
    refilled(state, {parameters.get(key, key): entry for key, entry in entries.items()})


def _with_saved(loaded: Any, saved: Any) -> Any:
    is_dict = isinstance(loaded, dict) and isinstance(saved, dict)
    return {key: saved.get(key, value) for key, value in loaded.items()} if is_dict else saved


def plain_entries(optimizer: torch.optim.Optimizer) -> dict[int, Any]:
    """The entries of its `state` that hold containers and are saved as they are, by the index of the parameter."""
    parameters = parameters_of(optimizer)
    entries = {at: it for at, it in enumerate(map(optimizer.state.get, parameters)) if isinstance(it, dict)}
    entries = {at: it for at, it in entries.items() if any(isinstance(value, dict | list) for value in it.values())}
    return {at: dict(it) for at, it in _savable(entries, Values(parameters)).items() if it is entries[at]}


class Attributes:
    """The attributes that `Values` can save, those with a `state_dict`, the helpers, and any other generators."""

    def __init__(
        self,
        optimizer: torch.optim.Optimizer,
        model: torch.nn.Module,
        parts: Iterable[object],
        named: Mapping[str, object],
        local: Local,
    ) -> None:
        self._optimizer = optimizer
        self._local = local
        self._inner = inner_optimizers(optimizer)
        self._parts = {name: value for name, value in sorted(vars(optimizer).items()) if _is_part(value)}
        self.helpers = Helpers(optimizer, model, [*parts, *self._parts.values()], named, local.names)
        self._unsaved: set[str] = set()
        """Those that the upgrade has added as each worker's own."""
        saved = self._parts.keys() | self._read(Values(parameters_of(optimizer))).keys()
        found = list(contents("", {name: value for name, value in self._candidates().items() if name not in saved}))
        loops = tuple(f"{path}/" for path, value in found if self.helpers.is_the_loops(value))
        self._generators = {path: it for path, it in found if is_own_generator(it) and not path.startswith(loops)}

    def state_dict(self) -> dict[str, Any]:
        values = Values(parameters_of(self._optimizer))
        settings = [_savable(group, values) for group in (self._optimizer.param_groups if self._inner else [])]
        parts = {name: part.state_dict() for name, part in self._parts.items()}
        parts |= {path: saved_generator(generator) for path, generator in self._generators.items()}
        helpers = self.helpers.state_dict()
        return {"attributes": self._read(values), "param_groups": settings, "parts": parts, "helpers": helpers}

    def load_helpers(self, state: dict[str, Any]) -> None:
        """This comes before the optimizer's own load, whose entries may refer to the helpers."""
        for name, part in self._parts.items():
            part.load_state_dict(state["parts"][name])
        for path, generator in self._generators.items():
            loaded_generator(state["parts"][path], generator)
        jobs = state["attributes"].keys() | {
            name for path, name in state["helpers"]["attributes"] if path == "optimizer"
        }
        new = {name: value for name, value in self._candidates().items() if name not in jobs}
        self._unsaved |= {name for name, it in new.items() if name in self._local.names or id(it) in self._local.ids}
        numbers = [name for name, value in new.items() if type(value) in (int, float) and name not in self._unsaved]
        self.helpers.load_state_dict(state["helpers"], numbers)

    def load_attributes(self, state: dict[str, Any]) -> None:
        """This comes after it, since it may reset a cache that the job's state has."""
        optimizer, values = self._optimizer, Values(parameters_of(self._optimizer))
        for group, settings in zip(optimizer.param_groups, state["param_groups"], strict=False):
            group.update({key: values.decode(saved, group.get(key)) for key, saved in settings.items()})
        attributes = vars(optimizer)
        for name in self._read(values).keys() - state["attributes"].keys():
            del attributes[name]
        loaded = {name: values.decode(saved, attributes.get(name)) for name, saved in state["attributes"].items()}
        # A container is refilled, since another object may refer to it. It then stands for the saved one everywhere.
        kept: dict[int, Any] = {}
        for name, value in loaded.items():
            old = attributes.get(name)
            is_free = id(value) not in kept and not any(old is each for each in kept.values())
            if type(value) is type(old) and type(old) in (dict, list) and is_free:
                kept[id(value)] = refilled(old, value)
        attributes |= _replaced(loaded.copy(), kept, set())
        _replaced([*getattr(optimizer, "state", {}).values(), *optimizer.param_groups], kept, set())

    def plain_attributes(self) -> dict[str, Any]:
        """The dicts and lists that the state holds as they are."""
        containers = {name: value for name, value in self._candidates().items() if isinstance(value, dict | list)}
        saved = _savable(containers, Values(parameters_of(self._optimizer)))
        return {name: value for name, value in saved.items() if value is containers[name]}

    def _candidates(self) -> dict[str, Any]:
        # The innermost optimizers are saved by their `state_dict`.
        saved = {id(getattr(each, "state", None)) for each in self._inner or [self._optimizer]}
        return {
            name: value
            for name, value in sorted(vars(self._optimizer).items())
            if not (isinstance(value, dict) and id(value) in saved)
            if name not in (*PYTORCHS_OWN, *self._unsaved) and not self.helpers.saves(name)
        }

    def _read(self, values: Values) -> dict[str, Any]:
        return _savable(self._candidates(), values)


def contents(path: str, value: object, depth: int = _SEARCH_DEPTH) -> Iterator[tuple[str, object]]:
    """The value, and what its containers and its own attributes hold, each with the way to it."""
    yield path, value
    if depth == 0 or isinstance(value, _NOT_SEARCHED):
        return
    items: Any = value if isinstance(value, dict) else attributes_of(value)
    if isinstance(value, list | tuple):
        items = dict(enumerate(value))
    for position, (key, item) in enumerate(items.items()):
        yield from contents(f"{path}/{key if isinstance(key, str) else position}", item, depth - 1)


def _replaced(value: Any, replacements: dict[int, Any], seen: set[int]) -> Any:
    """Puts other containers in the place of those with these identities, at any depth."""
    value = replacements.get(id(value), value)
    if type(value) in (dict, list) and id(value) not in seen:
        seen.add(id(value))
        for key, item in list(value.items() if isinstance(value, dict) else enumerate(value)):
            value[key] = _replaced(item, replacements, seen)
    return value


def _savable(items: dict[Any, Any], values: Values) -> dict[Any, Any]:
    found = {}
    for name in sorted(items):
        with contextlib.suppress(Unsavable):
            found[name] = values.encode(items[name])
    return found


def _is_part(value: object) -> bool:
    is_saved_elsewhere = isinstance(value, torch.optim.Optimizer | torch.nn.Module | GradScaler | type)
    return hasattr(type(value), "state_dict") and hasattr(type(value), "load_state_dict") and not is_saved_elsewhere
