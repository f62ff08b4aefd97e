"""Buffers, such as BatchNorm's, which a forward pass changes although state may change only in `apply`.

The state holds a shadow of each. The model's own are scratch: submitted at the step's end, then reset from the shadows.
"""

from typing import Any

import numpy as np
import torch

from .._replica import Update
from .._step import Step
from .._tensors import Layout
from ._wire import BUFFER, CHANGED, tensor_like


class Buffers:
    def __init__(self, model: torch.nn.Module) -> None:
        self._model = model
        saved = {id(value) for value in model.state_dict(keep_vars=True).values()}
        parameters = [Layout.of(parameter) for parameter in model.parameters() if _has_memory(parameter)]
        # A view of a parameter follows the optimizer, and resetting it from a shadow would undo every step.
        self._shadows = {
            name: live.detach().clone()
            for name, live in model.named_buffers()
            if id(live) in saved and not _overlaps(live, parameters)
        }

    def _live(self, name: str) -> torch.Tensor:
        # Looked up each time, since a module may replace a buffer instead of writing to it.
        return self._model.get_buffer(name)

    def model_state(self) -> dict[str, Any]:
        """The model's `state_dict`, with shadows in place of buffers."""
        shadow_of = {id(self._live(name)): shadow for name, shadow in self._shadows.items()}
        state = self._model.state_dict(keep_vars=True)
        for key, value in state.items():
            if isinstance(value, torch.Tensor):
                state[key] = shadow_of.get(id(value), value).detach()
        return state

    def adopt(self) -> None:
        """Makes the model's buffers the state."""
        for name, shadow in self._shadows.items():
            shadow.copy_(self._live(name).detach())

    def reset(self) -> None:
        for name, shadow in self._shadows.items():
            self._live(name).detach().copy_(shadow)

    def submit(self, step: Step) -> None:
        if not self._shadows:
            return
        changed = np.zeros(len(self._shadows), np.int32)
        for index, (name, shadow) in enumerate(self._shadows.items()):
            live = self._live(name) if step.samples else shadow
            changed[index] = not torch.equal(live, shadow)
            if live.is_floating_point():
                step.submit(BUFFER + name, live, "sample_mean")
            else:
                step.submit(BUFFER + name, live.to(torch.int64), "max")
        step.submit(CHANGED, changed, "max")

    def apply(self, update: Update) -> None:
        if not self._shadows:
            return
        # The mean of equal numbers may round to another, so a constant would creep if it were always taken.
        for (name, shadow), changed in zip(self._shadows.items(), update[CHANGED], strict=True):
            if changed:
                shadow.copy_(tensor_like(shadow, update[BUFFER + name]))
        self.reset()


def _has_memory(tensor: torch.Tensor) -> bool:
    return tensor.layout == torch.strided and tensor.numel() > 0


def _overlaps(tensor: torch.Tensor, others: list[Layout]) -> bool:
    if not _has_memory(tensor):
        return False
    layout = Layout.of(tensor)
    start, end = layout.start, layout.end
    # PyTorch has no negative strides, so an address is also a start.
    return any(other.device == layout.device and other.address < end and start < other.end for other in others)
