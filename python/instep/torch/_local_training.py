"""What a worker does by itself under `local_steps=`."""

import contextlib
import copy
import warnings
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch

from .._errors import UsageError
from .._step import Op
from ._job import Step
from ._optimizers import check_can_step, optimized
from ._stepping import Stepping
from ._wrappers import unwrapped


def _stepped_by_the_loop(what: str) -> UsageError:
    return UsageError(f"the loop has called {what}.step(), so it would be taken twice\nhint: advance() calls it")


class LocalTraining:
    """The program's model, optimizers and schedulers, and the outer copy of the model."""

    def __init__(self, model: torch.nn.Module, stepping: Stepping) -> None:
        self.model = model
        self.optimizers = list(map(unwrapped, stepping.optimizers))
        self._schedulers = list(map(unwrapped, stepping.schedulers))
        check_can_step(self.optimizers, self._schedulers, stepping.scaler)
        self._scaler = stepping.scaler
        self._clip_grad_norm = stepping.clip_grad_norm
        self.outer = copy.deepcopy(model)
        self.outer.register_load_state_dict_post_hook(self._note_load)  # type: ignore[no-untyped-call]
        self.outer_of: dict[Any, Any] = {
            it: self.outer.get_parameter(name) for name, it in optimized(model, self.optimizers).items()
        }
        self.is_outdated = False
        """Whether the job's state has been loaded since the model was reset."""
        self.grad_norm: float | None = None
        self.skipped = False
        self._groups = [group for optimizer in self.optimizers for group in optimizer.param_groups]
        settings = [{key: value for key, value in group.items() if key != "params"} for group in self._groups]
        self._first_schedule = copy.deepcopy((settings, [each.state_dict() for each in self._schedulers]))
        self._scheduled = 0
        self._schedule_counts = self._count_schedules()
        self._is_stepping = False
        self._hooks = [optimizer.register_step_pre_hook(self._check_is_stepping) for optimizer in self.optimizers]

    def _check_is_stepping(self, *_: object) -> None:
        if not self._is_stepping:
            raise _stepped_by_the_loop("optimizer")

    def _count_schedules(self) -> list[object]:
        return [getattr(scheduler, "last_epoch", None) for scheduler in self._schedulers]

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()

    def _note_load(self, *_: object) -> None:
        self.is_outdated = True

    def reset(self) -> None:
        """Gives the model the job's weights and buffers."""
        self.model.load_state_dict(self.outer.state_dict())
        self.is_outdated = False

    def keep(self) -> None:
        """Makes what `on_apply` has done to the model a part of the state."""
        self.outer.load_state_dict(self.model.state_dict())

    @contextlib.contextmanager
    def as_the_job(self) -> Iterator[None]:
        own = copy.deepcopy(self.model.state_dict())
        self.model.load_state_dict(self.outer.state_dict())
        try:
            yield
        finally:
            self.model.load_state_dict(own)

    @contextlib.contextmanager
    def evaluation(self) -> Iterator[None]:
        values = {name: buffer.clone() for name, buffer in self.model.named_buffers()}
        try:
            yield
        finally:
            self.model.load_state_dict(values, strict=False)

    def begin_step(self, number: int) -> None:
        """The schedule follows the step's number, also on a joiner and in a step that comes again.

        `number` is counted from the step at which the program's schedulers stood when it joined.
        """
        if number < 1 and self._schedulers:
            raise UsageError("this job is at an earlier step than start_step\nhint: to begin there, make a new job")
        if self._count_schedules() != self._schedule_counts:
            raise _stepped_by_the_loop("scheduler")
        self.model.zero_grad()
        if number - 1 < self._scheduled and self._schedulers:
            settings, states = copy.deepcopy(self._first_schedule)
            for group, own in zip(self._groups, settings, strict=True):
                group.update(own)
            for scheduler, state in zip(self._schedulers, states, strict=True):
                scheduler.load_state_dict(state)
            self._scheduled = 0
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", r".*lr_scheduler\.step\(\)")
            for scheduler in self._schedulers * (number - 1 - self._scheduled):
                scheduler.step()
        self._scheduled, self._schedule_counts = number - 1, self._count_schedules()

    def step(self) -> None:
        parameters = [each for each in self.outer_of if each.grad is not None]
        if not parameters:
            return
        for optimizer in self.optimizers if self._scaler is not None else ():
            self._scaler.unscale_(optimizer)  # type: ignore[union-attr]
        norm = torch.nn.utils.clip_grad_norm_(parameters, self._clip_grad_norm or torch.inf)
        self.grad_norm, self.skipped = float(norm), not norm.isfinite()
        self._is_stepping = True
        for optimizer in () if self.skipped else self.optimizers:
            optimizer.step()
        self._is_stepping = False
        if self._scaler is not None:
            self._scaler.update()
        self.model.zero_grad()

    def hand_over(self) -> None:
        """Gives the outer model how far the weights have moved as its gradients, and this worker's buffers."""
        with torch.no_grad():
            for own, outer in self.outer_of.items():
                if own.requires_grad or outer.requires_grad:
                    outer.grad = outer - own
            saved = self.outer.state_dict()
            for name, buffer in self.model.named_buffers():
                if name in saved:
                    saved[name].copy_(buffer)


class LocalSums:
    """What the loop has submitted in its local steps, reduced over those."""

    def __init__(self) -> None:
        self._weight = 0.0
        self._totals: dict[str, tuple[Any, float, Op]] = {}

    def add(self, weight: float, submissions: Sequence[tuple[str, Any, Op]]) -> None:
        self._weight += weight
        for name, tensor, op in submissions:
            value = tensor if torch.is_tensor(tensor) else torch.from_numpy(np.array(tensor))
            share = weight if op == "sample_mean" else 1
            if op in ("mean", "sample_mean"):
                value = value.double() * share if share else torch.zeros_like(value, dtype=torch.float64)
            if name in self._totals:
                total, before, _ = self._totals[name]
                combine = torch.minimum if op == "min" else torch.maximum if op == "max" else torch.add
                value, share = combine(total, value), before + share
            self._totals[name] = value, share, op

    def submit(self, step: Step) -> None:
        step.weight = self._weight
        for name, (total, weight, op) in self._totals.items():
            step.submit(name, total / (weight or 1) if op in ("mean", "sample_mean") else total, op)
