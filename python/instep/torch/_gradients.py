"""Submits each gradient exactly once a step, during backward when it can.

A hook can't know that it is the last: micro-batches and checkpointing fire it again. So a gradient goes early when
its hook has fired as often as in every earlier step of this many samples. One whose count has varied, or that the
user edits, is sent last. If a gradient does change after it has gone, the attempt is aborted and done again.
"""

from dataclasses import dataclass, field
from functools import partial

import numpy as np
import torch
from torch.utils.hooks import RemovableHandle

from .._step import Step
from ._wire import GRADIENT, USED


@dataclass(slots=True)
class _Gradient:
    name: str
    parameter: torch.nn.Parameter
    hook: RemovableHandle | None = None
    usual: dict[int, int] = field(default_factory=dict)
    """Firings, by the number of samples in the step, which a resize changes along with the number of micro-batches."""
    unpredictable: bool = False
    firings: int = 0
    sent: bool = False
    last_seen: tuple[torch.Tensor, int] | None = None

    def edited(self) -> bool:
        """Whether anything but backward has written to the gradient since the last hook."""
        if self.last_seen is None:
            return False
        tensor, version = self.last_seen
        return self.parameter.grad is not tensor or tensor._version != version


class Gradients:
    def __init__(
        self, parameters: dict[str, torch.nn.Parameter], wire_dtype: torch.dtype | None, overlap: bool
    ) -> None:
        self._all = [_Gradient(GRADIENT + name, parameter) for name, parameter in parameters.items()]
        self._wire_dtype = wire_dtype
        self._overlap = overlap
        self._step: Step | None = None
        self._redoing = False

    def begin(self, step: Step) -> None:
        self.discard()
        self._step = step
        for gradient in self._all:
            if self._overlap and gradient.hook is None and gradient.parameter.requires_grad:
                hook = partial(self._on_gradient, gradient)
                gradient.hook = gradient.parameter.register_post_accumulate_grad_hook(hook)  # type: ignore[no-untyped-call]

    def discard(self) -> None:
        """Forgets the step, so that nothing of it is counted in another."""
        self._step = None
        for gradient in self._all:
            gradient.parameter.grad = None
            gradient.firings, gradient.sent, gradient.last_seen = 0, False, None

    def close(self) -> None:
        self.discard()
        for gradient in self._all:
            if gradient.hook is not None:
                gradient.hook.remove()

    def finish(self, step: Step) -> None:
        """Submits what the hooks have not, or aborts the attempt if they were too hasty."""
        self._redoing = self._learn(len(step.samples))
        if self._redoing:
            step.abort()
        used = np.zeros(len(self._all), np.int32)
        for index, gradient in enumerate(self._all):
            if gradient.parameter.requires_grad and not gradient.sent:
                self._send(step, gradient)
            used[index] = gradient.parameter.requires_grad and _counts(step, gradient.parameter.grad)
        step.submit(USED, used, "max")
        self.discard()

    def _on_gradient(self, gradient: _Gradient, parameter: torch.Tensor) -> None:
        step = self._step
        if step is None or parameter.grad is None:
            return
        gradient.firings += 1
        gradient.last_seen = parameter.grad, parameter.grad._version
        # A redo takes no risk, since every member pays for an abort.
        risky = gradient.unpredictable or self._redoing
        if not risky and gradient.firings == gradient.usual.get(len(step.samples)):
            gradient.sent = True
            self._send(step, gradient)

    def _learn(self, samples: int) -> bool:
        """Notes how each hook fired, and says whether any gradient changed after it was sent."""
        any_stale = False
        for gradient in self._all:
            unusual = gradient.edited() or gradient.firings != gradient.usual.setdefault(samples, gradient.firings)
            gradient.unpredictable |= unusual
            any_stale |= unusual and gradient.sent
        return any_stale

    def _send(self, step: Step, gradient: _Gradient) -> None:
        parameter, tensor = gradient.parameter, gradient.parameter.grad
        dtype = self._wire_dtype or parameter.dtype
        if tensor is None or not _counts(step, tensor):
            tensor = torch.zeros(parameter.shape, dtype=dtype)
        step.submit(gradient.name, tensor.detach().to_dense().to(dtype), "sample_mean")


def _counts(step: Step, gradient: torch.Tensor | None) -> bool:
    # A mean over no samples is NaN, which a weight of zero would not cancel.
    return gradient is not None and bool(step.samples)
