"""What a hand-written optimizer, or a wrapper such as Lookahead, keeps in its attributes.

Its `state_dict` often leaves out a counter or the slow weights. Plain PyTorch then resumes a little differently. Here a
worker that had loaded a snapshot could never reach the others' state, nor replay the log.
"""

import contextlib
import copy
import logging
import types
from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler

from .._classes import copied
from ._helpers import Helpers
from ._optimizers import Loaded, inner_optimizers, parameters_of
from ._values import Unsavable, Values, _refilled, instance_dict, is_own_generator, load_generator, save_generator

_HOOKS = [
    f"_optimizer_{call}_{when}_hooks" for call in ("step", "state_dict", "load_state_dict") for when in ("pre", "post")
]
_PYTORCHS_OWN = ("defaults", "param_groups", "_opt_called", "_zero_grad_profile_name", *_HOOKS)
_NOT_SEARCHED = torch.optim.Optimizer | torch.nn.Module | torch.Tensor | type | types.ModuleType | logging.Logger
_SEARCH_DEPTH = 4
_RESIZABLE = dict, list, set, deque


class Attributes:
    """The attributes that `Values` can save, those with a `state_dict`, the helpers, and any other generators."""

    def __init__(self, optimizer: torch.optim.Optimizer, model: torch.nn.Module, parts: Iterable[object]) -> None:
        """`parts` are the other objects that the state has."""
        self._optimizer = optimizer
        self._inner = inner_optimizers(optimizer)
        self._refilled: Loaded = {}
        self._parts = {name: value for name, value in sorted(vars(optimizer).items()) if _is_part(value)}
        self.helpers = Helpers(optimizer, model, [*parts, *self._parts.values()], _PYTORCHS_OWN)
        saved = self._parts.keys() | self._read(Values(parameters_of(optimizer))).keys()
        others = {name: value for name, value in self._candidates() if name not in saved}
        found = list(contents("", others))
        loops = tuple(f"{path}/" for path, value in found if self.helpers.is_the_loops(value))
        self._generators = {
            path: value for path, value in found if is_own_generator(value) and not path.startswith(loops)
        }

    def state_dict(self) -> dict[str, Any]:
        values = Values(parameters_of(self._optimizer))
        groups = self._optimizer.param_groups if self._inner else []
        settings = [_savable(group, values) for group in groups]
        parts = {name: part.state_dict() for name, part in self._parts.items()}
        parts |= {path: save_generator(generator) for path, generator in self._generators.items()}
        helpers = self.helpers.state_dict()
        return {"attributes": self._read(values), "param_groups": settings, "parts": parts, "helpers": helpers}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        values = Values(parameters_of(self._optimizer))
        for group, settings in zip(self._optimizer.param_groups, state["param_groups"], strict=False):
            group.update({key: values.decode(saved, group.get(key)) for key, saved in settings.items()})
        for name, part in self._parts.items():
            part.load_state_dict(state["parts"][name])
        for path, generator in self._generators.items():
            load_generator(state["parts"][path], generator)
        self.helpers.load_state_dict(state["helpers"])
        attributes = vars(self._optimizer)
        for name in self._read(values).keys() - state["attributes"].keys():
            del attributes[name]
        loaded = {name: values.decode(saved, attributes.get(name)) for name, saved in state["attributes"].items()}
        self._refilled = {}
        # A container is refilled, since another object may refer to it. It then stands for the saved one everywhere.
        taken: set[int] = set()
        for name, value in sorted(loaded.items(), key=lambda item: attributes.get(item[0]) is not item[1]):
            old = attributes.get(name)
            # Only the ties of plain containers are recorded. Any other is taken to be as it was.
            is_plain = value is state["attributes"][name]
            is_free = not is_plain or (id(old) not in taken and id(value) not in self._refilled)
            if type(value) is type(old) and type(old) in (dict, list) and is_free:
                taken.add(id(old))
                self._refilled[id(value)] = value, _refilled(old, copied(value))
        attributes |= {name: _with_refilled(value, self._refilled) for name, value in loaded.items()}

    @contextlib.contextmanager
    def kept_as_loaded(self) -> Iterator[None]:
        """Undoes what the optimizer's own load resets, such as a cache, which the job's state has.

        That load may also link an attribute to what it has loaded, so one that looks the same afterwards is left alone.
        """
        attributes, values = vars(self._optimizer), Values(parameters_of(self._optimizer))
        names = {*self._read(values), *filter(self.helpers.saves, attributes)}
        before = dict(attributes)
        items = {name: copy.copy(before[name]) for name in names if isinstance(before[name], _RESIZABLE)}
        yield
        for name in self._read(values).keys() - before.keys():
            del attributes[name]
        for name in names:
            old = items.get(name, before[name])
            if name not in attributes or _is_reset(old, attributes[name]):
                attributes[name] = _refilled(before[name], old) if name in items else old

    def take_refilled(self) -> Loaded:
        """The attributes that the last load has refilled."""
        refilled, self._refilled = self._refilled, {}
        return refilled

    def plain_attributes(self) -> dict[str, Any]:
        """The dicts and lists that the state holds as they are."""
        containers = {name: value for name, value in self._candidates() if isinstance(value, dict | list)}
        saved = _savable(containers, Values(parameters_of(self._optimizer)))
        return {name: value for name, value in saved.items() if value is containers[name]}

    def _candidates(self) -> Iterator[tuple[str, Any]]:
        # The innermost optimizers are saved by their `state_dict`.
        saved = [getattr(each, "state", None) for each in self._inner or [self._optimizer]]
        for name, value in sorted(vars(self._optimizer).items()):
            is_saved = isinstance(value, dict) and any(value is each for each in saved)
            if not is_saved and name not in _PYTORCHS_OWN and not self.helpers.saves(name):
                yield name, value

    def _read(self, values: Values) -> dict[str, Any]:
        return _savable(dict(self._candidates()), values)


