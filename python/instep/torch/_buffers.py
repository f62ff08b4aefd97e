"""Buffers, such as BatchNorm's, which a forward pass changes although state may change only in `apply`.

The state holds a shadow of each. The model's own are scratch: submitted at the step's end, then reset from the shadows.

A change between two steps is therefore dropped. That is harmless for statistics, which an evaluation in training mode
moves. For a buffer that no step changes, such as a temperature or a mask, it is an error.
"""

from typing import Any

import numpy as np
import torch

from .._errors import UsageError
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
        self._saved_count = _count_saved(model)
        self._statistics = {name for name in self._shadows if _is_of_a_norm_layer(model, name)}
        """Those that are known to change inside steps."""
        self._has_computed = False
        self._changed_between_steps: set[str] = set()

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

    def check_between_steps(self) -> None:
        """Raises `UsageError` for a change that `reset` must not drop. Before a first step, it can only be noted."""
        self._changed_between_steps |= self._differing(self._shadows.keys() - self._statistics)
        if self._has_computed and (dropped := self._changed_between_steps - self._statistics):
            raise _changed_outside(min(dropped))

    def changed_statistic(self) -> str | None:
        """The name of a buffer that steps change, if it differs from the state's now."""
        return min(self._differing(self._statistics), default=None)

    def check_step(self, step: Step) -> None:
        """Raises `UsageError` if the buffers can't be submitted as the step has left them."""
        if _count_saved(self._model) != self._saved_count:
            raise UsageError(
                "a buffer was added to the model or removed since join(), and a worker that catches up would miss it\n"
                "hint: give it a tensor of its final shape before join(), or register it with persistent=False"
            )
        if step.samples and (suspects := self._changed_between_steps - self._statistics):
            if dropped := suspects - self._differing(suspects):
                raise _changed_outside(min(dropped))

    def _differing(self, names: set[str]) -> set[str]:
        return {name for name in names if not torch.equal(self._live(name), self._shadows[name])}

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
        self._statistics.update(name for name, flag in zip(self._shadows, changed, strict=True) if flag)
        self._has_computed |= bool(step.samples)

    def apply(self, update: Update) -> None:
        if not self._shadows:
            return
        # The mean of equal numbers may round to another, so a constant would creep if it were always taken.
        for (name, shadow), changed in zip(self._shadows.items(), update[CHANGED], strict=True):
            if changed:
                shadow.copy_(tensor_like(shadow, update[BUFFER + name]))
        self.reset()


def _changed_outside(name: str) -> UsageError:
    return UsageError(
        f"the buffer {name} was changed outside a step, where the next step would undo it\n"
        "hint: change it before join(), or in on_apply="
    )


def _count_saved(model: torch.nn.Module) -> int:
    return sum(
        buffer is not None and name not in module._non_persistent_buffers_set
        for module in model.modules()
        for name, buffer in module._buffers.items()
    )


def _is_of_a_norm_layer(model: torch.nn.Module, name: str) -> bool:
    return hasattr(model.get_submodule(name.rpartition(".")[0]), "track_running_stats")


def _has_memory(tensor: torch.Tensor) -> bool:
    return tensor.layout == torch.strided and tensor.numel() > 0


def _overlaps(tensor: torch.Tensor, others: list[Layout]) -> bool:
    if not _has_memory(tensor):
        return False
    layout = Layout.of(tensor)
    start, end = layout.start, layout.end
    # PyTorch has no negative strides, so an address is also a start.
    return any(other.device == layout.device and other.address < end and start < other.end for other in others)
