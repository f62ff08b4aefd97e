"""The settings with which the program has made its optimizers and schedulers.

A load replaces them by the job's, so a program that is started again with another learning rate would be ignored. The
job therefore saves those of its first worker, and refuses a worker that has others. See journal/changed-settings.md.

| a setting | is compared |
| --- | --- |
| a class, an optimizer's `defaults`, `initial_lr`, an attribute named like an argument of the constructor | always |
| the number of schedulers, and the numbers in a scheduler's `functools.partial` | always |
| an entry of a group that the constructor takes | if no step has changed it, or both workers began alike |
| a rate that a scheduler sets | if both workers had loaded the same checkpoint |
| any other plain attribute, or entry of a group | if neither worker had stepped or loaded its optimizer before `join` |
| a scheduler's count, a tensor that is no rate or other entry of a group | never |
"""

import functools
import hashlib
import inspect
import math
import re
import types
from collections.abc import Iterable, Iterator, Mapping, MutableMapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.optim.lr_scheduler import LRScheduler

from ..._checks.local import Local
from ..._errors import StateMismatch
from ..._native import note_wrong_arguments
from .._program.optimizers import is_stock
from .._program.trees import leaves

CLASS = "class"
_CHECKPOINT = "checkpoint"
"""The name under which the job records where its first worker's optimizers stood, unless they were new."""
_RARE = "the number of schedulers with a longer interval"
"""This setting is not saved, since the names in the job's state show it."""
_NEVER = frozenset(
    "params param_names param_groups state defaults verbose last_epoch _step_count _last_lr _opt_called _is_initial "
    "_get_lr_called_within_step _zero_grad_profile_name _warned_capturable_if_run_uncaptured".split()
)
_LONGEST_TEXT = 120
_MOST_NAMED = 6


def rare_scheduler(index: int) -> str:
    """The name in `extra_state` of one that a trainer steps less often than the optimizer."""
    return f"scheduler {index}"


def is_rare_scheduler(path: str) -> bool:
    return bool(re.fullmatch(r"extra/scheduler \d+", path))


def adoption_hint(step: int) -> str:
    return (
        "to go on as before, put the job's settings back. To change them, stop the job, and start it with "
        f"`instep run --adopt-settings STEP`, for the step at which it has stopped. It is now at step {step}"
    )


class Setting(NamedTuple):
    subject: Any
    """The optimizer or the scheduler."""
    holder: MutableMapping[str, Any]
    """Its attributes, its `defaults`, or one of its groups."""
    key: str
    is_code: bool = False
    """Whether no load changes it, so that a worker with another value can't even replay the job's steps."""

    def is_in_group(self) -> bool:
        return "params" in self.holder and self.holder is not vars(self.subject)

    def is_default(self) -> bool:
        return self.holder is vars(self.subject).get("defaults")

    def is_constructors(self) -> bool:
        """Whether neither steps nor the loading of a checkpoint are likely to have changed it."""
        if self.holder is not vars(self.subject):
            return not self.is_in_group() or self.key in ("initial_lr", "max_lr", "min_lr")
        return self.key.lstrip("_") in inspect.signature(type(self.subject).__init__).parameters

    def is_option(self) -> bool:
        """Whether it is an entry of a group that the user chooses. An optimizer may also keep running values there."""
        if not self.is_in_group():
            return False
        return self.key == "lr" or self.key in _arguments(type(self.subject))

    def text(self) -> str | None:
        is_rate = self.key.endswith(("lr", "lrs")) and (self.key == "base_lrs" or self.is_constructors())
        value = self.holder[self.key]
        return _short_text(_without_tensors(value) if is_rate or self.is_option() else value)