def contents(path: str, value: object, depth: int = _SEARCH_DEPTH) -> Iterator[tuple[str, object]]:
    """The value, and what its containers and its own attributes hold, each with the way to it."""
    yield path, value
    if depth == 0 or isinstance(value, _NOT_SEARCHED):
        return
    items: Any = value if isinstance(value, dict) else instance_dict(value)
    if isinstance(value, list | tuple):
        items = dict(enumerate(value))
    for position, (key, item) in enumerate(items.items()):
        # Other keys, such as a parameter or its `id`, have no name that is the same in every process.
        yield from contents(f"{path}/{key if isinstance(key, str) else position}", item, depth - 1)


def _is_reset(old: Any, new: Any) -> bool:
    if old is None or new is None:
        return old is not new
    if isinstance(old, _RESIZABLE) and isinstance(new, _RESIZABLE):
        return len(old) != len(new)
    return isinstance(old, int | float | str) and isinstance(new, int | float | str) and old != new


def _with_refilled(value: Any, refilled: Loaded) -> Any:
    """Puts the refilled containers in the place of the saved ones, at any depth."""
    if id(value) in refilled:
        value = refilled[id(value)][1]
    if type(value) in (dict, list):
        for key, item in list(value.items() if isinstance(value, dict) else enumerate(value)):
            value[key] = _with_refilled(item, refilled)
    return value


def _savable(items: dict[str, Any], values: Values) -> dict[str, Any]:
    found = {}
    for name, value in sorted(items.items()):
        with contextlib.suppress(Unsavable):
            found[name] = values.encode(value)
    return found


def _is_part(value: object) -> bool:
    is_saved_elsewhere = isinstance(value, torch.optim.Optimizer | torch.nn.Module | GradScaler | type)
    return hasattr(value, "state_dict") and hasattr(value, "load_state_dict") and not is_saved_elsewhere
