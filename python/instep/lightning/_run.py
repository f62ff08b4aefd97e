"""The loop that takes the place of Lightning's `_FitLoop.run`."""

import contextlib
import itertools
import os
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import torch
from lightning.pytorch.callbacks import Callback, Checkpoint, EarlyStopping, ProgressBar, Timer
from lightning.pytorch.trainer import call
from lightning.pytorch.utilities import rank_zero_only
from lightning.pytorch.utilities.model_helpers import is_overridden

from .._trainers.hooks import replaced, without_batches
from .._trainers.loader import MicroBatch, StepLoader, unsupported
from .._trainers.losses import Unsplittable
from .._trainers.meeting import Meeting
from .._trainers.members import call_site
from .._trainers.notes import Numbers, to_json
from .._trainers.run import KNOWN_LOCAL, Run
from .._trainers.saving import SavesAfterJob
from ..torch import Job, Step, join
from ._batch_end import has_own_hook, pass_buffers_on
from ._checkpoints import Checkpoints, pack_metrics, unpack_metrics
from ._collectives import BatchCollectives
from ._counts import RankCounts
from ._metrics import BEFORE_STEP, MAXIMA, SUMS, TrainingMetrics
from ._optimizing import AfterOptimizer
from ._outputs import Outputs, note_for_export
from ._torchmetrics import MetricStates

AFTER_BACKWARD = "on_after_backward", "on_train_batch_end"
_ARRIVALS = 4
"""How often the members wait for a slow one, which the leader leaves out after 5 s. A hung one must be removed soon."""
_HAS_IDLE, _GATHERS = "has idle member", "batch end gathers"
"""Of the last step, and of any step's last `on_train_batch_end`. As notes, they are known to a joiner too."""
_HAS_HOOK = "has batch end"
"""Whether the writer has its own `on_train_batch_end`."""
_SUMMING_UP = "on_train_epoch_end", "on_train_end"
_ENDING_VALIDATION = "on_validation_epoch_end", "on_validation_end"


def _is_monitoring(callback: object) -> bool:
    return isinstance(callback, Checkpoint | EarlyStopping)


def _is_collective(callback: object) -> bool:
    """These need every member, so their `on_train_batch_end` is called once a step, also on a worker with no batch."""
    return isinstance(callback, Checkpoint | Timer)


class Turn(NamedTuple):
    """The batches that the members of an attempt compute at the same time."""

    epoch: int
    """That of the membership."""
    number: int
    members: int
    batches_in_step: int