class Settings:
    def __init__(
        self,
        subjects: Mapping[str, object],
        schedulers: int,
        local: Local,
        *,
        may_steps_change_groups: bool,
        rare: int = 0,
    ) -> None:
        """`subjects` are the optimizers and the schedulers, with those inside them, by their paths in the state.

        `schedulers` counts those that are stepped in every step, and `rare` those that a trainer steps less often.
        """
        self._counts = {"the number of schedulers": schedulers, _RARE: rare}
        self._subjects = {path: each for path, each in subjects.items() if hasattr(each, "__dict__")}
        self._local = local
        self.is_fresh = all(map(_is_fresh, subjects.values()))
        self._may_steps_change_groups = may_steps_change_groups
        self.places = {name: it for name, it in self._find() if self.is_fresh or it.is_constructors() or it.is_option()}
        self._scheduled = {name for name, it in self.places.items() if it.key in scheduled_keys(it.holder)}
        self._checkpoint = {} if self.is_fresh else {_CHECKPOINT: _progress(self._subjects.values())}
        self._own = self._read()
        self._jobs = self._own | self._checkpoint

    def state_dict(self) -> dict[str, str]:
        return _saved(self._jobs)

    def load_state_dict(self, state: dict[str, str]) -> None:
        self._jobs = dict(state)

    def note_owners(self, names: Iterable[str]) -> None:
        """Follows a load, with the names of the objects that the job saves."""
        self._jobs[_RARE] = str(sum(map(is_rare_scheduler, names)))

    def amended(self) -> dict[str, str]:
        """The state once the job has taken this program's settings."""
        return _saved(self._own if self.is_fresh else self._jobs | self._own | self._checkpoint)

    def differing(self) -> list[str]:
        """The names of the settings that this program gives other values than the job began with, or has now."""
        jobs, now = self._known(), self._read()
        odd = [name for name, text in self._own.items() if jobs.get(name, text) != text]
        odd = [name for name in odd if self.places[name].is_code or self._own[name] != now.get(name)]
        if self._began_alike():
            return odd
        # What steps change may be from a checkpoint of the program's own.
        odd = [name for name in odd if name not in self._scheduled]
        return [name for name in odd if self.places[name].is_code or now.get(name, jobs[name]) == jobs[name]]

    def unrecorded(self) -> list[str]:
        """The entries of groups that differ from the job's now, and whose first values 0.2.0 has not recorded."""
        jobs, now = self._known(), self._read()
        names = (name for name, it in self.places.items() if it.is_option() and it.key not in scheduled_keys(it.holder))
        return [name for name in names if name not in jobs and self._own.get(name) != now.get(name)]

    def lacks_the_jobs_checkpoint(self) -> bool:
        """Whether the job began with moments that this program lacks. 0.2.0 then recorded no group's entries."""
        has_entries = any(name in self._jobs for name, it in self.places.items() if it.is_option())
        return self.is_fresh and (_CHECKPOINT in self._jobs or not has_entries)

    def _began_alike(self) -> bool:
        return self._jobs.get(_CHECKPOINT) == self._checkpoint.get(_CHECKPOINT)

    def _known(self) -> dict[str, str]:
        """The job's settings. 0.2.0 recorded no tensors, and no entries of a loaded optimizer's groups."""
        shown = {name: text for name, text in self._shown().items() if self.places[name].is_in_group()}
        return shown | self._jobs

    def first_number_if_changed(self, name: str) -> float | None:
        """The value that the job's program gave a number, if steps have changed it since, and may again."""
        is_changed = self._jobs.get(name) not in (None, "None", self.places[name].text())
        return self.first_number(name) if is_changed and self._may_steps_change_groups else None

    def first_number(self, name: str) -> float | None:
        """The value that the job's program gave a setting, if that was a number."""
        try:
            return float(self._jobs[name])
        except ValueError:
            return None

    def jobs_class(self, path: str) -> str | None:
        """The name of the class of the job's optimizer or scheduler, if that is known."""
        return self._jobs.get(f"{path}/{CLASS}", "").strip("'") or None

    def other_code(self) -> list[str]:
        names = (name for name, setting in self.places.items() if setting.is_code)
        return [name for name in names if self._jobs.get(name, self._own[name]) != self._own[name]]

    def take_from_format_4(self) -> None:
        """Such a job has saved no settings."""
        self._jobs = self._shown()

    def _shown(self) -> dict[str, str]:
        """The job's settings that its loaded state still shows, since no step can have changed them."""
        has_scheduler = not all(hasattr(each, "param_groups") for each in self._subjects.values())

        def shows(setting: Setting) -> bool:
            if setting.is_constructors():
                return setting.is_in_group() or is_stock(setting.subject)
            is_scheduled = (has_scheduler and setting.key == "lr") or setting.key in scheduled_keys(setting.holder)
            return setting.is_in_group() and not (self._may_steps_change_groups or is_scheduled)

        return {name: text for name, text in self._read().items() if shows(self.places[name])}

    def error(self, names: Sequence[str], hint: str) -> StateMismatch:
        """A new process would have the same settings, so the worker is not restarted."""
        note_wrong_arguments()
        jobs = self._known()
        lines = [f"{name} is {self._own[name]} here but {jobs[name]} in the job" for name in names[:_MOST_NAMED]]
        more = f", and {len(names) - _MOST_NAMED} more" if len(names) > _MOST_NAMED else ""
        return StateMismatch(f"this program has other settings than the job: {'; '.join(lines)}{more}\nhint: {hint}")

    def _read(self) -> dict[str, str]:
        present = {name: it for name, it in self.places.items() if it.key in it.holder}
        return {name: text for name, it in present.items() if (text := it.text()) is not None}

    def _find(self) -> Iterator[tuple[str, Setting]]:
        seen: set[int] = set()
        for name, count in self._counts.items():
            yield name, Setting(types.SimpleNamespace(), {"": count}, "", is_code=True)
        for path, subject in self._subjects.items():
            code = {CLASS: type(subject).__name__} | self._bound_numbers(subject)
            yield from ((f"{path}/{key}", Setting(subject, code, key, is_code=True)) for key in code)
            holders = {path: vars(subject), f"{path}/defaults": vars(subject).get("defaults")}
            holders |= {f"{path}/param_groups/{at}": it for at, it in enumerate(vars(subject).get("param_groups", ()))}
            for prefix, holder in holders.items():
                if isinstance(holder, dict) and id(holder) not in seen:
                    seen.add(id(holder))
                    for key in filter(lambda key: type(key) is str, holder):
                        is_local = key in self._local.names or id(holder[key]) in self._local.ids
                        is_derived = self.is_fresh and key in scheduled_keys(holder)
                        if not is_local and key not in _NEVER and not is_derived:
                            yield f"{prefix}/{key}", Setting(subject, holder, key)

    def _bound_numbers(self, subject: object) -> dict[str, Any]:
        """Those of a scheduler's partials. Each schedule of transformers is a `LambdaLR` with one."""
        values = () if isinstance(subject, torch.optim.Optimizer) else leaves("", vars(subject))
        return {
            f"{path[1:]}/{key}": number
            for path, function in values
            if isinstance(function, functools.partial)
            for key, number in (*enumerate(function.args), *function.keywords.items())
            if type(number) in (int, float) and key not in self._local.names
        }


