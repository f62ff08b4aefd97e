"""What a hand-written optimizer, or a wrapper such as Lookahead, keeps in its attributes.

Its `state_dict` often leaves out a counter or the slow weights. Plain PyTorch then resumes a little differently. Here a
worker that had loaded a snapshot could never reach the others' state, nor replay the log.
"""

from typing import Any

import numpy as np
import torch

from ._optimizers import inner_optimizers, parameters_of, replace_items

_PYTORCHS_OWN = ("defaults", "_optimizer_", "_opt_called", "_zero_grad_profile_name")


class Attributes:
    """The attributes that are made of numbers, strings and tensors. A dict of them may have parameters for keys."""

    def __init__(self, optimizer: torch.optim.Optimizer) -> None:
        self._optimizer = optimizer
        self._parameters = {f"parameter {index}": each for index, each in enumerate(parameters_of(optimizer))}
        self._names: dict[object, str] = {parameter: name for name, parameter in self._parameters.items()}
        self._inner = inner_optimizers(optimizer)

    def state_dict(self) -> dict[str, Any]:
        groups = self._optimizer.param_groups if self._inner else []
        settings = [{key: value for key, value in group.items() if _is_plain(value)} for group in groups]
        return {"attributes": self._read(), "param_groups": settings}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        for group, settings in zip(self._optimizer.param_groups, state["param_groups"], strict=False):
            group.update(settings)
        attributes = vars(self._optimizer)
        for name in self._read().keys() - state["attributes"].keys():
            del attributes[name]
        for name, value in state["attributes"].items():
            if isinstance(value, dict):
                # It is refilled, since it may be a `defaultdict`.
                if not isinstance(attributes.get(name), dict):
                    attributes[name] = {}
                replace_items(attributes[name], {self._parameters.get(key, key): item for key, item in value.items()})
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
                value = dict(sorted(((self._names.get(key, key), item) for key, item in items), key=_by_key))
            if _is_plain(value):
                found[name] = value
        return found


def _by_key(item: tuple[object, object]) -> str:
    return str(item[0])


def _is_plain(value: object) -> bool:
    if isinstance(value, dict):
        return all(isinstance(key, str | int) and _is_plain(item) for key, item in value.items())
    if isinstance(value, list | tuple):
        return all(map(_is_plain, value))
    is_array = isinstance(value, torch.Tensor | np.ndarray | np.generic) and not isinstance(value, torch.nn.Parameter)
    return is_array or isinstance(value, int | float | str | None)
