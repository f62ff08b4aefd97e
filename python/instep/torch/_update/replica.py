"""The replicated state of a PyTorch run, and the one function that changes it."""

import functools
import itertools
import warnings
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Protocol

import torch
from torch.amp.grad_scaler import GradScaler

from ..._arrays.tensors import Array, wait_for_device
from ..._checks.local import Local
from ..._checks.outside import Outside
from ..._errors import UsageError
from ..._replica import Stateful, Update
from ..._step import Step
from .._attributes import Objects, hooks_of
from .._checks import rehearsal
from .._checks.constants import Constants
from .._checks.first_values import check_processes_begin_alike
from .._checks.guard import Guard
from .._checks.unsaved_averages import Averages
from .._devices import device_state
from .._devices.placement import Devices
from .._devices.transfers import Sender
from .._format_4 import Format4, Program
from .._groups.fsdp import Sharding
from .._program.optimizers import Order, are_portable, is_stock
from .._program.schedulers import check_all_are_saved, is_scheduler, step_scheduler
from .._program.trees import by_name
from .._program.wire import CHECKS_ON_APPLY, HOLDS_SCHEDULE, LEFT, LOCAL_STEPS, LOOP, SCHEDULE_ORIGIN, UNCOMPILED, USED
from .._program.wrappers import Wrapper, without_accelerates_count
from .._sampling.arguments import Sampling
from .._state.arithmetic import Arithmetic, uncompiled
from .._state.extras import sort_out
from .._state.freezing import Freezing
from .._state.savepoint import Savepoint
from .._state.tree import State
from .optimized_model import Trained
from .results import Results, check_gradients_are_not_held
from .stepping import Stepping, can_back_off, clip_average

_OTHER_STRUCTURE = (
    "on_apply has added, removed or renamed {name} in the model, so no worker could load the state any more\n"
    "hint: register parametrizations, pruning masks and buffers before join(), and remove them after the job is closed"
)
_UNDONE = (
    "on_apply is undone in step {step}, whose gradient is not finite, since it added a NaN or an infinity to {names}\n"
    "hint: test job.skipped there, and let a record keep None in place of such a number"
)


class Counters(Protocol):
    """A trainer's counts of steps and epochs, which are no part of the state, since they follow from the step."""

    def count_for_optimizers(self, step: int) -> None: ...

    def count_for_schedulers(self, step: int) -> None: ...

    def scheduled_steps(self, last: int) -> Mapping[str, Sequence[int]]:
        """The steps up to `last` that move each of its schedulers in `extra_state`, by their names in the state."""


