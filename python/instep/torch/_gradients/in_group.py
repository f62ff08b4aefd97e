"""Submits a group's gradients. Each process writes its own part of their weighted mean, and moves no other.

FSDP has already reduced the gradient of a sharded parameter when its hook fires. `Reducer` reduces the others.
"""

import contextlib
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch

from ..._arrays.view import View, is_distributed, local_part
from ..._errors import Refused, UsageError
from ..._process.group import gather
from ..._step import Step
from .._groups.ddp import wrappers_switched_off
from .._groups.reducing import Reducer
from .._program.optimizers import check_is_real
from .._program.wire import GRADIENT, gradient_type
from .._update.replica import Training
from . import checksums
from .sending import SentGradients

_MIXED_UP = (
    "so FSDP has mixed up their gradients\nhint: under FSDP every process must use the same parameters. Run an unused "
    "one on no rows, or add its sum times zero to the loss"
)

_Edits = dict[tuple[int, int], float | None]
"""By a sharded parameter's index and its passes so far, the factor by which the loop has scaled this process's rows of
its gradient. Clearing them is 0. It is `None` if they don't show it."""


class GroupGradients(SentGradients):
    def __init__(self, training: Training, wire_dtype: torch.dtype | None, **options: Any) -> None:
        self._order: list[int] = []
        """The sharded parameters, in the order in which FSDP has reduced their gradients in this attempt."""
        self._edits: _Edits = {}
        super().__init__(training, wire_dtype, **options)
        self._parts = {it: View.of(self._parameters[it], self._names[it]).elements for it in self._sharded}
        self._hooks.send_parts(
            {it: (self._parameters[it].shape, part.start, part.stop) for it, part in self._parts.items()}
        )
        indices = {id(each): index for index, each in enumerate(self._parameters) if not is_distributed(each)}
        self._replicated = [indices[id(it)] for it in training.model.parameters() if id(it) in indices][::-1]
        self._reducer = Reducer(self._parameters, self._send_part) if self._replicated else None
        self._undo = contextlib.ExitStack()
        self._undo.enter_context(wrappers_switched_off(self._parameters))

    def close(self) -> None:
        super().close()
        self._undo.close()

    def _after_pass(self, index: int) -> Callable[[torch.Tensor], None]:
        hook = super()._after_pass(index)

        def note_order(parameter: torch.Tensor) -> None:
            self._order.append(index)
            hook(parameter)

        return note_order if is_distributed(self._parameters[index]) else hook

    def _look_for_edits(self, indices: list[int]) -> Callable[[], set[int]]:
        find = super()._look_for_edits(indices)
        return lambda: self._note_edits(find())

    def _note_edits(self, edited: set[int]) -> set[int]:
        if shards := edited & self._parts.keys():
            firings = self._hooks.firings()
            for index in shards:
                self._edits[index, firings[index]] = self._factor_of_edit(index)
                # So the next attempt has a checksum in every process, even in one whose rows are zeros.
                self._hooks.note_unpredictable(index)
        return edited

    def _factor_of_edit(self, index: int) -> float | None:
        checksum, gradient = self._hooks.checksum(index), self._parameters[index].grad
        if not self._parts[index]:
            return None
        if gradient is None:
            return 0
        if checksum is None:
            # Any other edit makes the group compute the step again.
            return 0 if self._is_cleared(index) else None
        before, now = (each.norm for each in checksums.then_and_now(checksum, gradient))
        if before == 0 or not math.isfinite(now):
            return None
        return now and now / before

    def begin_attempt(self, step: Step) -> None:
        super().begin_attempt(step)
        if self._reducer is not None:
            # On a GPU, collectives of two process groups may deadlock if the processes start them in different orders.
            may_overlap = self._overlap and not self._sharded
            was_used = self._usage.had_gradients_in(step.number - 1).tolist()
            self._reducer.begin_attempt(step, [index for index in self._replicated if may_overlap and was_used[index]])

    def discard(self) -> None:
        super().discard()
        self._order.clear()
        self._edits.clear()
        if self._reducer is not None:
            self._reducer.discard()

    def convert_and_send(self, index: int) -> None:
        parameter = self._parameters[index]
        check_is_real(self._names[index], parameter)
        if index in self._parts:
            gradient = torch.zeros_like(local_part(parameter)) if parameter.grad is None else local_part(parameter.grad)
            self._send_part(index, gradient, self._parts[index])
        elif self._reducer is not None:
            self._reducer.add(index)

    def _send_part(self, index: int, values: torch.Tensor, elements: range) -> None:
        assert self._step is not None
        parameter, name = self._parameters[index], GRADIENT + self._names[index]
        dtype = self._wire_dtype or gradient_type(parameter)
        self._sender.send(self._step, name, values, "sample_mean", dtype, part=(parameter.shape, elements))

    def _send_the_rest(self, step: Step, is_due: list[bool]) -> None:
        if self._reducer is not None:
            self._reducer.start_planned()
        own = is_due, self._hooks.firings(), hash(tuple(self._order)), self._edits, self._redoing, self._cleared_norm
        try:
            dues, firings, orders, edits, redoes, norms = zip(*gather("the end of the step's passes", own), strict=True)
        except Refused:
            # Another process has given the step up, as `advance` will say.
            return
        self._check_same_passes(np.transpose(firings).tolist(), set(orders))
        if not any(redoes):
            if self._sharding.spans_processes:
                self._judge_cleared(sum(norms))
            self._check_same_edits(edits)
        is_due = np.max(dues, axis=0).tolist()
        super()._send_the_rest(step, [is_its_due and index in self._parts for index, is_its_due in enumerate(is_due)])
        if self._reducer is not None:
            self._reducer.finish([index for index in self._replicated if is_due[index]])

    def _check_same_passes(self, firings: list[list[int]], orders: set[int]) -> None:
        """FSDP leaves out the parameters that have no gradient, so it may have added one's gradient to another's."""
        for index in self._sharded:
            if len(set(firings[index])) > 1:
                raise UsageError(
                    f"the processes have computed the gradient of {self._names[index]} {firings[index]} times in this "
                    f"step, {_MIXED_UP}"
                )
        if len(orders) > 1:
            raise UsageError(f"the processes have used different parameters in some pass of this step, {_MIXED_UP}")

    def _check_same_edits(self, edits: Sequence[_Edits]) -> None:
        for index, passes in sorted({key for own in edits for key in own}):
            factors = [it for own in edits if (it := own.get((index, passes), 1)) is not None]
            tolerance = max(1e-3, 2 * torch.finfo(gradient_type(self._parameters[index])).eps)
            if not all(math.isclose(it, factors[0], rel_tol=tolerance) for it in factors):
                raise UsageError(
                    f"only some processes have cleared or divided the gradient of {self._names[index]}. A shard's "
                    "gradient is already the group's, so the batch would count differently in different rows\nhint: "
                    "call zero_grad() in all processes or in none, on the same parameters. To leave one process's "
                    "batch out, set step.weight = 0 before backward()"
                )
