"""Which parameters are frozen. A worker that loads a snapshot never ran the line that froze them, so this is state.

| where `requires_grad` is changed | how the other workers learn of it |
| --- | --- |
| in `on_apply` | They run it too, or load a state that has its changes. |
| in a step, before `advance` | The change is submitted with the step. |
| outside the loops | Every worker runs that line, however late it joins. The next step submits the change as well. |
| between two steps | They can't in time for the next step, so it is an error. |

A program may skip its finished loops. A change before a process's first loop is then either the one that the program
makes at its start, or a new one for the next loop. It counts as made at the start, unless the job is at a loop's end:

| the change, if it reverses the job's last | what it counts as |
| --- | --- |
| It differs from the flags with which the process has joined and the job's first loop began. | new |
| A member that knows its place in the program submits it with the next step. | new |
| There is no such member, and it follows a read of `job.applied`. | an error, but see below |
| There is none, the program has not read that, and the job's last change was outside the loops. | an error |

One that repeats the job's first change, which a step has reversed since, is too common a start to be refused.
Nor is one refused that reverses a change in a step, if the next step makes it too.
"""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from .._errors import changed_state
from .._tensors import Array

# How a step submits a change. The maximum over the workers is taken, and 0 is no change.
_MADE_OUTSIDE, _MADE_IN_STEP = 1, 2
_HISTORY = ""
"""A key of the state that no parameter has."""


class _Change(NamedTuple):
    requires_grad: bool
    step: int


class _History(NamedTuple):
    """Of a parameter whose flag has changed."""

    first_loop_flag: bool
    was_last_changed_outside: bool


