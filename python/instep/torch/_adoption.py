"""`instep run --adopt-settings STEP`: gives a job this program's settings, and keeps its moments and counts."""

import copy
import os
import warnings
from collections.abc import Mapping, Sequence
from typing import Any

import torch

from .._errors import UsageError
from ._optimizers import needs_arguments
from ._schedulers import step_scheduler
from ._settings import CLASS, Settings, scheduled_keys

_VARIABLE = "INSTEP_ADOPT_SETTINGS"
_OF_SCHEDULERS = frozenset(["initial_lr", "max_lr", "min_lr", "base_momentum", "max_momentum"])
_SHAPING_THE_STATE = "amsgrad", "centered", "fused", "capturable"
"""With these, one of PyTorch's optimizers keeps other tensors, or keeps them elsewhere."""


class Adoption:
    def __init__(
        self, settings: Settings, subjects: Mapping[str, Any], schedulers: Sequence[str], stepped: Sequence[str]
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
        self._schedulers = {it: subjects[it] for it in schedulers if not needs_arguments(type(subjects[it]).step)}
        if self.step is None:
            return
        # A load overwrites all of these.
        self._values = {name: _copied(it.holder[it.key]) for name, it in settings.places.items()}
        self._attributes = [
            (outermost, subject, _copied(vars(subject)))
            for path, subject in subjects.items()
            for outermost in self._schedulers
            if f"{path}/".startswith(f"{outermost}/")
        ]
        groups = {id(it): it for subject in subjects.values() for it in getattr(subject, "param_groups", ())}
        self._groups = [(group, _copied(group)) for group in groups.values()]

    def adopt(self) -> None:
        """Changes the optimizers and schedulers, which have the job's state after `step`."""
        settings, names = self._settings, self._settings.differing()
        if not settings.is_fresh:
            raise UsageError(
                "--adopt-settings needs optimizers and schedulers that have not been stepped or loaded before join()\n"
                "hint: take the loading of the checkpoint out. The job has their moments and counts"
            )
        if fixed := [name for name in names if self._shapes_the_state(name)]:
            raise settings.error(fixed, "the job's moments don't fit these, so they can't be adopted. Put them back")
        counts = {path: self._count(path) for path in self._schedulers}
        for name in names:
            _, holder, key, _ = settings.places[name]
            if key == "initial_lr" and holder.get(key) and not counts:
                # Its scheduler needs arguments, so only `on_apply` can step it. This holds until then.
                holder["lr"] *= self._values[name] / holder[key]
            holder[key] = _copied(self._values[name])
        if settings.other_code():
            self._forget_old_schedules()
        has_functions = any("lr_lambdas" in attributes for _, _, attributes in self._attributes)
        if counts and (has_functions or any(map(self._is_of_the_schedule, names))):
            self._run_schedules(counts)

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
        scheduler = self._schedulers[path]
        count = self.step if path in self._stepped else getattr(scheduler, "last_epoch", None)
        if count is None and isinstance(scheduler, torch.optim.lr_scheduler.ChainedScheduler):
            count = scheduler._schedulers[0].last_epoch
        return -1 if count is None else count

    def _run_schedules(self, counts: dict[str, int]) -> None:
        """A new program has the rates of step 0, and most schedulers compute each rate from the last one."""
        counts = {path: count for path, count in counts.items() if count >= 0}
        for outermost, subject, attributes in self._attributes:
            if outermost in counts:
                vars(subject).clear()
                vars(subject).update(_copied(attributes))
        optimizers = [it for path in counts for it in vars(self._schedulers[path]).values()]
        scheduled = {id(group) for optimizer in optimizers for group in getattr(optimizer, "param_groups", ())}
        for group, first in self._groups:
            for key in {"lr", *scheduled_keys(first), *first.keys() - group.keys()} if id(group) in scheduled else ():
                _put(group, key, first[key])
        with warnings.catch_warnings():
            # PyTorch warns of a scheduler that steps before its optimizer.
            warnings.simplefilter("ignore")
            for done in range(max(counts.values(), default=0)):
                for path, count in counts.items():
                    if done < count:
                        step_scheduler(self._schedulers[path])


def _put(group: dict[str, Any], key: str, value: Any) -> None:
    """The program may hold a tensor that is the rate."""
    if isinstance(group.get(key), torch.Tensor):
        group[key].fill_(value)
    else:
        group[key] = value


def _copied(value: Any) -> Any:
    """A copy of the containers and of the tensors without an axis, with the same objects in them."""
    if isinstance(value, dict):
        duplicate = copy.copy(value)
        for key, item in value.items():
            duplicate[key] = _copied(item)
        return duplicate
    if type(value) in (list, tuple):
        return type(value)(map(_copied, value))
    return value.clone() if type(value) is torch.Tensor and value.dim() == 0 else value
