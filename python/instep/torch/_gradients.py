"""Submits each gradient exactly once a step, during backward when it can.

A hook can't know that it is the last: micro-batches and checkpointing fire it again. So a gradient goes early when
its hook has fired as often as in every earlier step of this many samples. One whose count has varied, or that the
user edits, is sent last. If a gradient does change after it has gone, the attempt is aborted and done again.

A gradient that exists is applied, as in plain PyTorch, even if the loop has frozen its parameter since.

A loop that freezes or thaws in one step only, as by `if step.number == 100`, leaves a worker that missed that step with
other flags. Both still submit the same tensors, so such a worker compares its flags with the members' once.
"""

from dataclasses import dataclass, field
from functools import partial

import numpy as np
import torch
from torch.utils.hooks import RemovableHandle

from .._errors import Refused, UsageError
from .._native import Handle
from .._step import Step
from .._tensors import Array
from ._passes import Passes
from ._training import Training
from ._wire import GRADIENT, USED


@dataclass(slots=True)
class _Gradient:
    name: str
    parameter: torch.nn.Parameter
    optimizer: int
    hook: RemovableHandle | None = None
    usual: dict[int, int] = field(default_factory=dict)
    """Firings, by the number of samples in the step, which a resize changes along with the number of micro-batches."""
    unpredictable: bool = False
    firings: int = 0
    sent: bool = False
    last_seen: tuple[torch.Tensor, int] | None = None
    checksum: torch.Tensor | None = None
    """Taken at the last hook that sent the gradient or might have. A write through `.data` changes no version."""

    def edited(self) -> bool:
        """Whether anything but backward has written to the gradient since the last hook."""
        if self.last_seen is None:
            return False
        tensor, version = self.last_seen
        if self.parameter.grad is not tensor or tensor._version != version:
            return True
        return self.checksum is not None and not torch.equal(_checksum(tensor), self.checksum)

    def is_cleared(self) -> bool:
        tensor = self.parameter.grad
        return tensor is None or (self.edited() and not tensor.to_dense().any())


class Gradients:
    def __init__(self, training: Training, wire_dtype: torch.dtype | None, overlap: bool) -> None:
        owners = {identity: index for index, stepped in enumerate(training.stepped) for identity in stepped}
        self._all = [_Gradient(GRADIENT + name, each, owners[id(each)]) for name, each in training.parameters.items()]
        self._usage = training.usage
        self._passes = Passes()
        self._wire_dtype = wire_dtype
        self._overlap = overlap
        self._step: Step | None = None
        self._redoing = False
        self._last_offered = 0
        self._has_missed_steps = False
        """Since it last compared its flags."""
        self._flags_to_compare: Handle[Array] | None = None

    def begin(self, step: Step) -> None:
        self.discard()
        self._step = step
        self._has_missed_steps |= step.number not in (self._last_offered, self._last_offered + 1)
        self._last_offered, self._flags_to_compare = step.number, None
        for gradient in self._all:
            if gradient.hook is None and gradient.parameter.requires_grad:
                hook = partial(self._on_gradient, gradient)
                gradient.hook = gradient.parameter.register_post_accumulate_grad_hook(hook)  # type: ignore[no-untyped-call]

    def discard(self) -> None:
        """Forgets the step, so that nothing of it is counted in another."""
        self._step = None
        self._passes.clear()
        for gradient in self._all:
            gradient.parameter.grad = None
            gradient.firings, gradient.sent = 0, False
            gradient.last_seen = gradient.checksum = None

    def has_any(self) -> bool:
        """Whether the loop has left a gradient in any parameter."""
        return any(gradient.parameter.grad is not None for gradient in self._all)

    def close(self) -> None:
        self.discard()
        for gradient in self._all:
            if gradient.hook is not None:
                gradient.hook.remove()

    def finish(self, step: Step) -> None:
        """Submits what the hooks have not, or aborts the attempt if they were too hasty."""
        self._check_not_cleared()
        self._passes.warn_of_leak()
        self._redoing = self._learn(len(step.samples))
        if self._redoing:
            step.abort()
        flags = np.zeros((3, len(self._all)), np.int32)
        used, thawed, frozen = flags
        recent = self._usage.recent(step.number)
        for index, gradient in enumerate(self._all):
            parameter = gradient.parameter
            if not gradient.sent and (parameter.requires_grad or parameter.grad is not None or recent[index]):
                self._send(step, gradient)
            used[index] = _counts(step, parameter.grad)
        # A worker that has computed nothing may not have set its flags either.
        if used.any():
            thawed[:] = [gradient.parameter.requires_grad for gradient in self._all]
            frozen[:] = 1 - thawed
        handle = step.submit(USED, flags, "max")
        # Waiting ties the step, so it is done only in a job that freezes.
        is_freezing = frozen[recent].any() or self._usage.has_recent_freezing(step.number)
        if self._has_missed_steps and used.any() and is_freezing:
            self._flags_to_compare = handle
        self.discard()

    def check_freezing(self, step: Step) -> None:
        """Gives the step up if this worker has missed a change of `requires_grad`. All must have been submitted."""
        if self._flags_to_compare is None:
            return
        try:
            _, thawed, frozen = self._flags_to_compare.wait()
        except Refused:
            return
        for index in np.flatnonzero(thawed & frozen):
            step.abort()
            raise UsageError(
                f"{self._all[index].name.removeprefix(GRADIENT)} is frozen on some workers and not on others, and this "
                "one has missed steps\nhint: call requires_grad_() in on_apply=, or else in every step of the loop"
            )
        self._has_missed_steps = False

    def _check_not_cleared(self) -> None:
        """A loop that clears its gradients too early would never train. Later on, it may be dropping a bad batch."""
        if self._usage.has_trained():
            return
        computed = [gradient for gradient in self._all if gradient.firings]
        if computed and all(gradient.is_cleared() for gradient in computed):
            raise UsageError(
                "the gradients were cleared between backward() and advance(), so the model would not be trained\n"
                "hint: take zero_grad() out of the loop; every step begins and ends without gradients"
            )

    def _on_gradient(self, gradient: _Gradient, parameter: torch.Tensor) -> None:
        step = self._step
        if step is None or parameter.grad is None:
            return
        gradient.firings += 1
        self._passes.note(gradient.optimizer, is_repeated=gradient.firings > 1)
        gradient.last_seen = parameter.grad, parameter.grad._version
        # A redo takes no risk, since every member pays for an abort.
        may_go_early = self._overlap and not gradient.unpredictable and not self._redoing
        usual = gradient.usual.get(len(step.samples))
        gradient.checksum = _checksum(parameter.grad) if may_go_early and usual in (None, gradient.firings) else None
        if may_go_early and gradient.firings == usual:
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


def _checksum(gradient: torch.Tensor) -> torch.Tensor:
    """The bits of its norm, which scaling, clamping and masking change, and of its sum, which shows a new sign."""
    values = gradient.detach().to_dense()
    dtype = torch.promote_types(values.dtype, torch.float32)
    return torch.stack([torch.linalg.vector_norm(values, dtype=dtype), values.sum(dtype=dtype)]).view(torch.uint8)


def _counts(step: Step, gradient: torch.Tensor | None) -> bool:
    # A mean over no samples is NaN, which a weight of zero would not cancel.
    return gradient is not None and bool(step.samples)
