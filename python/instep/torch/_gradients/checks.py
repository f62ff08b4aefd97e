"""Checks the gradients that a loop leaves for a step, be that the job's or a local one.

A gradient that exists is applied, as in plain PyTorch, even if the loop has frozen its parameter since.

The hooks themselves are in crates/python/src/hooks.rs. They call the last three methods of `Gradients`, `note_pass`,
and `SentGradients.convert_and_send`.
"""

import math
import operator
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.utils.hooks import RemovableHandle

from ..._arrays.tensors import Array, numpy_dtype
from ..._arrays.view import is_distributed, local_part
from ..._errors import UsageError
from ..._native import Hooks
from ..._step import Step
from .._checks.accumulation import Accumulation
from .._checks.graphs import DroppedGradients
from .._checks.passes import Passes
from .._checks.scaling import Scaling
from .._groups.processes import check_process_group
from .._program.optimizers import check_is_real
from .._program.wire import GRADIENT
from .._update.optimized_model import Trained
from . import checksums

_GRADIENT = operator.attrgetter("grad")


class Gradients:
    def __init__(
        self,
        training: Trained,
        wire_dtype: torch.dtype | None,
        *,
        local_edits: bool,
        shared_losses: bool | None,
        global_batch: int | None,
    ) -> None:
        self._names, self._parameters = list(training.parameters), list(training.parameters.values())
        self._indices = list(range(len(self._parameters)))
        owners = {identity: index for index, stepped in enumerate(training.stepped) for identity in stepped}
        self._passes = Passes([owners[id(each)] for each in self._parameters], training.usage.passes)
        self.note_pass = self._passes.note_gradient
        self._has_several_optimizers = len(training.stepped) > 1
        self._checks_passes = self._has_several_optimizers and not shared_losses
        self._may_share_passes = shared_losses is not None
        self._model = training.model
        self._sharding = training.sharding
        self._was_training = False
        self._late_modes: set[bool] = set()
        """The model's `training` in each backward pass since `check`."""
        self._has_trained = training.has_trained
        self.scaling = Scaling(training.scaler)
        self._checks = training.checks
        self._checks.add(self.scaling, Accumulation(global_batch), DroppedGradients(self._parameters))
        self._local_edits = self.may_drop_batches = local_edits
        self._cleared_norm = 0.0
        """The sum of the norms that the gradients had, if the loop has cleared them all."""
        self._samples: int | None = None
        """How many the open step has, if there is one."""
        self._find_edited: Callable[[], set[int]] | None = None
        self._began_frozen: set[int] = set()
        self._changed_between_passes: set[int] = set()
        self._is_any_unjudged = False
        """A gradient was cleared, or edited between two passes, and there was no checksum to judge the edit by."""
        named = [(GRADIENT + name, each) for name, each in training.parameters.items()]
        wire = numpy_dtype(wire_dtype) if wire_dtype else None
        self._hooks = Hooks(self, named, wire, self._has_several_optimizers)
        self._handles: list[RemovableHandle] = []
        for index, parameter in enumerate(self._parameters):
            if parameter.is_floating_point():
                self._add_hooks(index, parameter)
        self._sharded = [index for index, each in enumerate(self._parameters) if is_distributed(each)]
        # FSDP adds to a gradient without calling the parameter's hook first.
        shards = {id(self._parameters[index]): index for index in self._sharded}
        self._sharding.watch(
            {key: partial(self._hooks.before_pass, index) for key, index in shards.items()},
            {key: partial(self.note_pass, index) for key, index in shards.items() if self._has_several_optimizers},
        )

    def _add_hooks(self, index: int, parameter: Any) -> None:
        """A frozen parameter is thawed for this, since the loop may thaw it in the middle of any step."""
        was_thawed, parameter.requires_grad = parameter.requires_grad, True
        self._handles.append(parameter.register_post_accumulate_grad_hook(self._after_pass(index)))
        self._handles.append(parameter.register_hook(partial(self._hooks.before_pass, index)))
        parameter.requires_grad = was_thawed

    def _after_pass(self, index: int) -> Callable[[torch.Tensor], None]:
        return partial(self._hooks.after_pass, index)

    def begin(self, step: Step, samples: int, *, may_send_early: bool) -> None:
        self.discard()
        self._sharding.begin_attempt(step)
        if self._has_several_optimizers:
            self._began_frozen = {index for index, each in enumerate(self._parameters) if not each.requires_grad}
        self._samples = samples
        self._hooks.begin(step, samples, may_send_early)

    def discard(self) -> None:
        """Forgets the step, so that nothing of it is counted in another."""
        self._samples = self._find_edited = None
        self._hooks.discard()
        self._sharding.discard()
        self._late_modes.clear()
        self._passes.end_step()
        self._changed_between_passes.clear()
        self._is_any_unjudged, self._cleared_norm = False, 0.0

    def has_any(self) -> bool:
        """Whether the loop has left a gradient other than zeros in any parameter."""
        return any(local_part(each).to_dense().any() for each in map(_GRADIENT, self._parameters) if each is not None)

    def has_late_ones(self) -> bool:
        """Whether it has left any since `check`, other than those of an evaluation after `model.eval()`."""
        is_evaluation = self._was_training and self._late_modes == {False}
        return not is_evaluation and self.has_any()

    def close(self) -> None:
        self.discard()
        self._hooks.close()
        for handle in self._handles:
            handle.remove()

    def begin_check(self) -> None:
        """Queues the kernels that `check` needs, while an accelerator is still busy with the backward pass."""
        self._find_edited = self._look_for_edits(self._indices)

    def check(self, samples: int, weight: float) -> bool:
        """Raises `UsageError` for the gradients of a mistaken loop. Returns whether the step must be computed again."""
        check_process_group()
        self._sharding.check_step()
        find_edited, self._find_edited = self._find_edited, None
        edited = find_edited() if find_edited else self._edited(self._indices)
        self._checks.after_backward(has_gradients=bool(self.used().any()))
        self._check(edited, self._own_divisors(samples, weight))
        self._was_training = self._model.training
        is_any_stale = self._hooks.learn(samples, edited)
        return is_any_stale or self._is_any_unjudged or any(map(self._is_unjudged, edited))

    def used(self) -> Array:
        """For each parameter, whether it has a gradient."""
        return np.array([each is not None for each in map(_GRADIENT, self._parameters)], np.int32)

    def pass_rows(self) -> list[Array]:
        """With several optimizers, the rows for `History.record`."""
        return [self._passes.to_submit(self._thawed())] if self._has_several_optimizers else []

    def _edited(self, indices: list[int]) -> set[int]:
        """Those of these gradients to which anything but backward has written since the last hook."""
        return self._look_for_edits(indices)()

    def _look_for_edits(self, indices: list[int]) -> Callable[[], set[int]]:
        """The part of `_edited` that doesn't wait for the device. Returns the rest."""
        edited, undecided = self._hooks.edits(indices)
        comparison = checksums.Comparison({it: (self._gradient(it), checksum) for it, checksum in undecided})
        return lambda: {*edited, *comparison.differing()}

    def _gradient(self, index: int) -> torch.Tensor:
        gradient = self._parameters[index].grad
        assert gradient is not None
        return gradient

    def _own_divisors(self, *counts: float) -> set[float]:
        """A shard's gradient is already the group's, so no process may divide it by a count of its own."""
        return set() if self._sharding.spans_processes else set(counts)

    def _is_cleared(self, edited: int) -> bool:
        gradient = self._parameters[edited].grad
        return gradient is None or not local_part(gradient).to_dense().any()

    def _is_unjudged(self, edited: int) -> bool:
        """The next attempt will have a checksum to judge the edit by."""
        return not self._local_edits and self._hooks.checksum(edited) is None and not self._is_cleared(edited)

    def _is_only_divided(self, edited: int, checksum: checksums.Checksum, divisors: Iterable[float]) -> bool:
        """Whether an edit has left the values as they were, or has divided them by one of these numbers."""
        gradient = self._gradient(edited)
        before, now = checksums.then_and_now(checksum, gradient)
        # If it is not finite, every worker skips the step.
        if before == now or not math.isfinite(now.norm):
            return True
        tolerance = max(1e-4, torch.finfo(gradient.dtype).eps)
        return any(math.isclose(now.norm * it, before.norm, rel_tol=tolerance) for it in divisors if it not in (0, 1))

    def _check(self, edited: set[int], counts: set[float]) -> None:
        """Raises `UsageError` if the average of such gradients is not what the same loop would apply under DDP."""
        firings = self._hooks.firings()
        self._check_not_cleared(edited, len(firings) - firings.count(0))
        # Dividing by any of these makes a mean of a sum, which is this worker's to do.
        # Under reentrant checkpointing a hook fires several times in one pass, so any factor may count the passes.
        divisors = counts | {each for count in set(firings) for each in range(2, count + 1) if count % each == 0}
        for index in sorted(edited):
            checksum = self._hooks.checksum(index)
            if self._is_cleared(index):
                self._passes.note_cleared(index)
            elif not (self._local_edits or checksum is None or self._is_only_divided(index, checksum, divisors)):
                raise _edit_error(self._names[index])
        # Nothing shows what the loop has done to a gradient that it assigns.
        idle = [] if self._local_edits else [index for index, count in enumerate(firings) if not count]
        if wrong := self._changed_between_passes.union(index for index in idle if not self._is_cleared(index)):
            # A complex parameter has no hooks.
            check_is_real(self._names[min(wrong)], self._parameters[min(wrong)])
            raise _edit_error(self._names[min(wrong)])
        if self._checks_passes:
            self._passes.check(self._thawed())
            if not self._may_share_passes:
                self._passes.check_none_is_shared()

    def _thawed(self) -> list[bool]:
        """The flags as the passes have found them. The loop may have frozen or thawed a parameter since."""
        return [
            firings > 0 or (self._parameters[index].requires_grad and index not in self._began_frozen)
            for index, firings in enumerate(self._hooks.firings())
        ]

    def _check_not_cleared(self, edited: set[int], computed: int) -> None:
        """The batch would not be trained, although its samples are committed."""
        if not (0 < computed == len(edited) and all(map(self._is_cleared, edited))):
            return
        if not self._has_trained():
            raise self._cleared_error()
        if self.may_drop_batches:
            return
        known = [it for it in map(self._hooks.checksum, edited) if it is not None]
        if len(known) < len(edited):
            self._is_any_unjudged = True
            return
        self._cleared_norm = sum(float(it[0]) for it in known)
        if not self._sharding.spans_processes:
            self._judge_cleared(self._cleared_norm)

    def _judge_cleared(self, norm: float) -> None:
        """Gradients that were zeros, or not finite, would have trained nothing anyway."""
        if 0 < norm < math.inf:
            raise self._cleared_error()

    def _cleared_error(self) -> UsageError:
        other_way = " in all processes" if self._sharding.spans_processes else ", or pass local_edits=True"
        return UsageError(
            "the gradients were cleared between backward() and advance(), so this batch would not be trained\n"
            "hint: take zero_grad() out of the loop; every step begins and ends without gradients. To drop a bad batch "
            f"on purpose, leave its backward() out{other_way}"
        )

    def handle_edit_between_passes(self, index: int) -> None:
        """Called before a pass adds to a gradient that may have been edited, which would hide the edit."""
        if self._samples is None or not self._edited([index]):
            return
        if self._is_cleared(index):
            if self._checks_passes:
                self._passes.note_cleared(index)
        elif not self._local_edits:
            # From now on it gets a checksum in every pass.
            self._hooks.note_unpredictable(index)
            checksum, firings = self._hooks.checksum(index), self._hooks.firings()[index]
            divisors = {*self._own_divisors(self._samples), (firings + 1) / firings, *range(2, firings + 1)}
            if checksum is None:
                self._is_any_unjudged = True
            elif not self._is_only_divided(index, checksum, divisors):
                self._changed_between_passes.add(index)

    def note_late_gradient(self, _: int) -> None:
        self._late_modes.add(self._model.training)

    def take_checksum(self, index: int) -> torch.Tensor:
        return checksums.of_any(self._gradient(index))


def _edit_error(name: str) -> UsageError:
    return UsageError(
        f"the gradient of {name} was changed after backward(), or assigned, "
        "when it is still this worker's own and not the average\n"
        "hint: to clip the average, pass clip_grad_norm= to join(). Change it in other ways in a hook of "
        "optimizer.register_step_pre_hook(). To change each worker's own, pass local_edits=True"
    )
