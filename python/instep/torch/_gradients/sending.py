"""Submits each gradient exactly once a step, during backward when it can.

A hook can't know that it is the last: micro-batches and checkpointing fire it again. So a gradient goes early when
its hook has fired as often as in every earlier step of this many samples. One whose count has varied, or that the
user edits, is sent last. If a gradient does change after it has gone, the attempt is aborted and done again.
"""

from typing import Any

import numpy as np
import torch

from ..._arrays.view import local_part
from ..._step import Step
from .._groups.fsdp import weight_in_group
from .._program.optimizers import check_is_real
from .._program.wire import FROZEN_AT_JOIN, GRADIENT, USED, gradient_type, statement
from .._update.replica import Training
from .checks import Gradients


class SentGradients(Gradients):
    def __init__(self, training: Training, wire_dtype: torch.dtype | None, *, overlap: bool, **checks: Any) -> None:
        super().__init__(training, wire_dtype, **checks)
        self._usage = training.usage
        self._freezing = training.freezing
        self._results = training.results
        self._sender = training.sender
        self._wire_dtype = wire_dtype
        self._overlap = overlap
        self._step: Step | None = None
        self._redoing = False

    def begin_attempt(self, step: Step) -> None:
        # A redo takes no risk, since every member pays for an abort.
        self.begin(step, len(step.samples), may_send_early=self._overlap and not self._redoing)
        self._results.drop_spares()
        self._step = step

    def discard(self) -> None:
        self._step = None
        super().discard()
        self._sender.discard()

    def close(self) -> None:
        super().close()
        self._sender.close()

    def begin_check(self) -> None:
        self._sender.flush()
        super().begin_check()

    def finish(self, step: Step) -> None:
        """Submits what the hooks have not, or aborts the attempt if they were too hasty."""
        self._sender.flush()
        self._redoing = self.check(len(step.samples), step.weight)
        if self._redoing:
            step.abort()
        used = self.used()
        recent = self._usage.recent(step.number)
        is_due = (used | recent).tolist()
        self._step = step
        if frozen := self._freezing.frozen_since_join(recent):
            step.submit(FROZEN_AT_JOIN, statement(frozen), "max")
        self._send_the_rest(
            step, [bool(due) or it.requires_grad for due, it in zip(is_due, self._parameters, strict=True)]
        )
        rows = [used * _counts(step), self._freezing.to_submit(step.number), *self.pass_rows()]
        step.submit(USED, np.vstack(rows), "max")
        self._sender.finish()
        self._results.keep_spares()
        self.discard()

    def _send_the_rest(self, step: Step, is_due: list[bool]) -> None:
        self._hooks.send(step, [index for index in self._hooks.unsent() if is_due[index]])

    def convert_and_send(self, index: int) -> None:
        step, name, parameter = self._step, self._names[index], self._parameters[index]
        assert step is not None
        check_is_real(name, parameter)
        dtype, tensor = self._wire_dtype or gradient_type(parameter), parameter.grad
        if tensor is None or not _counts(step):
            tensor = torch.zeros(parameter.shape, dtype=dtype, device="cpu")
        self._sender.send(step, GRADIENT + name, local_part(tensor).detach().to_dense(), "sample_mean", dtype)


def _counts(step: Step) -> bool:
    return weight_in_group(step) > 0
