"""Which parameters are frozen. A worker that loads a snapshot never ran the line that froze them, so this is state.

Every attempt begins with the job's flags, and submits those that it has changed.

| where `requires_grad` is changed | what it counts as |
| --- | --- |
| in `on_apply`, an optimizer or a hook | part of that step, which every worker applies |
| in a step, before `advance` | part of that step |
| between two loops | made at the top of the step after the first loop's `until`. If that is not known, an error |
| before a loop in which the process resumes | already made, if the job has the flag or began that loop with it |
| between two steps | an error |
"""

import contextlib
import itertools
import operator
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

from ..._arrays.tensors import Array
from ..._errors import UsageError, changed_state

_REMEMBERED_STEPS = 1000
"""The job gives up only steps that were never saved, and is never this far ahead of its log."""
_HINT = "hint: set it before join(), in on_apply=, or inside the step as a function of step.number"
_FLAG = operator.attrgetter("requires_grad")


class Freezing:
    """Holds only the changes since `join`, so that a job can still be started again with other parameters frozen."""

    def __init__(self, parameters: dict[str, torch.nn.Parameter]) -> None:
        self._parameters = parameters
        self._initial = self._live()
        self._changes: dict[str, bool] = {}
        self._jobs = self._initial
        self._expected = self._initial
        """The flags as this class last set or saw them."""
        self._before_loop: dict[str, bool] = {}
        self._after_step: int | None = 0
        """The step that the changes before this loop follow in the program, if it is known."""
        self._attempted: dict[int, dict[str, bool]] = {}
        """By step, what this worker's attempts have changed."""
        self._at_step_start = self._initial
        self._own_loop = self._jobs_loop = 0
        """A loop is known by its `until`, and is 0 if it has none."""
        self._at_loop_start: dict[str, bool] = {}
        """The flags with which the job began its present loop, of the parameters that a step has changed since."""

    def state_entries(self) -> dict[str, Any]:
        return {"loop": [self._jobs_loop, dict(self._at_loop_start)]} if self._at_loop_start else {}

    def load_entries(self, state: dict[str, Any]) -> None:
        self._jobs_loop, self._at_loop_start = state.get("loop", (0, {}))

    def state_dict(self) -> dict[str, bool]:
        return dict(self._changes)

    def load_state_dict(self, state: dict[str, bool]) -> None:
        self._changes = dict(state)
        self._jobs = self._with(self._initial, state)
        self._set(self._jobs)

    def frozen_since_join(self, among: Array) -> list[str]:
        """The marked parameters that this program had frozen at `join`, and whose flags the job hasn't saved."""
        if all(self._initial):
            return []
        flags = itertools.compress(zip(self._parameters, self._initial, strict=True), among)
        return [name for name, flag in flags if not flag and name not in self._changes]

    def begin_loop(self, after_step: int | None, until: int | None) -> None:
        """Notes what the program has changed outside the loops. A joiner gets here long after `after_step`."""
        is_same_place = after_step is not None and after_step == self._after_step
        self._before_loop = (self._before_loop if is_same_place else {}) | self._differing(self._expected)
        self._after_step, self._own_loop = after_step, min(until or 0, np.iinfo(np.int32).max)
        self._set(self._jobs)

    def begin_step(self, step: int) -> None:
        if self._after_step is None and self._before_loop:
            jobs = dict(zip(self._parameters, self._jobs, strict=True))
            began = self._at_loop_start if self._own_loop == self._jobs_loop else {}
            if odd := [name for name, flag in self._before_loop.items() if flag not in (jobs[name], began.get(name))]:
                # No step has gone wrong, and a restart may succeed once other members have taken this one.
                raise UsageError(
                    f"requires_grad of {min(odd)} was changed before a resumed process's first loop, or after a loop "
                    f"that ended early, so it is not known for which step it is meant\n{_HINT}. Or run the loop of "
                    "every epoch to its `until`, since a finished one yields no steps"
                )
            self._before_loop = {}
        self._set(self._with(self._jobs, self._before_loop) if step - 1 == self._after_step else self._jobs)
        self._at_step_start = self._expected

    def end_attempt(self, step: int) -> dict[str, bool]:
        """Notes and returns the changes of an attempt, also of one that the loop has given up."""
        if changed := self._differing(self._jobs):
            self._attempted[step] = self._attempted.get(step, {}) | changed
        self._attempted.pop(step - _REMEMBERED_STEPS, None)
        self._expected = self._with(self._jobs, changed)
        return changed

    def to_submit(self, step: int) -> Array:
        """Two rows with an entry for each parameter: whether this step freezes it, and whether it thaws it."""
        changed = self.end_attempt(step)
        if lost := self._attempted.get(step, {}).keys() - changed.keys():
            raise changed_state(
                f"step {step} was done again, and did not change requires_grad of {min(lost)} again. Every attempt "
                f"begins with the job's flags, so a change must not be remembered or drawn at random\n{_HINT}"
            )
        if not changed:
            return np.zeros((2, len(self._parameters)), np.int32)
        return np.array([[changed.get(name) is flag for name in self._parameters] for flag in (False, True)], np.int32)

    def loop_to_submit(self) -> Array:
        """The loop, and then for each parameter whether the loop's body has changed its flag in this attempt."""
        numbers = np.zeros(1 + len(self._parameters), np.int32)
        numbers[0] = self._own_loop
        if self._expected != self._at_step_start:
            numbers[1:] = np.not_equal(self._expected, self._at_step_start)
        return numbers

    def apply(self, rows: Array, loop: Array) -> None:
        """Makes the changes that the members have submitted."""
        if rows.any():
            flags = zip(self._parameters, *rows, strict=True)
            self.load_state_dict(
                self._changes | {name: bool(thaws) for name, freezes, thaws in flags if freezes or thaws}
            )
        self._set(self._jobs)
        if loop[0] != self._jobs_loop:
            self._jobs_loop, self._at_loop_start = int(loop[0]), {}
        if loop[1:].any():
            self._note_reversed(dict(itertools.compress(zip(self._parameters, self._jobs, strict=True), loop[1:])))

    def _note_reversed(self, changed: dict[str, bool]) -> None:
        if self._jobs_loop:
            self._at_loop_start = {name: not flag for name, flag in changed.items()} | self._at_loop_start

    @contextlib.contextmanager
    def watching(self) -> Iterator[dict[str, bool]]:
        """Takes over what an optimizer or `on_apply` changes. Afterwards, the dict has those changes."""
        changed: dict[str, bool] = {}
        yield changed
        changed |= self._differing(self._jobs)
        if changed:
            self.load_state_dict(self._changes | changed)
            self._note_reversed(changed)

    def check_between_steps(self) -> None:
        """Raises `UsageError` if a flag has changed since the step was submitted."""
        if changed := self._differing(self._expected):
            raise changed_state(
                f"requires_grad of {min(changed)} was changed between two steps, where a worker that catches up "
                "would miss it\nhint: change it before advance(), which still applies the gradients that exist, or "
                "at the top of the next step"
            )

    def _live(self) -> list[bool]:
        return list(map(_FLAG, self._parameters.values()))

    def _with(self, flags: list[bool], changes: dict[str, bool]) -> list[bool]:
        return list(map(changes.get, self._parameters, flags)) if changes else flags

    def _differing(self, flags: list[bool]) -> dict[str, bool]:
        """The live flags that are not as in the list."""
        if (live := self._live()) == flags:
            return {}
        return {name: now for name, now, flag in zip(self._parameters, live, flags, strict=True) if now != flag}

    def _set(self, flags: list[bool]) -> None:
        for name, flag in self._differing(flags).items():
            self._parameters[name].requires_grad_(not flag)
        self._expected = flags