class Training(Trained):
    def __init__(
        self,
        model: torch.nn.Module,
        stepping: Stepping,
        *,
        extra_state: Mapping[str, object],
        on_apply: Callable[[Update], object] | None,
        local: Sequence[object] = (),
        start_step: int = 0,
        sharding: Sharding | None = None,
    ) -> None:
        optimizers, schedulers, scaler = stepping.optimizers, stepping.schedulers, stepping.scaler
        declared = Local(local)
        program = Program(model, optimizers, schedulers, extra_state, declared, on_apply is not None)
        self._instep_owners = [model, *optimizers]
        self._instep_has_guard = True
        self._instep_device_reader = device_state
        super().__init__(model, stepping, declared, sharding)
        self._instep_is_sharded = self.sharding.spans_processes
        self.results = Results(self.parameters)
        self._instep_uploader = self.results.uploader
        self.on_apply = on_apply
        self.counters: Counters | None = None
        self.before_clipping: Callable[[Update], bool] | None = None
        """A trainer's look at the averaged gradient. It returns whether the job is to clip that."""
        self.local_steps: int | None = None
        """With how many local steps the job has taken its own, if any."""
        self.schedule_origin: int | None = None

        self._names = self._tree.saved_names
        self._runs_own_code = program.runs_own_code()
        self.sender = Sender()
        self.sampling = Sampling()
        is_fused = all(group.get("fused") for optimizer in optimizers for group in optimizer.param_groups)
        self._arithmetic = Arithmetic(
            self._device,
            is_only_fused=is_fused and not self._runs_own_code,
            is_portable=are_portable(self._layers),
            may_draw=not self.sharding.spans_processes,
        )
        self._apply_uncompiled = uncompiled(Training._apply)
        self.may_have_compiled = False
        """Whether the last step was an earlier release's, which ran whatever the program had compiled."""
        self.freezing = Freezing(self.parameters)
        self.state = self._make_state(program, start_step)
        self._wait_for_devices()

        objects = self.state.objects
        check_gradients_are_not_held(self.parameters, objects.save().arrays)
        held = [it for path, it in (objects.outsiders | objects.at_join).items() if path.startswith("optimizer")]
        custom = [layer for layer in self._layers if not is_stock(layer)]
        timed = rehearsal.code_with_a_clock(custom, held) if custom else set()
        self._reads_a_clock = bool(timed)
        self._rehearsals = rehearsal.Rehearsals(self.state, model, self._device, timed)
        self._fixed_roots = objects.outsiders | objects.owners | {"on_apply": on_apply}
        # Pruning makes a module's masked weight anew in every step.
        scratch = Local([*declared.items, *filter(None, [scaler]), *self._masked_names()])
        self._outside = Outside(
            self._roots, self.state.places, self.state.read_by_state_dict, scratch, spares_first_values=False
        )
        self.guard = Guard(self._tree, self._innermost, scaler, self.state, declared.names, self.leftovers)
        self.averages = Averages(model, self.parameters, self.optimizers[0], self.state.state_dict)
        self.checks.add(self.guard, self.averages)
        self._wrap(stepping)
        # A scheduler may hold a wrapper, which that has changed.
        self.guard.remember()

    def _make_state(self, program: Program, start_step: int) -> State:
        extras, plain = sort_out(program.extra_state, self._layers, self.buffers)
        schedulers = by_name("scheduler", self._schedulers)
        owners = {**by_name("optimizer", self.optimizers), **schedulers, **plain}
        unchanged: dict[str, Stateful] = {"arithmetic": self._arithmetic, "usage": self.usage}
        unchanged |= {} if self.scaler is None else {"scaler": self.scaler}
        parts: dict[str, Stateful] = {"order": Order(self.parameters, self._layers), **unchanged}
        parts |= {"freezing": self.freezing, "leftovers": self.leftovers}
        parts["constants"] = Constants(self._tree, program.local)
        devices = Devices(list(self.parameters.values()), self._layers)
        return State(
            self.model,
            self.buffers,
            objects=Objects(owners, self.model, list(self.parameters.values()), program.local, devices),
            devices=devices,
            schedulers=[*schedulers, *(name for name, it in plain.items() if is_scheduler(it, self._layers))],
            extras=extras,
            parts=parts,
            format_4=functools.cache(
                lambda: Format4(program, self.parameters, self.freezing, unchanged, reads_a_clock=self._reads_a_clock)
            ),
            local=program.local,
            start_step=start_step,
            runs_own_code=self._runs_own_code,
        )

    def check_schedulers(self, local_optimizers: Sequence[Any] = (), local_schedulers: Sequence[Any] = ()) -> None:
        def saved() -> list[object]:
            return [part.state_dict() for part in self.state.extras.values()]

        objects = self.state.objects
        held = objects.save().paths.keys() | set(map(id, objects.at_join.values()))
        held |= set(map(id, local_schedulers))
        check_all_are_saved(self.averages.search, [*self._layers, *local_optimizers], held, saved)

    def close(self) -> None:
        super().close()
        self.results.close()
        self.averages.search.close()

    def state_dict(self) -> dict[str, Any]:
        local = {"local_steps": self.local_steps} if self.local_steps else {}
        local |= {} if self.schedule_origin is None else {"schedule_origin": self.schedule_origin}
        with self.leftovers.hidden():
            return self.state.state_dict() | local | self.sampling.state_entries() | self.freezing.state_entries()

    def load_state_dict(self, state: dict[str, Any]) -> None:
        with self.leftovers.hidden():
            self.state.load_state_dict(state)
        self.sampling.load_entries(state)
        self.freezing.load_entries(state)
        self.local_steps, self.schedule_origin = state.get("local_steps"), state.get("schedule_origin")
        # They were those of a step that is not this state's last, and that the job may have given up.
        self.grad_norm, self.skipped = None, False
        self._outside.note_load()
        self._wait_for_devices()
        self.guard.remember()

    def _wait_for_devices(self) -> None:
        """The program's code may have left work on another stream, or a copy to the host, which no read waits for."""
        for device in set(self.state.devices.of_parameters):
            wait_for_device(device)

    def _instep_devices(self, arrays: Mapping[str, Array]) -> Mapping[str, torch.device]:
        return self.state.devices.in_snapshot(arrays)

    def _instep_parameter_of(self, name: str) -> torch.Tensor | None:
        number = self.state.devices.parameter_of(name)
        return None if number is None else list(self.parameters.values())[number]

    def _instep_check_processes_begin_alike(self) -> None:
        with self.leftovers.hidden():
            check_processes_begin_alike(self.state, self.model, is_sharded=self._instep_is_sharded)

    def _instep_explain_drift(self) -> str | None:
        return self.state.schedule_functions.explain_drift()

    def _instep_ties(self) -> dict[str, Any]:
        return self.state.with_ties()

    def _instep_set_layout(self, is_format_4: bool) -> None:
        self.state.is_format_4 = is_format_4

    def _instep_note_difference(self, difference: str | None) -> None:
        self.state.difference = difference

    def begin_step(self, step: Step) -> bool:
        """Prepares the model for an attempt. Returns `False` if that is refused already."""
        goes_on = self.state.begin_step(step, self.counters.scheduled_steps if self.counters else lambda _: {})
        if goes_on is not None:
            self.guard.remember()
            if not goes_on:
                return False
        self.buffers.reset()
        self.freezing.begin_step(step.number)
        self.sampling.begin_step(step, has_trained=self.has_trained(), adopts=self.state.adopts_in(step))
        self.checks.begin_step(step.number)
        return True

    def apply(self, update: Update) -> None:
        self.may_have_compiled = UNCOMPILED not in update
        self.sharding.begin_apply(update)
        with self.leftovers.hidden(), self.collectives.in_apply():
            if self.may_have_compiled:
                self._apply(update)
            else:
                self._apply_uncompiled(self, update)

    def _apply(self, update: Update) -> None:
        if self.counters:
            self.counters.count_for_optimizers(update.step)
        is_amended = self.state.begin_apply(update)
        if is_amended:
            self._outside.note_load()
            self.guard.remember()
        self.guard.suspend()
        is_format_4 = self.state.is_format_4 = LEFT not in update
        # The first steps may be skipped, while a scaler backs off.
        is_first = is_amended or not self.usage.has_stepped
        arithmetic = self._arithmetic.as_the_job(update.step)
        with arithmetic, self.averages.applying(), self.leftovers.with_hint():
            scaler = self._take_results(update)
            with self._outside.watching(update.step), self.freezing.watching() as changed_flags:
                varying = self._optimize(update, is_first=is_first)
                if scaler is not None:
                    scaler.update()
                with without_accelerates_count():
                    self._after_the_optimizers(update)
                # Stock code keeps to the current stream, so the hash is prepared while the device is still busy.
                if self._runs_own_code or self._hooks():
                    self._wait_for_devices()
            if varying is not None:
                raise rehearsal.not_repeatable(varying)
            if is_format_4:
                self.state.format_4().end_step(update.step, changed_flags)
            for parameter in self.parameters.values():
                parameter.grad = None
        self.state.end_apply(update)
        self.guard.remember()

    def _take_results(self, update: Update) -> GradScaler | None:
        """Gives the model the step's gradients, flags and buffers. Returns the scaler if it must be updated."""
        rows = update[USED][:, : len(self.parameters)]
        # Averaged zeros are not the same as no gradient: AdamW would decay the weight and count the step.
        gradients, is_finite = self.results.assign(update, rows[0])
        self.usage.record(update.step, rows[0])
        self.sampling.apply(update)
        if LOCAL_STEPS in update:
            self.local_steps = update[LOCAL_STEPS].item()
        if SCHEDULE_ORIGIN in update:
            self.schedule_origin = update[SCHEDULE_ORIGIN].item()
        self.usage.passes.record(rows[3:])
        if self.state.is_format_4:
            self.state.format_4().begin_step(update.step, update[USED][1:3])
        else:
            self.freezing.apply(rows[1:3], update[LOOP])
            self.leftovers.apply(update[LEFT])
        scaler = self._unscale_and_clip(gradients, is_finite=is_finite, clips=self.before_clipping is None)
        self.results.wait()
        # As in plain PyTorch, the optimizers, their hooks and the schedulers see the step's buffers.
        self.buffers.apply(update, is_skipped=self.skipped)
        self._mask_weights()
        if self.before_clipping is not None and self.before_clipping(update) and self._clip_grad_norm is not None:
            gradients = [each.grad for each in self.parameters.values() if each.grad is not None]
            self.grad_norm = clip_average(gradients, self.optimizers, self._clip_grad_norm)
        return scaler

    def _instep_can_back_off(self) -> bool:
        return can_back_off(self.scaler)

    def _optimize(self, update: Update, *, is_first: bool) -> str | None:
        """Returns the name of something that a rehearsal has shown to vary."""
        step_all = functools.partial(self._step_optimizers, update.step)
        if self.skipped:
            return None
        if self.state.is_format_4:
            with self.state.format_4().optimizing():
                for optimizer in self.optimizers:
                    optimizer.step()
            return None
        self.usage.has_stepped = True
        if not self._reads_a_clock:
            step_all()
            return None
        return self._rehearsals.step(step_all, is_first=is_first, is_replayed=update.replayed)

    def _step_optimizers(self, step: int) -> None:
        for (name, wrapper), parameters in zip(self._wrappers.items(), self.stepped, strict=True):
            if not wrapper.step() and not self.guard.has_changed(name, parameters) and wrapper.has_gradients():
                raise wrapper.skipping_error(step)

    def _after_the_optimizers(self, update: Update) -> None:
        if self.counters:
            self.counters.count_for_schedulers(update.step)
        holds = update[HOLDS_SCHEDULE].tolist() if self.skipped and HOLDS_SCHEDULE in update else [False]
        for scheduler, is_held in zip(self._schedulers, itertools.cycle(holds)):
            if not is_held:
                step_scheduler(scheduler)
        self.buffers.keep_changes(drops_singular_vectors=self.state.is_format_4)
        if self.on_apply is not None:
            # A trainer's own keeps records of the losses and the norm. It calls the program's by `call_on_apply`.
            (self._call if self.counters else self.call_on_apply)(self.on_apply, update)
        self._check_has_same_parameters()

    def call_on_apply(self, on_apply: Callable[[Update], object], update: Update) -> None:
        """Undoes it if it lets a skipped step's numbers into the state. The scaler and the schedulers have moved on."""
        if not (self.skipped and CHECKS_ON_APPLY in update):
            self._call(on_apply, update)
            return
        parts: dict[str, Stateful] = {} if self.scaler is None else {"scaler": self.scaler}
        before = Savepoint(self.model, self.buffers, self.state.objects, parts | self.state.jobs_extras())
        self._call(on_apply, update)
        if names := before.spoilt_entries():
            before.restore()
            warnings.warn(_UNDONE.format(step=update.step, names=", ".join(names[:3])), stacklevel=1)

    def _call(self, on_apply: Callable[[Update], object], update: Update) -> None:
        """The model's own buffers are scratch, so the callback is given the state's, and its changes are kept."""
        self.buffers.reset()
        on_apply(update)
        names = self._tree.current().saved_names
        if names is not self._names and (odd := names ^ self._names):
            raise UsageError(_OTHER_STRUCTURE.format(name=min(odd)))
        self.buffers.adopt()
        self.buffers.reset()

    def _roots(self) -> dict[str, object]:
        """What a step can reach."""
        return self._fixed_roots | {f"the optimizer's hook {index}": hook for index, hook in enumerate(self._hooks())}

    def _hooks(self) -> list[object]:
        return [hook for layer in self._layers for hook in hooks_of(layer) if not isinstance(hook, Wrapper)]