def _saved(settings: Mapping[str, str]) -> dict[str, str]:
    return {name: text for name, text in settings.items() if name != _RARE}


def _arguments(kind: type) -> set[str]:
    """Of its constructor and those of its bases, to which it may pass `**kwargs`."""
    constructors = [vars(each).get("__init__") for each in kind.__mro__]
    return {name for it in constructors if inspect.isfunction(it) for name in inspect.signature(it).parameters}


def scheduled_keys(group: Mapping[str, Any]) -> list[str]:
    """The entries of a group that one of PyTorch's schedulers sets in every step."""
    if "params" not in group:
        return []
    keys = (["lr"] if "initial_lr" in group else []) + (["momentum", "betas"] if "max_momentum" in group else [])
    return [key for key in keys if key in group]


def _is_fresh(subject: Any) -> bool:
    """Whether it is as its constructor has left it."""
    if isinstance(subject, LRScheduler):
        return bool(getattr(subject, "last_epoch", 0) <= 0)
    if not isinstance(subject, torch.optim.Optimizer):
        return True
    # Adagrad makes its entries at once.
    return not vars(subject).get("_opt_called") and all(entry.get("step", 1) == 0 for entry in _entries(subject)[:1])


def _progress(subjects: Iterable[Any]) -> str:
    """Tells two checkpoints of one run apart, by the schedulers' counts and by a parameter's count or first moments."""
    marks: list[object] = []
    for subject in subjects:
        marks.append(_text(vars(subject).get("last_epoch")))
        for entry in _entries(subject)[:1]:
            values = [entry["step"]] if "step" in entry else entry.values()
            marks += [
                it.reshape(-1)[:4].tolist() if type(it) is torch.Tensor and not it.is_sparse else _text(it)
                for it in values
            ]
    return str(marks)


def _entries(optimizer: object) -> list[dict[str, Any]]:
    state = vars(optimizer).get("state")
    return [each for each in state.values() if isinstance(each, dict) and each] if isinstance(state, dict) else []


def _without_tensors(value: Any) -> object:
    """Gives a tensor of one element as the number that the program wrote, before it was rounded."""
    if type(value) in (list, tuple):
        return list(map(_without_tensors, value))
    if isinstance(value, torch.Tensor) and value.numel() == 1:
        return float(f"{value.item():.7g}") if value.dtype == torch.float32 else value.item()
    return value


def _short_text(value: object) -> str | None:
    text = _text(value)
    if text is None or len(text) <= _LONGEST_TEXT:
        return text
    return f"{text[:_LONGEST_TEXT]}... (digest {hashlib.blake2b(text.encode(), digest_size=8).hexdigest()})"


def _text(value: object) -> str | None:
    """`None` unless it is made of numbers and strings. Equal values of other types get the same text."""
    if isinstance(value, np.generic):
        value = value.item()
    if type(value) is float and math.isfinite(value) and value == int(value):
        return repr(int(value))
    if isinstance(value, int | float | str | None):
        return repr(value)
    if not isinstance(value, list | tuple | dict):
        return None
    items = []
    for item in value.items() if isinstance(value, dict) else value:
        if (text := _text(item)) is None or _is_an_address(item):
            return None
        items.append(text)
    return f"[{', '.join(sorted(items) if isinstance(value, dict) else items)}]"


def _is_an_address(value: object) -> bool:
    """An optimizer may keep something under the `id` of a parameter."""
    return type(value) is int and value >= 1 << 40
