"""The schedule of the local steps. Only its origin is saved: each worker runs it to the step that it begins."""

import copy
import warnings
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch

from ..._checks.local import Local
from ..._checks.objects import attributes_of, is_library
from ..._errors import UsageError
from .._attributes import Objects
from .._program.optimizers import parameters_of
from .._program.schedulers import is_scheduler, step_scheduler
from .._program.trees import by_name
from .._state.extras import Extra
from .._state.settings import Setting, Settings, scheduled_keys

_ABSENT = object()
_OWN = "foreach", "fused", "capturable", "differentiable"
"""No local step is replayed, so each machine may have its own kernels. Loading an optimizer adds the last."""


class LocalSchedule:
    def __init__(
        self, schedulers: Sequence[Any], optimizers: Sequence[Any], model: torch.nn.Module, local: Local
    ) -> None:
        self._schedulers = schedulers
        groups = [group for each in optimizers for group in each.param_groups]
        apart = Local([*local.names, *optimizers, *(each.param_groups for each in optimizers), *groups])
        owners = by_name("scheduler", list(_with_inner(schedulers, optimizers, set()))) if schedulers else {}
        self.objects = Objects(owners, model, parameters_of(optimizers[0]), apart)
        self._first = self.objects.save()
        helpers = [it for it in self.objects.outsiders.values() if _is_helper(it)]
        self._tables: list[Any] = [*groups, *map(vars, helpers)]
        self._first_entries: dict[tuple[int, str], Any] = {}
        """What the schedulers have replaced in those. An optimizer may keep its own counts in a group too."""
        arrays = [*self._first.arrays.values(), *(group.get("lr") for group in groups)]
        self._first_tensors = [(it, it.clone()) for it in arrays if isinstance(it, torch.Tensor)]
        self._steps = 0
        self._counts = self._read_counts()
        counts = (getattr(scheduler, "last_epoch", None) for scheduler in owners.values())
        self.count_at_join = next((count for count in counts if isinstance(count, int)), None)
        """`None` if no scheduler says."""
        subjects = by_name("optimizer", list(optimizers)) | owners
        places = Settings(subjects, len(schedulers), local, may_steps_change_groups=True).places
        self.settings = sorted((name, it.text()) for name, it in places.items() if _is_shared(it))
        """What the program has given the constructors, which all members must share."""

    def jobs_extras(self) -> Mapping[str, Extra]:
        return {}

    def _read_counts(self) -> list[object]:
        return [getattr(scheduler, "last_epoch", None) for scheduler in self._schedulers]

    def was_stepped(self) -> bool:
        """By anything but `go_to`."""
        return self._read_counts() != self._counts

    def go_to(self, steps: int) -> None:
        """`steps` are counted from where the schedulers stood at `join`."""
        if not self._schedulers:
            return
        if steps < 0:
            raise UsageError("this job is at an earlier step than start_step\nhint: to begin there, make a new job")
        if steps < self._steps:
            self._rewind()
        before = list(map(copy.copy, self._tables))
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", r".*lr_scheduler\.step\(\)")
            for scheduler in list(self._schedulers) * (steps - self._steps):
                step_scheduler(scheduler)
        for index, (old, table) in enumerate(zip(before, self._tables, strict=True)):
            for key in (key for key, value in table.items() if value is not old.get(key, _ABSENT)):
                self._first_entries.setdefault((index, key), old.get(key, _ABSENT))
        self._steps, self._counts = steps, self._read_counts()
        self.objects.forget()

    def _rewind(self) -> None:
        for tensor, first in self._first_tensors:
            tensor.data.copy_(first)
        self.objects.undo(self._first)
        for (index, key), value in self._first_entries.items():
            self._tables[index][key] = value
            if value is _ABSENT:
                del self._tables[index][key]
        self._steps = 0


def _is_shared(setting: Setting) -> bool:
    """A group's rate may be one that a loop has set, and that came with a checkpoint."""
    is_chosen = setting.is_option() and setting.key not in ("lr", *scheduled_keys(setting.holder))
    return (setting.is_constructors() or is_chosen) and setting.key not in _OWN


def _with_inner(schedulers: Sequence[Any], optimizers: Sequence[Any], seen: set[int]) -> Iterator[Any]:
    for scheduler in schedulers:
        if id(scheduler) not in seen:
            seen.add(id(scheduler))
            yield scheduler
            values = attributes_of(scheduler).values()
            held = [it for value in values for it in (value if isinstance(value, list | tuple) else [value])]
            yield from _with_inner([it for it in held if _is_inner(it, optimizers)], optimizers, seen)


def _is_inner(held: object, optimizers: Sequence[Any]) -> bool:
    return not hasattr(held, "param_groups") and is_scheduler(held, optimizers)


def _is_helper(held: object) -> bool:
    """An object of the program's own that a scheduler holds, such as a counter."""
    is_own = not is_library(type(held).__module__) and type(getattr(held, "__dict__", None)) is dict
    return is_own and not isinstance(held, torch.nn.Module)
