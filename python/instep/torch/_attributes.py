"""What a hand-written optimizer, or a wrapper such as Lookahead, keeps in its attributes.

Its `state_dict` often leaves out a counter or the slow weights. Plain PyTorch then resumes a little differently. Here a
worker that had loaded a snapshot could never reach the others' state, nor replay the log.
"""

from typing import Any

import numpy as np
import torch
from torch.amp.grad_scaler import GradScaler

from ._optimizers import inner_optimizers, parameters_of, replace_items

_PYTORCHS_OWN = ("defaults", "_optimizer_", "_opt_called", "_zero_grad_profile_name")


class Attributes:
    """The attributes made of numbers, strings and tensors, PyTorch's generators, and those with a `state_dict`.

    A dict may have parameters, or their `id`, for keys.
    """

    def __init__(self, optimizer: torch.optim.Optimizer) -> None:
        self._optimizer = optimizer
        self._indices = {id(parameter): index for index, parameter in enumerate(parameters_of(optimizer))}
        self._keys = {self._name(key): key for each in parameters_of(optimizer) for key in (each, id(each))}
        self._inner = inner_optimizers(optimizer)
        self._parts = {name: value for name, value in sorted(vars(optimizer).items()) if _is_part(value)}
        self._generators = {name: value for name, value in sorted(vars(optimizer).items()) if _is_own_generator(value)}

    def _name(self, key: object) -> object:
        """A key that is the same in every process."""
        if isinstance(key, int) and key in self._indices:
            return f"id of parameter {self._indices[key]}"
        return f"parameter {self._indices[id(key)]}" if id(key) in self._indices else key

    def state_dict(self) -> dict[str, Any]:
        groups = self._optimizer.param_groups if self._inner else []
        settings = [{key: value for key, value in group.items() if _is_plain(value)} for group in groups]
        parts = {name: part.state_dict() for name, part in self._parts.items()}
        parts |= {name: generator.get_state() for name, generator in self._generators.items()}
        return {"attributes": self._read(), "param_groups": settings, "parts": parts}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        for group, settings in zip(self._optimizer.param_groups, state["param_groups"], strict=False):
            group.update(settings)
        for name, part in self._parts.items():
            part.load_state_dict(state["parts"][name])
        for name, generator in self._generators.items():
            generator.set_state(state["parts"][name])
        attributes = vars(self._optimizer)
        for name in self._read().keys() - state["attributes"].keys():
            del attributes[name]
        for name, value in state["attributes"].items():
            if isinstance(value, dict):
                # It is refilled, since it may be a `defaultdict`.
                if not isinstance(attributes.get(name), dict):
                    attributes[name] = {}
                replace_items(attributes[name], {self._keys.get(key, key): item for key, item in value.items()})
            else:
                attributes[name] = value

    def _read(self) -> dict[str, Any]:
        # The innermost optimizers are saved by their `state_dict`.
        saved = [getattr(each, "state", None) for each in self._inner or [self._optimizer]]
        found = {}
        for name, value in sorted(vars(self._optimizer).items()):
            if name.startswith(_PYTORCHS_OWN):
                continue
            if isinstance(value, dict):
                if any(value is each for each in saved):
                    continue
                # Merely reading a `defaultdict` adds an empty entry.
                items = [(key, item) for key, item in value.items() if not isinstance(item, dict) or item]
                value = dict(sorted(((self._name(key), item) for key, item in items), key=_by_key))
            if _is_plain(value):
                found[name] = value
        return found


def _by_key(item: tuple[object, object]) -> str:
    return str(item[0])


def _is_own_generator(value: object) -> bool:
    """The default one is the loop's, and is seeded from the job while the optimizer runs."""
    return isinstance(value, torch.Generator) and value is not torch.default_generator


def _is_part(value: object) -> bool:
    is_saved_elsewhere = isinstance(value, torch.optim.Optimizer | torch.nn.Module | GradScaler | type)
    return hasattr(value, "state_dict") and hasattr(value, "load_state_dict") and not is_saved_elsewhere


def _is_plain(value: object) -> bool:
    if isinstance(value, dict):
        return all(isinstance(key, str | int) and _is_plain(item) for key, item in value.items())
    if isinstance(value, list | tuple):
        return all(map(_is_plain, value))
    is_array = isinstance(value, torch.Tensor | np.ndarray | np.generic) and not isinstance(value, torch.nn.Parameter)
    return is_array or isinstance(value, int | float | str | None)
