"""The job's copy of the model under `local_steps=`, and what passes between that and a worker's own model."""

import contextlib
import copy
import itertools
from collections.abc import Container, Iterable

import numpy as np
import torch

from ..._errors import Refused, changed_state
from ..._replica import Update
from .._devices.transfers import fill
from .._job import Step
from .._program.wire import MOVED, MOVEMENT
from .constraints import Constraints


class OuterCopy:
    def __init__(self, own: torch.nn.Module, optimized: dict[str, torch.nn.Parameter]) -> None:
        self._own = own
        # Pruning and `weight_norm` keep a result of the graph as an attribute, which `deepcopy` refuses.
        tensors = (it for each in own.modules() for it in vars(each).values() if isinstance(it, torch.Tensor))
        self.model = copy.deepcopy(own, {id(it): it.detach().clone() for it in tensors if not it.is_leaf})
        jobs = dict(self.model.named_parameters())
        self._pairs = {name: (it, jobs[name]) for name, it in own.named_parameters()}
        self.parameters = {it: jobs[name] for name, it in optimized.items()}
        """By the parameters of the inner optimizers."""
        self._flags = self._read_flags()
        """Each parameter's `requires_grad` when the two models last had the same."""
        self.unsaved_flags: dict[torch.nn.Parameter, bool] = {}
        """What the replayed steps of 0.2.0 have frozen or thawed, or `frozen=` has. The next step saves it."""
        self.constraints = Constraints(own)

    def note_constrained(self, names: Iterable[str]) -> None:
        self.constraints.note(self._pairs[name][0] for name in names)

    def _read_flags(self) -> dict[torch.nn.Parameter, bool]:
        return {own: own.requires_grad for own in self.parameters}

    def take_flags(self) -> None:
        """Freezes and thaws the own model's parameters as the job's are."""
        for own, outer in self.parameters.items():
            own.requires_grad_(self.unsaved_flags.get(own, outer.requires_grad))
        self._flags = self._read_flags()

    def changed_flags(self) -> dict[torch.nn.Parameter, bool]:
        """The program's freezing and thawing since the last call, or since `take_flags`."""
        before, self._flags = self._flags, self._read_flags()
        return {own: flag for own, flag in self._flags.items() if flag != before[own]}

    def pass_flags(self) -> None:
        """Repeats that on the outer copy, where the job judges and saves it."""
        for own, flag in self.changed_flags().items():
            self.unsaved_flags.pop(own, None)
            self.parameters[own].requires_grad_(flag)

    def check_is_same(self) -> None:
        """Raises `UsageError` for a change to the weights that the job's next step would undo."""
        for name, own in self._own.named_parameters():
            _, jobs = self._pairs.get(name, (None, None))
            if jobs is None or not (_is_same(own, jobs) or self.constraints.explains(own, jobs)):
                raise changed_state(
                    f"{name} was changed outside the local steps, where the job would undo that\n"
                    "hint: load or initialize the weights before join(), and move other changes to on_apply="
                )

    @torch.no_grad()
    def hand_over(self, step: Step, trained: Container[torch.Tensor], *, has_failed: bool) -> None:
        """Gives the outer model how far the trained weights have moved as its gradients, and this worker's buffers."""
        stepped = set(step._training.parameters.values())
        is_trained = {name: outer in stepped and outer.requires_grad for name, (_, outer) in self._pairs.items()}
        if others := [name for name, flag in is_trained.items() if not flag]:
            pairs = list(map(self._pairs.__getitem__, others))
            thawed = [outer in stepped and (own.requires_grad or own in trained) for own, outer in pairs]
            is_trained |= dict.fromkeys(self._submit_others(step, others, thawed), True)
        for own, outer in itertools.compress(self._pairs.values(), is_trained.values()):
            outer.grad = torch.full_like(outer, torch.nan) if has_failed else outer - own
        self._flags = self._read_flags()
        for own, outer in self.parameters.items():
            outer.requires_grad_(own.requires_grad)
        saved = self.model.state_dict()
        for name, buffer in self._own.named_buffers():
            if name in saved:
                saved[name].copy_(buffer)

    def _submit_others(self, step: Step, names: list[str], thawed: list[bool]) -> list[str]:
        """Submits how far the untrained ones have moved, as by a hook. Returns those that some member has thawed.

        Every member must submit the same tensors, and a frozen model is too large to send, so they first agree.
        """
        flags = np.array([thawed, [not _is_same(*self._pairs[name]) for name in names]], np.int32)
        with contextlib.suppress(Refused):
            flags = np.array(step.submit(MOVED, flags, "max").wait())
        for name in itertools.compress(names, flags[1] > flags[0]):
            own, outer = self._pairs[name]
            if not own.is_floating_point():
                raise changed_state(f"a local step has changed {name}, which has no average\nhint: make it a buffer")
            dtype = torch.promote_types(own.dtype, torch.float32)
            step.submit(MOVEMENT + name, (outer.to(dtype) - own).cpu(), "sample_mean")
        return list(itertools.compress(names, flags[0]))

    @torch.no_grad()
    def apply_movements(self, update: Update) -> None:
        """Gives each untrained parameter that the local steps have moved the members' mean."""
        for name, (_, outer) in self._pairs.items() if MOVED in update else ():
            if MOVEMENT + name in update:
                movement = torch.empty_like(outer, dtype=torch.promote_types(outer.dtype, torch.float32))
                fill([movement], [update[MOVEMENT + name]])
                outer.sub_(movement)


def _is_same(own: torch.Tensor, jobs: torch.Tensor) -> bool:
    own = own.to(jobs)
    return own.shape == jobs.shape and (own.equal(jobs) or own.allclose(jobs, rtol=0, atol=0, equal_nan=True))
