"""What a worker does by itself under `local_steps=`. The checks are those of the plain loop."""

import contextlib
import copy
import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch

from ..._checks.local import Local
from ..._errors import UsageError
from ..._replica import Update
from .._attributes import Objects
from .._checks.guard import Guard
from .._checks.unsaved_averages import Averages
from .._gradients.checks import Gradients
from .._gradients.loop import Loop
from .._job import Step, leaving_if_wrong
from .._program.plain import plain_model
from .._program.trees import by_name
from .._program.wire import LOCAL_STEPS
from .._state.references import load_model, state_for_another
from .._update.optimized_model import Trained
from .._update.replica import Training
from .._update.results import are_finite, check_gradients_are_not_held
from .._update.stepping import Stepping, can_back_off
from .local_schedule import LocalSchedule
from .master_weights import MasterWeights
from .outer_copy import OuterCopy


def _stepped_by_the_loop(what: str) -> UsageError:
    return UsageError(f"the loop has called {what}.step(), so it would be taken twice\nhint: advance() calls it")


class LocalTraining(Trained):
    """The program's model, optimizers and schedulers."""

    def __init__(self, model: torch.nn.Module, stepping: Stepping, *, local: Sequence[object], **checks: Any) -> None:
        declared = Local(local)
        super().__init__(plain_model(model), stepping, declared)
        self.own_objects = [self, *self.model.modules(), *model.modules(), *model.parameters(), *model.buffers()]
        """All the names under which `on_apply` may know the model."""
        if any(each.grad is not None for each in self.parameters.values()):
            held = Objects(by_name("optimizer", self.optimizers), self.model, [*self.parameters.values()], declared)
            check_gradients_are_not_held(self.parameters, held.save().arrays)
        self.outer = OuterCopy(self.model, self.parameters)
        self.outer.model.register_load_state_dict_post_hook(self._note_load)  # type: ignore[no-untyped-call]
        self.schedule = LocalSchedule(self._schedulers, self._layers, self.model, declared)
        self._masters = MasterWeights(self.model, self._layers)
        # Whatever changes a weight between two of the job's steps is a part of the movement, as `max_norm` is.
        self.guard = Guard(
            self._tree,
            self._innermost,
            self.scaler,
            self.schedule,
            declared.names,
            self.leftovers,
            compares_weights=False,
            is_hashed=False,
        )
        self.checks.add(self.guard)
        self._averages: Averages | None = None
        self.jobs_objects: dict[str, object] = {}
        """By path, what the job saves besides the model."""
        self.is_outdated = False
        """Whether the local steps since `begin_anew` are void, as when the job's state has changed."""
        self.is_in_on_apply = False
        self.has_jobs_weights = True
        self._has_job_trained = False
        self._resets = 0
        self._trained: set[torch.Tensor] = set()
        self._skips: list[bool] = []
        """For each local step with gradients since `begin_anew`, whether it was skipped with no loss scale to blame."""
        self._wrap(stepping)
        # A worker's own gradient is the one that is applied, so the loop may edit it.
        self._gradients = Gradients(self, None, local_edits=True, **checks)
        self.loop = Loop(self, self._gradients)
        self._is_stepping = False
        self._hooks = [
            each.register_step_pre_hook(self._check_is_stepping)
            for each in self._layers
            if hasattr(each, "_optimizer_step_pre_hooks")
        ]

    def _check_is_stepping(self, *_: object) -> None:
        if not self._is_stepping:
            raise _stepped_by_the_loop("optimizer")

    def check_schedule(self) -> None:
        """The guard would find this too, but could not name the call."""
        if self.schedule.was_stepped():
            raise _stepped_by_the_loop("scheduler")

    def has_trained(self) -> bool:
        return self._has_job_trained or super().has_trained()

    def close(self) -> None:
        super().close()
        self._gradients.close()
        self.outer.constraints.close()
        for hook in self._hooks:
            hook.remove()

    def _note_load(self, *_: object) -> None:
        self.is_outdated, self.has_jobs_weights = True, False

    def check_between_steps(self) -> None:
        """Called between two of the job's steps."""
        if self.has_jobs_weights:
            self.outer.pass_flags()
            self.outer.check_is_same()

    def watch_averages(self, outer: Training) -> None:
        """The job's own search for an average that the loop keeps sees only the outer copy."""
        if self._averages is None:
            self._averages = Averages(
                self.model, self.parameters, self.optimizers[0], outer.state_dict, outer.averages.search
            )
            self.checks.add(self._averages)

    def _applying(self) -> contextlib.AbstractContextManager[None]:
        return self._averages.applying() if self._averages else contextlib.nullcontext()

    def _load(self, state: dict[str, Any]) -> None:
        with self.leftovers.hidden():
            load_model(self.model, state, self.jobs_objects)

    def begin_anew(self) -> None:
        """Forgets the local steps since the job's last step."""
        self.reset()
        self._gradients.discard()
        self._masters.follow()
        self.outer.take_flags()
        self.is_outdated, self._trained, self._skips = False, set(), []

    def reset(self) -> None:
        """Gives the model the job's weights and buffers."""
        self._masters.find()
        self.buffers.reset()
        self._load(state_for_another(self.outer.model))
        self.is_outdated = self.has_jobs_weights = True
        self._resets += 1
        self._mask_weights()
        self.outer.constraints.begin_watching()
        self._accept_changes()

    def _accept_changes(self) -> None:
        self.buffers.adopt()
        self.buffers.reset()
        self.guard.remember()

    def apply(self, update: Update, on_apply: Callable[[Update], object] | None) -> None:
        """Follows the outer optimizer's step. What `on_apply` does to the model becomes a part of the state."""
        self.outer.apply_movements(update)
        self.reset()
        # 0.2.0 did not save the flags, and its steps must give the same hashes.
        saves_flags = LOCAL_STEPS in update
        if saves_flags:
            self.outer.unsaved_flags.clear()
            self.outer.take_flags()
        if on_apply is None:
            return
        self.is_in_on_apply = True
        try:
            with self._applying(), self.leftovers.hidden():
                on_apply(update)
                self.outer.model.load_state_dict(state_for_another(self.model))
        finally:
            self.is_in_on_apply = False
        self.has_jobs_weights = True
        self.outer.constraints.begin_watching()
        self._accept_changes()
        if saves_flags:
            self.outer.pass_flags()
        else:
            self.outer.unsaved_flags |= self.outer.changed_flags()

    @contextlib.contextmanager
    def as_the_job(self) -> Iterator[None]:
        with self.leftovers.hidden():
            own, resets = copy.deepcopy(self.model.state_dict()), self._resets
        self.guard.lend()
        self.guard.suspend()
        self._masters.find()
        self._load(state_for_another(self.outer.model))
        try:
            yield
        finally:
            if self._resets == resets:
                self._load(own)
            self._masters.follow()
            self.guard.is_suspended = False

    def begin_step(self, outer: Step, number: int, samples: int, *, scheduled: int) -> None:
        """The schedulers are taken `scheduled` steps past where they stood at `join`."""
        self.outer.constraints.end_watching()
        self.schedule.go_to(scheduled)
        self.has_jobs_weights, self._has_job_trained = False, outer._training.has_trained()
        self.buffers.reset()
        self.checks.begin_step(number)
        self._gradients.begin(outer._step, samples, may_send_early=False)
        self.guard.remember()

    def step(self, outer: Step, number: int, samples: int, weight: float) -> None:
        self.leftovers.end_step()
        self.check_schedule()
        self.guard.check()
        self.outer.note_constrained(self.guard.changed_weights())
        self.buffers.check_step()
        with leaving_if_wrong(outer._job):
            self._gradients.check(samples, weight)
        for rows in self._gradients.pass_rows():
            self.usage.passes.record(rows)
        used = [each for each in self.parameters.values() if each.grad is not None]
        self._trained.update(used, (each for each in self.parameters.values() if each.requires_grad))
        if weight and samples:
            self.usage.record(number, self._gradients.used())
            if used:
                with self._applying(), self.collectives.allowed():
                    self._optimize(used)
            self._accept_changes()
        self.loop.discard_step()

    def _optimize(self, used: Sequence[torch.Tensor]) -> None:
        gradients = [each.grad.to_dense() for each in used if each.grad is not None]
        for parameter, gradient in zip(used, gradients, strict=True):
            parameter.grad = gradient
        scaler = self._unscale_and_clip(gradients, is_finite=are_finite(gradients))
        if self.grad_norm is None:
            self.grad_norm = math.hypot(*map(float, torch._foreach_norm(gradients)))
        self._skips.append(self.skipped and not can_back_off(scaler))
        if self.skipped:
            self.buffers.adopt_skipped()
        else:
            self._is_stepping = True
            for wrapper in self._wrappers.values():
                wrapper.step()
            self._is_stepping = False
            self._check_has_same_parameters()
            self.is_outdated |= self._masters.has_undone_the_job()
        if scaler is not None:
            scaler.update()

    def hand_over(self, outer: Step) -> None:
        # Such a worker has next to no movement. NaN has the job count, name and remove it as in a plain loop.
        has_failed = bool(self._skips) and 4 * sum(self._skips) >= 3 * len(self._skips)
        self.outer.hand_over(outer, self._trained, has_failed=has_failed)