class FitRun(Run):
    def __init__(self, trainer: Any, counts: RankCounts) -> None:
        seed = int(os.environ.get("PL_GLOBAL_SEED", 0))
        batches = min(counts.count_on_all(trainer.num_training_batches), len(trainer.train_dataloader.batch_sampler))
        loader = StepLoader(trainer.train_dataloader, counts.global_batch, seed, batches)
        limits = trainer.max_steps, trainer.max_epochs * loader.steps_in_epoch
        last_step = min((limit for limit in limits if limit >= 0), default=None)
        super().__init__(trainer.lightning_module, loader, last_step, seed, trainer.strategy.local)
        self.checkpoints = Checkpoints(trainer, self)
        self.collectives = BatchCollectives()
        self.meeting: Meeting | None = None
        self.turn = Turn(0, 0, 1, 1)
        self._loss_scale = 1.0
        self._part: tuple[Step, int] | None = None
        """The step that is being computed, and the size of its present batch."""
        self._trainer = trainer
        self._loop = trainer.fit_loop.epoch_loop
        self._logs = trainer._logger_connector
        self._counts = counts
        self._metrics = TrainingMetrics(self._loop._results, trainer.lightning_module, self._gather)
        self._states = MetricStates(trainer)
        self._outputs = Outputs(trainer, self.checkpoints.inherited)
        self.callback_states = self._outputs.callback_states
        self.notes.latest = self._note_for_export = note_for_export(trainer.lightning_module)
        self._last_batch: tuple[int, tuple[Any, Any, int]] | None = None
        """A step, and the arguments of the `on_train_batch_end` that is due after it."""
        self._last_size = 1
        self.has_hook_after_step = has_own_hook(trainer)
        self._has_hook_gathered = False
        self._has_idle_member = False
        self._hook_called_after: int | None = None
        """The last step after which this worker has called `on_train_batch_end`."""
        self._first_steps: dict[int, int] = {}
        """The first step of the present membership, by its epoch."""
        self._has_loggers_open = False

    def _gather(self, name: str, own: object) -> list[Any]:
        return self.members.gather(name, own)

    def train(self) -> SavesAfterJob:
        stock = self._logs.log_metrics

        def log_metrics(metrics: dict[str, Any], step: int | None = None) -> None:
            place = {"epoch": self._trainer.current_epoch, "step": self._loop._batches_that_stepped}
            kept = place | metrics if step is None else dict(metrics)
            stock(metrics, step)
            if metrics and self._trainer.loggers:
                self.confirm_log(lambda: stock(kept, step))

        with self.checkpoints.installed(), replaced(self._logs, "log_metrics", log_metrics):
            return super().train()

    def end(self) -> None:
        self.checkpoints.end()
        folders = [getattr(each, "dirpath", None) for each in self._trainer.checkpoint_callbacks]
        folders += [self._trainer.default_root_dir, *(logger.save_dir for logger in self._trainer.loggers)]
        self.meeting = Meeting(self.members, self.job.worker, [os.fspath(each) for each in folders if each])

    def finish(self) -> None:
        """The job is closed by now, so the hooks may change the model."""
        self._call("on_train_end")
        call._call_strategy_hook(self._trainer, "on_train_end")

    def join(self) -> Job:
        trainer, loader = self._trainer, self.loader
        configs, (optimizer,) = trainer.lr_scheduler_configs, trainer.optimizers
        if any(config.reduce_on_plateau for config in configs):
            raise unsupported("ReduceLROnPlateau", "use a schedule that needs no metric")
        rare = [config for config in configs if (config.interval, config.frequency) != ("step", 1)]
        is_observed = is_overridden(BEFORE_STEP, trainer.lightning_module) or any(
            is_overridden(BEFORE_STEP, each, Callback) for each in trainer.callbacks
        )
        has_hook = is_observed or trainer.gradient_clip_algorithm == "value"
        if has_hook:
            optimizer.register_step_pre_hook(self._before_optimizer)
        # Lightning's handler would keep the job from seeing a notice.
        trainer._signal_connector.teardown()
        torch.set_grad_enabled(True)
        batches = self._counts.of_rank, self._counts.count_on_rank(loader.batches_in_epoch)
        own = self._before_optimizer, self, trainer, "_current_fx_name", *self._states.modules
        job = trainer.strategy.job = join(
            trainer.lightning_module,
            optimizer,
            scheduler=[config.scheduler for config in configs if config not in rare],
            scaler=getattr(trainer.precision_plugin, "scaler", None),
            clip_grad_norm=None if has_hook else trainer.gradient_clip_val or None,
            global_batch=loader.global_batch,
            micro_batch=loader.micro_batch,
            extra_state={"trainer": self.notes} | {f"scheduler {index}": it.scheduler for index, it in enumerate(rare)},
            on_apply=AfterOptimizer(self.notes, rare, loader.steps_in_epoch, batches),
            local=[*own, *KNOWN_LOCAL, *trainer.strategy.local],
        )
        return job

    def _before_optimizer(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        trainer = self._trainer
        with self.observing(BEFORE_STEP, optimizer) as is_due:
            if is_due:
                self._call(BEFORE_STEP, optimizer)
        algorithm = trainer.gradient_clip_algorithm or "norm"
        trainer.precision_plugin.clip_gradients(optimizer, trainer.gradient_clip_val or 0, algorithm)

    def _call(self, hook: str, *args: object, only: Callable[[object], bool] = lambda _: True) -> Any:
        """Calls the hook of the callbacks and then of the module, as far as `only` holds for them."""
        trainer, module = self._trainer, self._trainer.lightning_module
        guard = without_batches if hook in _SUMMING_UP and not self.samples_in_epoch() else contextlib.nullcontext
        outer, module._current_fx_name = module._current_fx_name, hook
        for callback in filter(only, trainer.callbacks):
            with guard(hook):
                getattr(callback, hook)(trainer, module, *args)
        result = None
        with guard(hook):
            result = call._call_lightning_module_hook(trainer, hook, *args) if only(module) else None
        module._current_fx_name = outer
        return result

    def set_writer(self, is_writer: bool) -> None:
        rank_zero_only.rank = self._trainer.strategy.global_rank = 0 if is_writer else 1
        self._has_loggers_open &= is_writer

    def _open_loggers(self) -> None:
        """Another writer may have added to their files since this worker last wrote."""
        if self.is_writer and not self._has_loggers_open:
            self._has_loggers_open = True
            self._outputs.open_loggers(is_resumed=self.job.applied > 0)

    def begin(self, step: int) -> None:
        self._open_loggers()
        if bar := self._trainer.progress_bar_callback:
            bar.enable() if self.is_writer else bar.disable()
        self._move_to(step, *self.loader.position_after(step))
        self._trainer.fit_loop.on_run_start()
        if not step:
            self._validate_inside(1)

    def begin_writing(self) -> None:
        self._open_loggers()
        if bar := self._trainer.progress_bar_callback:
            bar.enable()
        for hook in "on_train_start", "on_train_epoch_start":
            self._call(hook, only=lambda each: isinstance(each, ProgressBar))

    def _move_to(self, steps: int, epoch: int, batches: int) -> None:
        """Sets Lightning's counters, which a joiner would begin at zero, to so many steps and batches of the epoch."""
        loop, epochs = self._loop, self._trainer.fit_loop.epoch_progress
        in_epoch, done = map(self._counts.count_on_rank, (self.loader.batches_in_epoch, batches))
        for tracker, count in (
            (loop.automatic_optimization.optim_progress.optimizer.step.total, steps),
            (loop.batch_progress.current, done),
            (loop.batch_progress.total, epoch * in_epoch + done),
        ):
            vars(tracker).update(dict.fromkeys(vars(tracker), count))
        for tracker in epochs.current, epochs.total:
            vars(tracker).update(ready=epoch + 1, started=epoch + 1, processed=epoch, completed=epoch)
        loop.batch_progress.is_last_batch = batches == self.loader.batches_in_epoch
        loop._batches_that_stepped = steps

    def _enter_epoch(self, epoch: int) -> None:
        if epoch != self.epoch:
            with self.entering_epoch(epoch):
                self._call("on_train_epoch_start")

    def _batches_of(self, step: int) -> tuple[int, range]:
        """The step's epoch, and the indices of its batches there."""
        (earlier, start), (epoch, stop) = self.loader.position_after(step - 1), self.loader.position_after(step)
        return epoch, range(start if earlier == epoch else 0, stop)

    def begin_step(self, step: int) -> None:
        epoch, indices = self._batches_of(step)
        self._move_to(step - 1, epoch, indices.start)
        self._enter_epoch(epoch)

    def resume_epoch(self, step: int) -> None:
        epoch, indices = self._batches_of(step)
        self._open_loggers()
        self.checkpoints.begin_end_of_step(is_repeated=self._taken != step)
        self._move_to(step, epoch, indices.stop)
        self._enter_epoch(epoch)

    def is_in_batch(self) -> bool:
        return self._part is not None

    def scaled_loss(self, loss: torch.Tensor) -> torch.Tensor:
        if self._part:
            self.weigh_part(self._part[0], loss, self._part[1])
        return loss * self._loss_scale

    def compute(self, step: Step, batches: list[MicroBatch]) -> Numbers:
        epoch, _ = self.loader.position_after(step.number)
        self._make_up_for_hook(step)
        self._metrics.begin_step(step.number)
        self.collectives.begin_attempt()
        with self._states.attempt(self.members, step.membership):
            try:
                self._train_on_all(step, epoch, batches)
            except Unsplittable:
                # The next attempt must not count what this one has logged.
                self._metrics.take_batch(1)
                self._trainer.lightning_module._current_fx_name = None
                raise
            finally:
                self._part = None
        self.collectives.check(lambda own: self._gather(f"collectives {step.membership.epoch}", own))
        logged, states = self._metrics.numbers(), self._states.numbers(is_writer=self.is_writer)
        return Numbers([self._trainer.should_stop, *logged.sums, *states.sums], [*states.maxima, *logged.maxima])

    def _has_job_hook(self) -> bool:
        """The members' callbacks may differ, so all go by the writer's, unless its notes have not yet fitted."""
        if _HAS_HOOK not in self.notes.latest and not self.notes.is_complete:
            return self.has_hook_after_step
        return self.notes.latest.get(_HAS_HOOK) == "true"

    def _make_up_for_hook(self, step: Step) -> None:
        """All members must decide alike whether one of them may have skipped the last `on_train_batch_end`."""
        epoch, members, before = step.membership.epoch, len(step.membership.members), step.number - 1
        self._first_steps = {epoch: self._first_steps.get(epoch, step.number)}
        if not (self._has_job_hook() and before and members > 1):
            return
        if step.number <= self._first_steps[epoch] or self._most_shares(before) < members:
            pass_buffers_on(step, self._trainer.lightning_module, has_called_hook=self._hook_called_after == before)

    def _most_shares(self, step: int) -> int:
        """How many members this step has work for, at best."""
        loader, (_, indices) = self.loader, self._batches_of(step)
        if loader.is_accumulating:
            return len(indices)
        return min(loader.batch_size, loader.samples - indices.start * loader.batch_size)

    @contextlib.contextmanager
    def _ending_batch(self) -> Iterator[None]:
        """The members without a batch stay with those that call the hook, unless it is not expected to gather."""
        is_due = self._has_job_hook() and "true" in map(self.notes.latest.get, (_HAS_IDLE, _GATHERS))
        before = self.members.gatherings
        with self.members.accompanied() if is_due else contextlib.nullcontext():
            yield
        self._has_hook_gathered |= self.members.gatherings > before

    def await_turn(self, hook: str) -> bool:
        """Waits for the members that call this hook after a backward pass too. Returns whether to exchange values."""
        epoch, turn, members, batches = self.turn
        # A member's last `on_train_batch_end` follows the step.
        expected = min(members, batches - members * (turn + (hook == "on_train_batch_end")))
        # Members with fewer batches may be waiting for this one, to compare their earlier collectives.
        if expected < 2 or (expected < min(members, batches) and self.collectives.has_calls()):
            return False
        for _ in range(_ARRIVALS):
            if len(self._gather(f"arrival {epoch} {turn} {call_site()}", None)) >= expected:
                break
        return True

    def _train_on_all(self, step: Step, epoch: int, batches: list[MicroBatch]) -> None:
        weights, counts = self.weights(batches), self._counts
        is_empty_part = self.loader.is_splitting and all(batch.data is None for batch in batches)
        step.weight = 0 if is_empty_part else sum(weights)
        self._last_batch, members = None, len(step.membership.members)
        in_step = members if self.loader.is_splitting else len(self._batches_of(step.number)[1])
        shares = self._most_shares(step.number) if self.loader.is_accumulating or self.loader.is_splitting else 1
        self._has_idle_member = shares < members
        for turn, (batch, weight) in enumerate(zip(batches, weights, strict=True)):
            index, self.turn = self.loader.index_in_epoch(batch), Turn(step.membership.epoch, turn, members, in_step)
            # Where `global_batch` is that of one rank, a script may still take the workers for ranks.
            self.collectives.begin_batch(counts.index_on_rank(index) if counts.of_all > counts.of_rank else turn)
            self._move_to(step.number - 1, epoch, index + 1)
            # Lightning divides a loss by the script's accumulation also in an epoch's last step, which may have less.
            self._loss_scale = counts.count_on_rank(self.loader.batches_beside(batch)) * weight / sum(weights)
            seeded = self.seeded_for(batch, self._trainer.strategy.root_device)
            self._part = step, batch.size
            # Callbacks that act once a step ask this, and the writer may not have the step's last batch.
            with seeded, replaced(self._loop, "_should_accumulate", lambda batch=batch: batch is not batches[-1]):
                ended = self._train_on(batch.data, counts.index_on_rank(index), batch is batches[0])
                self._last_batch, self._part = (step.number, ended), None
                if batch is not batches[-1]:
                    self._call("on_train_batch_end", *ended, only=lambda each: not _is_collective(each))
                    self._logs.on_batch_end()
            self._metrics.take_batch(batch.size)
            self._last_size = batch.size

    def _to_device(self, batch: Any) -> Any:
        batch = self._trainer.precision_plugin.convert_input(batch)
        batch = self._trainer.lightning_module._on_before_batch_transfer(batch, dataloader_idx=0)
        return call._call_strategy_hook(self._trainer, "batch_to_device", batch, dataloader_idx=0)

    def _train_on(self, batch: Any, index: int, is_first: bool) -> tuple[Any, Any, int]:
        trainer = self._trainer
        if batch is None:
            self._loop._warning_cache.warn("train_dataloader yielded None, so that batch is skipped")
            self._logs.on_batch_start(None)
            return None, None, index
        batch = self._to_device(batch)
        self._logs.on_batch_start(batch)
        if self._call("on_train_batch_start", batch, index) == -1:
            raise unsupported(
                "ending an epoch from on_train_batch_start", "the job skips no sample. Set limit_train_batches"
            )
        arguments = self._loop._build_kwargs(OrderedDict(), batch, index)
        closure = self._loop.automatic_optimization._make_closure(arguments, trainer.optimizers[0], 0)
        if not is_first:
            closure._zero_grad_fn = None
        closure()
        result = closure.consume_result()
        return {} if result.loss is None else result.asdict(), batch, index

    def end_step(self, step: int, sums: list[float], *, must_stop: bool) -> bool:
        trainer, (_, indices) = self._trainer, self._batches_of(step)
        should_stop, *numbers = sums
        trainer.should_stop |= must_stop or should_stop > 0
        earlier = dict(self._logs._callback_metrics)
        self._loop._batches_that_stepped = step - 1
        own = self._last_batch[1] if self._last_batch and self._last_batch[0] == step else None
        self._logs.on_batch_start(own and own[1])
        self._metrics.end_step(step, numbers[:SUMS], numbers[-MAXIMA:])
        self._states.end_step(numbers[SUMS:-MAXIMA])
        with self._ending_batch(), self._states.unchanged_by("on_train_batch_end"):
            if own:
                self._call("on_train_batch_end", *own, only=lambda each: not _is_collective(each))
                self._hook_called_after = step
        self._metrics.end_batches(self._last_size, is_writer=self.is_writer)
        last = self._counts.index_on_rank(indices[-1])
        self._call("on_train_batch_end", *(own or ({}, None))[:2], last, only=_is_collective)
        self._logs.on_batch_end()
        self._logs.update_train_step_metrics()
        if self._is_validation_due(step, indices):
            self._validate()
        self._loop._batches_that_stepped = step
        if indices.stop == self.loader.batches_in_epoch or step == trainer.max_steps or self._is_stopping():
            with self._metrics.ending_epoch():
                self._end_epoch(earlier)
        self.checkpoints.repeat_saves()
        self._validate_inside(step + 1)
        return self._is_stopping()

    def _is_stopping(self) -> bool:
        return bool(self._trainer.should_stop and self._trainer.fit_loop._can_stop_early)

    def _validation_points(self, step: int) -> list[int]:
        """The counts of a rank's batches in the epoch, among this step's, after which Lightning would validate."""
        trainer, (epoch, indices) = self._trainer, self._batches_of(step)
        in_epoch, start, stop = map(
            self._counts.count_on_rank, (self.loader.batches_in_epoch, indices.start, indices.stop)
        )
        earlier = epoch * in_epoch if trainer.check_val_every_n_epoch is None else 0
        return [count for count in range(start + 1, stop + 1) if (earlier + count) % trainer.val_check_batch == 0]

    def _is_validation_due(self, step: int, indices: range) -> bool:
        is_due = self._counts.count_on_rank(indices.stop) in self._validation_points(step)
        return bool(self._loop._should_check_val_epoch() and (is_due or self._is_stopping()))

    def _validate_inside(self, step: int) -> None:
        """A validation inside an accumulation sees the weights from before that step, so it is done before it."""
        trainer, (epoch, indices) = self._trainer, self._batches_of(step)
        is_past_end = self._last_step is not None and step > self._last_step
        if is_past_end or not trainer.enable_validation or (epoch + 1) % (trainer.check_val_every_n_epoch or 1):
            return
        for count in self._validation_points(step):
            if count == self._counts.count_on_rank(indices.stop) or self._is_stopping():
                return
            earlier = dict(self._logs._callback_metrics)
            self.begin_step(step)
            self._move_to(step - 1, epoch, self._counts.count_on_all(count))
            self._validate()
            if self._is_stopping():
                with self._metrics.ending_epoch():
                    self._end_epoch(earlier)

    def _validate(self) -> None:
        """Every member validates on all of the data, so any metric and any hook sees what one process would."""
        is_first_batch = self._logs._first_loop_iter
        self._trainer.validating = True
        loop, stock = self._loop.val_loop, self._loop.val_loop._on_evaluation_end

        def end_with_the_writers_metrics() -> None:
            """Devices and generators that no seed reaches make the workers' differ, and callbacks decide by them."""
            own = pack_metrics(self._logs.callback_metrics)
            theirs = self.members.once("validation", lambda: own)
            differing = unpack_metrics({name: it for name, it in theirs.items() if tuple(it) != own.get(name)})
            self._logs._callback_metrics.update(differing)
            for _, result in loop._results.valid_items():
                result._computed = differing.get(result.meta.name, result._computed)
            stock()

        device = self._trainer.strategy.root_device
        with self.evaluating(device), contextlib.ExitStack() as stack:
            stack.enter_context(replaced(loop, "_on_evaluation_end", end_with_the_writers_metrics))
            owners = self._trainer.lightning_module, *(it for it in self._trainer.callbacks if not _is_monitoring(it))
            for owner, hook in itertools.product(owners, () if self.samples_in_epoch() else _ENDING_VALIDATION):
                if is_overridden(hook, owner):
                    stack.enter_context(replaced(owner, hook, without_batches(hook)(getattr(owner, hook))))
            loop.run()
        self._outputs.keep_metrics()
        self._trainer.training = True
        self._logs._first_loop_iter = is_first_batch

    def _end_epoch(self, earlier: dict[str, Any]) -> None:
        """As `_FitLoop.on_advance_end`, less the schedulers. `earlier` are the metrics from before this step's end."""
        progress, logs = self._trainer.fit_loop.epoch_progress, self._logs
        logs.epoch_end_reached()
        progress.increment_processed()
        self._call("on_train_epoch_end", only=lambda each: not _is_monitoring(each))
        has_batches = self._metrics.reduce_epoch_hooks(self.samples_in_epoch())
        monitoring = filter(_is_monitoring, self._trainer.callbacks)
        due = [each for each in monitoring if has_batches or self._can_judge(each, earlier)]
        self._call("on_train_epoch_end", only=due.__contains__)
        logs.on_epoch_end()
        self._loop._batches_that_stepped -= 1
        logs.update_train_epoch_metrics()
        self._loop._batches_that_stepped += 1
        progress.increment_completed()
        self._outputs.keep_metrics()

    def _can_judge(self, callback: Any, earlier: dict[str, Any]) -> bool:
        """When no member has had a batch of the epoch, a metric that sums those up is missing, stale or NaN."""
        if (name := getattr(callback, "monitor", None)) is None:
            return True
        value = self._logs.callback_metrics.get(name)
        is_known = value is not earlier.get(name) and not torch.as_tensor(value).isnan().any()
        return is_known or self.checkpoints.has_saved_before(callback)

    def write_notes(self) -> tuple[dict[str, str], Sequence[object]]:
        own = {"metrics": self._metrics.to_text(), "drawn ahead": to_json(self.loader.is_drawn_ahead)}
        own[_HAS_IDLE] = to_json(self._has_idle_member)
        own[_HAS_HOOK] = to_json(self.has_hook_after_step)
        if self._has_hook_gathered:
            own[_GATHERS] = "true"
        return self._outputs.to_notes() | self._note_for_export | own, ()

    def read_notes(self, *, has_missed: bool) -> None:
        if "metrics" in self.notes.latest:
            self._outputs.load_notes(self.notes.latest, has_missed=has_missed, author=self.author_of_notes)
            self._metrics.load_text(self.notes.latest["metrics"])
            if self.notes.latest.get("drawn ahead") != "false":
                self.loader.draw_ahead()
