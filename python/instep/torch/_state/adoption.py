"""`instep run --adopt-settings STEP`: gives a job this program's settings, and keeps its moments and counts."""

import copy
import heapq
import itertools
import operator
import os
import warnings
from collections.abc import Callable, Iterator, Mapping, MutableMapping, Sequence
from typing import Any

import torch

from ..._errors import UsageError
from .._program.optimizers import needs_arguments
from .._program.schedulers import step_scheduler
from .settings import CLASS, Settings, scheduled_keys

_VARIABLE = "INSTEP_ADOPT_SETTINGS"
_OF_SCHEDULERS = frozenset(["initial_lr", "max_lr", "min_lr", "base_momentum", "max_momentum"])
_SHAPING_THE_STATE = "amsgrad", "centered", "fused", "capturable"
"""With these, one of PyTorch's optimizers keeps other tensors, or keeps them elsewhere."""

_Holder = MutableMapping[str, Any]
ScheduledSteps = Callable[[int], Mapping[str, Sequence[int]]]
"""Gives the steps up to a last one in which a trainer moves each scheduler that has a longer interval."""


class Adoption:
    def __init__(
        self,
        settings: Settings,
        subjects: Mapping[str, Any],
        schedulers: Sequence[str],
        stepped: Sequence[str],
        start_step: int,
    ) -> None:
        """
        Args:
            subjects: As for `Settings`.
            schedulers: The paths of the outermost schedulers.
            stepped: Those of them that are stepped once in every step.
        """
        text = os.environ.get(_VARIABLE, "")
        if text and not text.isdecimal():
            raise UsageError(f"{_VARIABLE} must be the number of a step, not {text!r}")
        self.step = int(text) if text else None
        """The step after which this program's settings take effect."""
        self._settings = settings
        self._stepped = stepped
        self._start_step = start_step
        self._schedulers = {it: subjects[it] for it in schedulers if not needs_arguments(type(subjects[it]).step)}
        self._has_plateau = len(self._schedulers) < len(schedulers)
        """Whether a scheduler needs arguments, so that only `on_apply` can step it."""
        if self.step is None:
            return
        # A load overwrites all of these.
        self._values = {name: _copied(it.holder[it.key]) for name, it in settings.places.items()}
        self._starts = {path: _steps_taken(it) for path, it in self._schedulers.items()}
        self._attributes = [
            (outermost, subject, _copied(vars(subject)))
            for path, subject in subjects.items()
            for outermost in self._schedulers
            if f"{path}/".startswith(f"{outermost}/")
        ]
        groups = {id(it): it for subject in subjects.values() for it in getattr(subject, "param_groups", ())}
        self._groups = [(group, _copied(group)) for group in groups.values()]

    def adopt(self, scheduled: Mapping[str, Sequence[int]]) -> None:
        """Changes the optimizers and schedulers, which have the job's state after `step`.

        `scheduled` is the result of `ScheduledSteps` for that step.
        """
        settings, names = self._settings, self._settings.differing()
        if fixed := [name for name in names if self._shapes_the_state(name)]:
            raise settings.error(fixed, "the job's moments don't fit these, so they can't be adopted. Put them back")
        names += [name for name in settings.unrecorded() if not self._shapes_the_state(name)]
        taken = {path: self._count(path) for path in self._schedulers}
        counts = {path: len(scheduled[path]) if path in scheduled else count for path, count in taken.items()}
        has_functions = any("lr_lambdas" in attributes for _, _, attributes in self._attributes)
        is_rescheduled = bool(counts) and (
            has_functions or counts != taken or any(map(self._is_of_the_schedule, names))
        )
        if not settings.is_fresh:
            self._check_checkpoint(names, counts if is_rescheduled else {})
        cut_rates = list(self._scaled_rates()) if self._has_plateau else []
        # Several places may hold one tensor, so all are read before any is written.
        for holder, key, value in list(self._new_values(names)):
            _put(holder, key, value)
        if settings.other_code():
            self._forget_old_schedules()
        if is_rescheduled:
            self._run_schedules(counts, scheduled)
        for group, rate in cut_rates:
            _put(group, "lr", rate)

    def _scaled_rates(self) -> Iterator[tuple[_Holder, Any]]:
        """No schedule can repeat the cuts of a `ReduceLROnPlateau`, so the new one goes on from the job's rates."""
        for group, first in self._groups:
            if group["lr"] and group.get("initial_lr") and "initial_lr" in first:
                yield group, group["lr"] * (first["initial_lr"] / group["initial_lr"])

    def _check_checkpoint(self, names: Sequence[str], counts: Mapping[str, int]) -> None:
        """Refuses a program whose checkpoint has overwritten a new setting, or whose schedule is past the job's."""
        places = [self._settings.places[name] for name in names]
        in_groups = {it.key.removeprefix("initial_") for it in places if it.is_in_group()}
        is_overwritten = any(it.is_default() and it.key not in in_groups for it in places)
        starts = [(self._starts[path], count) for path, count in counts.items()]
        if is_overwritten or any(start is None or start > count for start, count in starts):
            raise UsageError(
                "--adopt-settings can't adopt these from optimizers and schedulers that were stepped or loaded before "
                "join()\nhint: take the loading of the checkpoint out. The job has their moments and counts"
            )

    def _new_values(self, names: Sequence[str]) -> Iterator[tuple[_Holder, str, Any]]:
        """If two are for one place, the later one counts."""
        settings, rates = self._settings, []
        for name in names:
            place, value = settings.places[name], _copied(self._values[name])
            subject, holder, key, _ = place
            if key == "lr" and place.is_in_group():
                # If `on_apply` sets this rate, the program's is only where its schedule begins.
                first = settings.first_number_if_changed(name) if holder[key] else None
                rates.append((holder, key, holder[key] * (value / first) if first and value is not None else value))
                continue
            yield holder, key, value
            if key == "lr" and place.is_default() and settings.lacks_the_jobs_checkpoint():
                # The groups began with the checkpoint's rates, so only the constructor's says by how much they change.
                factor = value / first if value is not None and (first := settings.first_number(name)) else None
                rates += [(group, key, group[key] * factor) for group in subject.param_groups if factor is not None]
        yield from rates

    def _forget_old_schedules(self) -> None:
        """What only the job's schedulers have set becomes the program's constant again."""
        for group, first in self._groups:
            for key in set(scheduled_keys(group)).difference(scheduled_keys(first)):
                _put(group, key, first[key])
            for key in _OF_SCHEDULERS - first.keys():
                group.pop(key, None)

    def _shapes_the_state(self, name: str) -> bool:
        subject, holder, key, _ = self._settings.places[name]
        gains_momentum = isinstance(subject, torch.optim.RMSprop) and key == "momentum" and not holder[key]
        return isinstance(subject, torch.optim.Optimizer) and (key in (CLASS, *_SHAPING_THE_STATE) or gains_momentum)

    def _is_of_the_schedule(self, name: str) -> bool:
        subject, _, key, _ = self._settings.places[name]
        return not hasattr(subject, "param_groups") or key.endswith(("lr", "_momentum"))

    def _count(self, path: str) -> int:
        """How often the job has stepped a scheduler."""
        count = _steps_taken(self._schedulers[path])
        if path not in self._stepped:
            return -1 if count is None else count
        # One of PyTorch's counts every step. Another may hand them to one inside it, or count under any name.
        if count and hasattr(torch.optim.lr_scheduler, self._settings.jobs_class(path) or ""):
            return count
        inside = [_steps_taken(it) or 0 for outermost, it, _ in self._attributes if outermost == path]
        return max([(self.step or 0) - self._start_step + max(self._starts[path] or 0, 0), *inside])

    def _run_schedules(self, counts: dict[str, int], scheduled: Mapping[str, Sequence[int]]) -> None:
        """A new program has the rates of step 0, and most schedulers compute each rate from the last one."""
        counts = {path: count for path, count in counts.items() if count >= 0}
        for outermost, subject, attributes in self._attributes:
            if outermost in counts:
                vars(subject).clear()
                vars(subject).update(_copied(attributes))
        optimizers = [it for path in counts for it in vars(self._schedulers[path]).values()]
        groups = {id(group) for optimizer in optimizers for group in getattr(optimizer, "param_groups", ())}
        for group, first in self._groups:
            for key in {"lr", *scheduled_keys(first), *first.keys() - group.keys()} if id(group) in groups else ():
                _put(group, key, first[key])
        starts = {path: 0 if self._settings.is_fresh else max(self._starts[path] or 0, 0) for path in counts}
        turns = [
            zip(scheduled.get(path, range(1, count + 1))[starts[path] :], itertools.repeat(path))
            for path, count in counts.items()
        ]
        with warnings.catch_warnings():
            # PyTorch warns of a scheduler that steps before its optimizer.
            warnings.simplefilter("ignore")
            for _, path in heapq.merge(*turns, key=operator.itemgetter(0)):
                step_scheduler(self._schedulers[path])


def _steps_taken(scheduler: Any) -> int | None:
    if isinstance(scheduler, torch.optim.lr_scheduler.ChainedScheduler) and not hasattr(scheduler, "last_epoch"):
        scheduler = scheduler._schedulers[0]
    count = getattr(scheduler, "last_epoch", None)
    return None if count is None else int(count)


def _put(group: _Holder, key: str, value: Any) -> None:
    """The program may hold a tensor that is the rate."""
    if isinstance(group.get(key), torch.Tensor) and value is not None:
        group[key].fill_(float(value))
    else:
        group[key] = value


def _copied(value: Any) -> Any:
    """A copy of the containers and of the tensors of one element, with the same objects in them."""
    if isinstance(value, dict):
        duplicate = copy.copy(value)
        for key, item in value.items():
            duplicate[key] = _copied(item)
        return duplicate
    if type(value) in (list, tuple):
        return type(value)(map(_copied, value))
    return value.clone() if type(value) is torch.Tensor and value.numel() == 1 else value
