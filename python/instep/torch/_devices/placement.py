"""Where the state's tensors lie, so that a load puts each back on its own device.

Workers have different accelerators, and a job may move to other machines. So a place is saved as the number of the
first parameter on that device, or as the host. A job that has only run on CPUs, or under 0.2.0, has saved none.
Nor is one saved for the state of `instep.torch.AdamW`, so that a step gives the same state on a CPU and on a GPU.
"""

import json
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch

from ..._arrays.tensors import Array
from ..._step import Step
from .._program.optimizers import are_portable
from .._program.trees import leaves
from .._program.wire import DEVICES

_KEY = "devices"
_HOST = -1
_CPU = torch.device("cpu")


class Devices:
    def __init__(self, parameters: Sequence[torch.Tensor], optimizers: Sequence[torch.optim.Optimizer] = ()) -> None:
        self.of_parameters = [parameter.device for parameter in parameters]
        numbered = [(device, number) for number, device in enumerate(self.of_parameters) if device != _CPU]
        self._accelerators = dict(reversed(numbered))
        groups = [group for optimizer in optimizers for group in optimizer.param_groups]
        fused = {id(it) for group in groups if group.get("fused") or group.get("capturable") for it in group["params"]}
        self._has_counts_beside = [id(parameter) in fused for parameter in parameters]
        self._is_portable = are_portable(optimizers)
        self._places: dict[str, int] = {}
        self._saved = b""

    def is_beside_its_parameter(self, path: str) -> bool | None:
        """For an entry of `instep.torch.AdamW`'s state, which has its place by rule. `None` for any other tensor."""
        owner, _, rest = path.partition("/state/")
        if not (self._is_portable and owner.startswith("optimizer") and rest):
            return None
        return not rest.endswith("/step")

    def submit(self, step: Step) -> None:
        """The step has `_HOST` if no member has an accelerator. Only a portable job may have both kinds of member."""
        if self._accelerators or self._is_portable:
            step.submit(DEVICES, np.full(1, 0 if self._accelerators else _HOST, np.int32), "max")

    def are_recorded_in(self, update: Mapping[str, Array]) -> bool:
        return DEVICES in update and update[DEVICES].item() != _HOST

    def record(self, parts: Mapping[str, object], attributes: Mapping[str, object]) -> None:
        """Called after a step, with the results of `state_dict` and the arrays that are saved as attributes.

        A part's tensor keeps its first place, since `load_state_dict` may move it on the workers that have loaded.
        """
        places = {name: self._places.get(name, place) for name, place in self._places_in(parts).items()}
        places |= self._places_in({at: it for at, it in attributes.items() if self.is_beside_its_parameter(at) is None})
        if places != self._places:
            self._places, self._saved = places, json.dumps(places, sort_keys=True).encode()

    def _places_in(self, tree: Mapping[str, object]) -> dict[str, int]:
        """An accelerator that has no parameter counts as the first that has."""
        first = min(self._accelerators.values(), default=_HOST)
        tensors = ((name[1:], it) for name, it in leaves("", tree) if isinstance(it, torch.Tensor))
        return {name: _HOST if it.is_cpu else self._accelerators.get(it.device, first) for name, it in tensors}

    def state_entries(self) -> dict[str, bytes]:
        return {_KEY: self._saved} if self._places else {}

    def load_entries(self, state: Mapping[str, Any]) -> None:
        self._saved = state.get(_KEY, b"{}")
        self._places = json.loads(self._saved)

    def in_snapshot(self, arrays: Mapping[str, Array]) -> dict[str, torch.device]:
        """By name, where the tensors of a snapshot belong."""
        places = json.loads(arrays[_KEY].tobytes()) if _KEY in arrays else {}
        return {name: self._device_at(place) for name, place in places.items() if place < len(self.of_parameters)}

    def of_attribute(self, path: str, tensor: torch.Tensor, *, is_with_model: bool) -> torch.device:
        """Where a tensor belongs that is saved as an attribute. Without a saved place, this follows PyTorch's rules."""
        if not tensor.is_cpu and tensor.device not in self._accelerators:
            return tensor.device
        if path in self._places:
            return self._device_at(self._places[path])
        if (number := self.parameter_of(path)) is not None:
            return self.of_parameters[number] if is_with_model or self._has_counts_beside[number] else _CPU
        if not is_with_model:
            return _CPU
        return self.of_parameters[0] if tensor.is_cpu else tensor.device

    def parameter_of(self, path: str) -> int | None:
        """For a tensor in an optimizer's `state`, the number of its parameter."""
        number = path.partition("/state/")[2].partition("/")[0]
        is_in_state = path.startswith("optimizer") and number.isdecimal() and int(number) < len(self.of_parameters)
        return int(number) if is_in_state else None

    def _device_at(self, place: int) -> torch.device:
        return _CPU if place == _HOST else self.of_parameters[place]
