"""All that a PyTorch job saves, as one tree.

| key | holds |
| --- | --- |
| `model` | the model's `state_dict` |
| `objects`, `inventory`, and a key for each array | optimizers, schedulers and the plain parts of `extra_state` |
| `extra/NAME` | any other part of `extra_state`. `parts` lists those |
| `scaler`, `order`, `arithmetic`, `freezing`, `usage`, `leftovers`, `constants`, `settings` | the class of that name |
| `devices` | where the tensors lie, if the model has been on an accelerator (`_devices/placement.py`) |
| `amended` | whether the job saves other things now than it began with (`amendments.py`) |
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler

from ..._arrays.tensors import Layout, adopt_layouts, overlapping
from ..._arrays.view import is_distributed
from ..._checks.local import Local
from ..._errors import StateMismatch
from ..._replica import Stateful, Update
from ..._state.places import Places, places
from ..._step import Step
from .._attributes import Objects, Saved
from .._devices.placement import Devices
from .._format_4 import Format4
from .._program.trees import leaves, with_copied_containers
from .._program.wire import AMENDMENT
from . import amendments
from .adoption import Adoption, ScheduledSteps
from .amendments import Amendment
from .buffers import Buffers
from .extras import Extra, check_same_tensors
from .references import load_model
from .schedule_functions import ScheduleFunctions
from .settings import Settings, adoption_hint, is_rare_scheduler

_MODEL = "model"


class State:
    def __init__(
        self,
        model: torch.nn.Module,
        buffers: Buffers,
        *,
        objects: Objects,
        devices: Devices,
        schedulers: Sequence[str],
        extras: Mapping[str, Extra],
        parts: Mapping[str, Stateful],
        format_4: Callable[[], Format4],
        local: Local,
        start_step: int,
        runs_own_code: bool,
    ) -> None:
        """
        Args:
            schedulers: The names of those among the owners of `objects`.
            parts: The adapter's own, and the scaler.
            format_4: Returns the layout of a job that an earlier version has saved.
        """
        self._model = model
        self._buffers = buffers
        self.objects = objects
        self.devices = devices
        self.extras = dict(extras)
        self._jobs_extras = sorted(extras)
        subjects = {path: it for path, it in objects.at_join.items() if _has_settings(path, it, schedulers)}
        stepped = sum(name.startswith("scheduler") for name in schedulers)
        rare = sum(map(is_rare_scheduler, objects.owners))
        self._settings = Settings(subjects, stepped, local, may_steps_change_groups=runs_own_code, rare=rare)
        self.schedule_functions = ScheduleFunctions(subjects)
        own = [name for name in schedulers if name in subjects]
        self._adoption = Adoption(
            self._settings, subjects, own, [it for it in own if it.startswith("scheduler")], start_step
        )
        self._parts = {**parts, "settings": self._settings}
        self.format_4 = format_4
        self.is_format_4 = False
        self.difference: str | None = None
        """How the arrays with which this worker joined differ from those that the job began with."""
        self._own_tied_rates = self._tied_rates()
        self._is_amended = False
        self._is_checked = False
        """Whether the program has been found to be the job's since the last load."""
        self.loads = self.steps_since_load = 0
        self._has_applied = False
        self._held: tuple[dict[str, Any], Saved] | None = None
        """The job's state while the optimizers already have the settings that a step is to adopt."""

    def jobs_extras(self) -> dict[str, Extra]:
        return {name: self.extras[name] for name in self._jobs_extras}

    def state_dict(self) -> dict[str, Any]:
        model = {_MODEL: self._buffers.model_state()}
        if self._held is not None:
            return self._held[0] | model
        if self.is_format_4:
            return model | self.format_4().state_dict()
        saved = self.objects.save()
        parts = {name: part.state_dict() for name, part in (*self._parts.items(), *self.jobs_extras().items())}
        index = {"parts": sorted(parts), "inventory": self.objects.inventory, "amended": self._is_amended}
        return model | parts | index | {"objects": dict(saved.texts)} | saved.arrays | self.devices.state_entries()

    def load_state_dict(self, state: dict[str, Any]) -> None:
        difference, self.difference = self.difference, None
        self._held, self._is_checked, self.steps_since_load = None, False, 0
        self.loads += 1
        self.is_format_4 = "objects" not in state
        self._is_amended = state.get("amended", True)
        self.devices.load_entries(state)
        try:
            self._load(state)
            may_differ = self._is_amended or bool(self._additions()) or self.objects.has_new_locals()
            may_differ |= self._settings.lacks_the_jobs_checkpoint()
            may_differ |= not self.is_format_4 and self._tied_rates() != self._own_tied_rates
        except StateMismatch as error:
            if difference is None or self._is_amended or "another model" not in str(error):
                raise
            may_differ = False
        if self._has_applied and (additions := self._additions()):
            raise StateMismatch(
                f"the job's snapshot does not have {additions[0]} yet, and this worker's steps may have changed it\n"
                "hint: start the worker again"
            )
        if difference is not None and not may_differ:
            raise StateMismatch(f"this worker has another model than the job: {difference}")

    def _tied_rates(self) -> set[frozenset[str]]:
        """The places that hold one tensor as a rate. Loading a checkpoint parts them, and may leave no other sign."""
        arrays = self.objects.first_arrays().items()
        return set(map(frozenset, overlapping({path: Layout.of(it) for path, it in arrays if _may_be_a_rate(it)})))

    def _load(self, state: dict[str, Any]) -> None:
        check_same_tensors(_MODEL, self._buffers.model_state(), state[_MODEL])
        if self.is_format_4:
            self.format_4().load_state_dict(state)
            self._jobs_extras = sorted(self.extras.keys() & state.keys())
            self._settings.take_from_format_4()
        else:
            self._load_parts(state)
        # The state holds shadows of the buffers, which must stay apart from them.
        adopt_layouts(self._model, state[_MODEL], with_buffers=False)
        load_model(self._model, state[_MODEL], self.objects.at_join)
        self._buffers.adopt()
        self.schedule_functions.note_load()

    def _load_parts(self, state: dict[str, Any]) -> None:
        self._check_names([*state["parts"], *self.objects.owners_in(state["inventory"])])
        self._jobs_extras = sorted(self.extras.keys() & state["parts"])
        for name, part in *self._parts.items(), *self.jobs_extras().items():
            part.load_state_dict(state[name])
        self._settings.note_owners(self.objects.owners_in(state["inventory"]))
        classes = self._settings.other_code()
        if optimizers := [name for name in classes if name.startswith("optimizer")]:
            raise self._settings.error(optimizers, "another optimizer takes a new job, which may begin with an export")
        self.objects.load(state["inventory"], state["objects"], state)
        if not classes:
            self.objects.check_none_is_missing()

    def _check_names(self, jobs: Sequence[str]) -> None:
        """A program may have more in `extra_state` than the job, and nothing less. Its schedulers count as settings."""
        ours = {*self._parts, *self.extras, *self.objects.owners}
        names = (
            it for it in ours.symmetric_difference(jobs) if not (it.startswith("scheduler") or is_rare_scheduler(it))
        )
        if odd := {name for name in names if name in jobs or not name.startswith("extra/")}:
            raise StateMismatch(
                f"only one of this worker and the job has: {', '.join(sorted(odd))}\n"
                "hint: give join() every part that the job has. Only extra_state= may gain one"
            )

    def _additions(self) -> list[str]:
        return sorted(self.extras.keys() - self._jobs_extras) + self.objects.additions()

    def adopts_in(self, step: Step) -> bool:
        """Whether `--adopt-settings` names the step before this one."""
        return self._adoption.step == step.number - 1

    def begin_step(self, step: Step, scheduled_steps: ScheduledSteps) -> bool | None:
        """Refuses other settings, or submits an amendment. It is called once the worker has caught up.

        Returns:
            `None` if there is nothing to amend, and otherwise whether the attempt goes on.
        """
        if self._is_checked:
            return None
        self._release()
        adopts = self.adopts_in(step)
        if not adopts:
            self._refuse_settings(self._settings.differing(), step.number - 1)
        jobs = with_copied_containers(self.state_dict()) if adopts or self.is_format_4 or self._additions() else None
        if jobs is None:
            self._is_checked = True
            return None
        before, changes = self.objects.save(), self._settings.differing() + self._additions()
        rates = [(it, it.clone()) for it in before.arrays.values() if _may_be_a_rate(it)]
        if adopts:
            self._adoption.adopt(scheduled_steps(step.number - 1))
            if not (changes or self.is_format_4) and self._has_same_rates(before, rates):
                self.objects.undo(before)
                self._is_checked = True
                return True
            self._held = jobs, before
        amendment = self._amendment({id(leaf) for _, leaf in leaves("", jobs)})
        # They are part of the job's state until the step is applied.
        for tensor, value in rates if adopts else ():
            tensor.data.copy_(value)
        return amendments.submit(step, amendment, self.steps_since_load, ", ".join(changes) or "new settings")

    def _has_same_rates(self, before: Saved, tensors: list[tuple[torch.Tensor, torch.Tensor]]) -> bool:
        if not all(torch.equal(tensor, value) for tensor, value in tensors):
            return False
        texts = self.objects.save().texts
        return all(texts[name] == text for name, text in before.texts.items() if name.startswith("optimizer"))

    def _refuse_settings(self, names: list[str], step: int) -> None:
        if names:
            raise self._settings.error(names, adoption_hint(step))

    def _amendment(self, jobs_arrays: set[int]) -> Amendment:
        with self.objects.with_additions():
            saved, inventory = self.objects.save(), self.objects.inventory
        new = {name: part.state_dict() for name, part in self.extras.items() if name not in self._jobs_extras}
        extras = self.objects.encode(new)
        arrays = {name: it for name, it in saved.arrays.items() if id(it) not in jobs_arrays}
        arrays |= {name: it.clone() for name, it in saved.arrays.items() if _may_be_a_rate(it)}
        records = {"settings": self._settings.amended(), "constants": self._parts["constants"].state_dict()}
        return Amendment(inventory, saved.texts, extras.texts, records, arrays | extras.arrays)

    def begin_apply(self, update: Update) -> bool:
        """Takes over the step's amendment. Returns whether it has one."""
        self._release()
        self.steps_since_load += 1
        self._has_applied = True
        if AMENDMENT not in update:
            if not self._is_checked:
                # Another kind of scheduler can't take the job's steps.
                self._refuse_settings(self._settings.other_code(), update.step - 1)
            return False
        amendment = Amendment.unpack(update[AMENDMENT])
        extras = sorted({*self._jobs_extras, *amendment.extras})
        self._check_names([*self._parts, *extras, *self.objects.owners_in(amendment.inventory)])
        with self.objects.with_additions():
            own = self.objects.save().arrays
        own = own | self.objects.encode({name: self.extras[name].state_dict() for name in amendment.extras}).arrays
        arrays = amendment.arrays_in(own)
        for name, record in amendment.records.items():
            self._parts[name].load_state_dict(record)
        self._settings.note_owners(self.objects.owners_in(amendment.inventory))
        self._refuse_settings(self._settings.other_code(), update.step)
        for name, tree in self.objects.decode(amendment.extras, arrays).items():
            self.extras[name].load_state_dict(tree)
        self.objects.load(amendment.inventory, amendment.objects, arrays)
        self._jobs_extras, self.is_format_4, self._is_amended, self._is_checked = extras, False, True, False
        return True

    def end_apply(self, update: Update) -> None:
        self.objects.end_step()
        if self.devices.are_recorded_in(update):
            parts = {name: part.state_dict() for name, part in self.jobs_extras().items()}
            of_modules = {name: it for name, it in self._buffers.model_state().items() if name.endswith("_extra_state")}
            self.devices.record(parts | {_MODEL: of_modules}, self.objects.save().arrays)

    def _release(self) -> None:
        """Gives the optimizers and schedulers the job's settings again."""
        if self._held is not None:
            self.objects.undo(self._held[1])
            self._held = None

    def with_ties(self) -> dict[str, Any]:
        """The entries of `state_dict` in which the program may hold a container twice, or keep a name for an array."""
        if self.is_format_4:
            return self.format_4().with_ties()
        own = {name: part.state_dict() for name, part in self.jobs_extras().items() if not part.is_module}
        return own | self.objects.first_arrays()

    def read_by_state_dict(self) -> dict[str, Any]:
        """What is not saved by its attributes, with the parts that the job does not have yet."""
        extras = {name: part.with_own_objects() for name, part in self.extras.items()}
        return extras | {_MODEL: self._model.state_dict(keep_vars=True)}

    def places(self) -> Places:
        """Every container, object and array that a step may change."""
        return places(self.read_by_state_dict()) | self.objects.places()


def _may_be_a_rate(value: object) -> bool:
    return isinstance(value, torch.Tensor) and value.numel() == 1 and not is_distributed(value)


def _has_settings(path: str, holder: object, schedulers: Sequence[str]) -> bool:
    if isinstance(holder, torch.optim.Optimizer | LRScheduler):
        return True
    is_in_scheduler = any(f"{path}/".startswith(f"{name}/") for name in schedulers)
    return is_in_scheduler and type(holder).__module__ not in ("builtins", "collections", "random")