class Freezing:
    """Holds only the changes since `join`, so that a job can still be started again with other parameters frozen."""

    def __init__(self, parameters: dict[str, torch.nn.Parameter]) -> None:
        self._parameters = parameters
        self._initial = self._live()
        self._changes: dict[str, _Change] = {}
        """The job's, each with its step, or with the result of `_date_outside`."""
        self._outside: dict[str, _Change] = {}
        """This worker's changes outside the loops, each with the step at which the loop before it had ended."""
        self._expected = self._live()
        self._late: dict[str, _Change] = {}
        """The changes that the last attempt made after it had computed the gradients."""
        self._left_by_attempt: dict[int, dict[str, bool]] = {}
        """The flags with which the last attempt has ended, under its step, if it changed any."""
        self._step_to_reset: int | None = None
        """Each attempt at this step begins with the job's flags."""
        self._shared: dict[str, bool] = {}
        """The changes that both attempts before the reset had. One that the next lacks was made only once."""
        self._shared_late: dict[str, _Change] = {}
        self._made_once: dict[str, bool] = {}
        """These are made again after each further reset."""
        self._history: dict[str, _History] = {}
        self._is_at_loop_end: bool | None = None
        """Whether the last step has ended a loop. `None` if an older version has logged it, which kept no history."""
        self._until: int | None = None
        self._has_begun = False
        self._before_reading: dict[str, bool] | None = None
        """The flags when the program first read `job.applied`."""
        self._in_doubt: dict[str, _Change] = {}
        """Changes before the first loop that may be new, each with the step after which it would have been made."""

    def state_dict(self) -> dict[str, Any]:
        state: dict[str, Any] = {name: tuple(change) for name, change in sorted(self._changes.items())}
        if self._history:
            state[_HISTORY] = self._is_at_loop_end, {name: tuple(each) for name, each in self._history.items()}
        return state

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._changes = {name: _Change(*change) for name, change in state.items() if name != _HISTORY}
        self._is_at_loop_end, history = state.get(_HISTORY, (None, {}))
        self._history = {name: _History(*each) for name, each in history.items()}
        self._follow(self._parameters)

    def note_read_of_applied(self) -> None:
        """What the program changes from now on may depend on where the job is."""
        if self._before_reading is None:
            self._before_reading = self._live()

    def begin_loop(self, after_step: int, applied: int, until: int | None) -> None:
        """Notes what the program has changed outside the loops. A joiner gets here long after `after_step`."""
        changed = self._differing(self._expected)
        self._outside |= {name: _Change(flag, after_step) for name, flag in changed.items()}
        self._until, self._in_doubt = until, {}
        # A process whose first loop is a finished one has not skipped to where the job is.
        if not self._has_begun and self._is_at_loop_end and (until is None or until > applied):
            for name in changed.keys() & self._history.keys():
                change = _Change(changed[name], applied)
                if self._is_new(name, change.requires_grad):
                    self._outside[name] = change
                elif change.requires_grad != self._wanted(name):
                    self._in_doubt[name] = change
        self._has_begun = True
        self._follow(changed)

    def _is_new(self, name: str, flag: bool) -> bool:
        # In the first process, setting the flag that it had at `join` would have left no trace.
        return flag not in (self._initial[name], self._history[name].first_loop_flag)

    def _is_ambiguous(self, name: str, flag: bool) -> bool:
        """Whether a change that no member can date is an error. Otherwise it counts as made at the start."""
        was_last_changed_outside = self._history[name].was_last_changed_outside
        if self._before_reading is None:
            # The program has found its epoch in another way, and may have done so before the change.
            return was_last_changed_outside
        if self._before_reading[name] == flag:
            return False
        # A step that makes the change itself, before it computes, is the same whichever was meant.
        is_made_by_step = self._expected[name] == flag and name not in self._late
        return was_last_changed_outside or (flag == self._initial[name] and not is_made_by_step)

    def is_in_doubt(self, step: int) -> bool:
        """Whether this worker must see what the others submit before it may agree to the step."""
        return any(change.step == step - 1 for change in self._in_doubt.values())

    def settle_doubts(self, rows: Array) -> bool:
        """Returns whether the attempt must be done again. `rows` is the members' maximum of `to_submit`."""
        has_sure_member, must_redo = rows[1, -1], False
        for index, name in enumerate(self._parameters):
            if (change := self._in_doubt.get(name)) is None:
                continue
            flag = change.requires_grad
            if rows[int(flag), index] == _MADE_OUTSIDE:
                self._outside[name] = self._in_doubt.pop(name)
                self._follow([name])
                must_redo = True
            elif not has_sure_member and self._is_ambiguous(name, flag):
                raise changed_state(
                    f"requires_grad of {name} was set to {flag} before this process's first loop, and the job, "
                    "which is between two loops, had reversed such a change. It may be meant for the next loop, "
                    "or only for the first\nhint: run the loop of every epoch, since a finished one yields no "
                    "steps. If it is meant only for the first, make the change before join()"
                )
        return must_redo

    def begin_step(self, step: int) -> None:
        """A step that is done again must compute the same gradients, so late changes are put off until its end."""
        self._late = {name: change for name, change in self._late.items() if change.step == step}
        self._follow(self._late)
        if step == self._step_to_reset:
            self._late = {name: change for name, change in self._shared_late.items() if name in self._made_once}
            self._follow(self._parameters)
            self._set({name: flag for name, flag in self._made_once.items() if name not in self._late})

    def end_attempt(self, step: int) -> bool:
        """Returns whether the attempt must be done again, since it may have built on the flags of a refused one.

        Those are not put back at once, because a loop may remember that it has made its change, and not repeat it.
        """
        flags = self._live() | {name: change.requires_grad for name, change in self._late.items()}
        earlier = self._left_by_attempt.get(step, flags)
        has_changed = any(flag != self._wanted(name) for name, flag in flags.items())
        self._left_by_attempt = {step: flags} if has_changed else {}
        if step == self._step_to_reset:
            lost = {name: flag for name, flag in self._shared.items() if flag != flags[name]}
            self._made_once |= lost
            self._shared = {}
            return bool(lost)
        if earlier == flags:
            return False
        self._step_to_reset, self._shared_late, self._made_once = step, dict(self._late), {}
        self._shared = {name: flag for name, flag in flags.items() if flag == earlier[name] != self._wanted(name)}
        return True

    def to_submit(self, step: int, used: Array) -> Array:
        """Two rows with an entry for each parameter: whether this step freezes it, and whether it thaws it.

        A last column says whether the step ends a loop, and whether this worker is sure of its flags.

        Args:
            used: For each parameter, whether this worker has a gradient for it.
        """
        self._set({name: change.requires_grad for name, change in self._late.items()})
        self._expected = self._live()
        rows = np.zeros((2, len(self._parameters) + 1), np.int32)
        rows[:, -1] = step == self._until, not self.is_in_doubt(step)
        for index, (name, flag) in enumerate(self._expected.items()):
            if flag != self._wanted(name):
                rows[int(flag), index] = _MADE_IN_STEP
                if flag != used[index] and used.any():
                    self._late[name] = _Change(flag, step)
            elif flag != self._jobs(name):
                rows[int(flag), index] = _MADE_OUTSIDE
        return rows

    def apply(self, step: int, rows: Array) -> None:
        """Makes the changes that the members have submitted."""
        count = len(self._parameters)
        self._is_at_loop_end = bool(rows[0, count]) if rows.shape[1] > count else None
        for name, frozen, thawed in zip(self._parameters, *rows[:, :count], strict=True):
            if made := max(frozen, thawed):
                date = step if made == _MADE_IN_STEP else self._date_outside(name, step)
                self._record(name, _Change(bool(thawed == made), date), step, is_outside=bool(made == _MADE_OUTSIDE))
                self._follow([name])

    def _record(self, name: str, change: _Change, step: int, *, is_outside: bool) -> None:
        if name in self._history:
            self._history[name] = self._history[name]._replace(was_last_changed_outside=is_outside)
        elif name not in self._changes and self._is_at_loop_end is not None:
            is_at_start = is_outside and step == 1
            self._history[name] = _History(change.requires_grad == is_at_start, is_outside)
        self._changes[name] = change

    def _date_outside(self, name: str, step: int) -> int:
        """Dates a change that was made outside the loops, and that `step` has submitted.

        One that reverses an earlier such change must win over a joiner's own, since the joiner may run only the earlier
        line. Any other counts as made at the start, so that a program resumed between two loops can reverse it.
        """
        if self._is_at_loop_end is None:
            # An older version has logged this step, and the date is part of the state that it has hashed.
            return 0
        earlier = self._changes.get(name)
        return step - 1 if earlier is not None and earlier.step == 0 else 0

    @contextlib.contextmanager
    def watching(self, step: int) -> Iterator[None]:
        """`on_apply` is shown the job's flags, since a worker that only replays may have others."""
        own, jobs = self._live(), {name: self._jobs(name) for name in self._parameters}
        self._set(jobs)
        yield
        changed = self._differing(jobs)
        for name, flag in changed.items():
            self._record(name, _Change(flag, step), step, is_outside=False)
        self._set(own)
        self._follow(changed)

    def check_between_steps(self) -> None:
        """Raises `UsageError` if a flag has changed since the step was submitted."""
        if changed := self._differing(self._expected):
            raise changed_state(
                f"requires_grad of {min(changed)} was changed between two steps, where a worker that catches up "
                "would miss it\nhint: change it before advance(), which still applies the gradients that exist, or "
                "at the top of the next step"
            )

    def _jobs(self, name: str) -> bool:
        return self._changes[name].requires_grad if name in self._changes else self._initial[name]

    def _wanted(self, name: str) -> bool:
        """The job's flag, unless this worker's change outside the loops comes later in the program."""
        own, jobs = self._outside.get(name), self._changes.get(name)
        if own is not None and (jobs is None or jobs.step <= own.step):
            return own.requires_grad
        return self._jobs(name)

    def _follow(self, names: Iterable[str]) -> None:
        flags = {name: self._wanted(name) for name in names}
        self._set(flags)
        self._expected |= flags

    def _live(self) -> dict[str, bool]:
        return {name: parameter.requires_grad for name, parameter in self._parameters.items()}

    def _differing(self, flags: dict[str, bool]) -> dict[str, bool]:
        return {name: flag for name, flag in self._live().items() if flag != flags[name]}

    def _set(self, flags: dict[str, bool]) -> None:
        for name, flag in flags.items():
            self._parameters[name].requires_grad_(flag)
