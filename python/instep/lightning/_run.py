"""The loop that takes the place of Lightning's `_FitLoop.run`."""

import os
from collections import OrderedDict
from collections.abc import Callable, Sequence
from typing import Any

import torch
from lightning.pytorch.callbacks import Callback, Checkpoint, ProgressBar, Timer
from lightning.pytorch.trainer import call
from lightning.pytorch.utilities import rank_zero_only
from lightning.pytorch.utilities.model_helpers import is_overridden

from .._trainers.loader import MicroBatch, StepLoader, unsupported
from .._trainers.notes import Numbers
from .._trainers.run import KNOWN_LOCAL, Run
from ..torch import Job, Step, join
from ._counts import RankCounts
from ._metrics import BEFORE_STEP, MAXIMA, SUMS, TrainingMetrics
from ._optimizing import AfterOptimizer
from ._outputs import Outputs, note_for_export
from ._torchmetrics import MetricStates


def _is_collective(callback: object) -> bool:
    """These need every member, so their `on_train_batch_end` is called once a step, also on a worker with no batch."""
    return isinstance(callback, Checkpoint | Timer)


class FitRun(Run):
    def __init__(self, trainer: Any, counts: RankCounts) -> None:
        seed = int(os.environ.get("PL_GLOBAL_SEED", 0))
        batches = min(counts.count_on_all(trainer.num_training_batches), len(trainer.train_dataloader.batch_sampler))
        loader = StepLoader(trainer.train_dataloader, counts.global_batch, seed, batches)
        limits = trainer.max_steps, trainer.max_epochs * loader.steps_in_epoch
        super().__init__(loader, min((limit for limit in limits if limit >= 0), default=None), seed)
        self.loss_scale = 1.0
        self._trainer = trainer
        self._loop = trainer.fit_loop.epoch_loop
        self._logs = trainer._logger_connector
        self._counts = counts
        self._metrics = TrainingMetrics(self._loop._results, trainer.lightning_module, self.gather)
        self._states = MetricStates(trainer)
        self._outputs = Outputs(trainer)
        self.notes.latest = self._note_for_export = note_for_export(trainer.lightning_module)
        self._epoch: int | None = None
        self._last_batch: tuple[int, tuple[Any, Any, int]] | None = None
        """A step, and the arguments of the `on_train_batch_end` that is due after it."""
        self._last_size = 1
        self._has_loggers_open = False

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
        outer, module._current_fx_name = module._current_fx_name, hook
        for callback in filter(only, trainer.callbacks):
            getattr(callback, hook)(trainer, module, *args)
        module._current_fx_name = outer
        return call._call_lightning_module_hook(trainer, hook, *args) if only(module) else None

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
        if epoch != self._epoch:
            self._epoch = epoch
            self._call("on_train_epoch_start")

    def _batches_of(self, step: int) -> tuple[int, range]:
        """The step's epoch, and the indices of its batches there."""
        (earlier, start), (epoch, stop) = self.loader.position_after(step - 1), self.loader.position_after(step)
        return epoch, range(start if earlier == epoch else 0, stop)

    def compute(self, step: Step, batches: list[MicroBatch]) -> Numbers:
        epoch, indices = self._batches_of(step.number)
        self._move_to(step.number - 1, epoch, indices.start)
        self._enter_epoch(epoch)
        self._metrics.begin_step(step.number)
        with self._states.attempt():
            self._train_on_all(step, epoch, batches)
        logged, states = self._metrics.numbers(), self._states.numbers(is_writer=self.is_writer)
        return Numbers([self._trainer.should_stop, *logged.sums, *states.sums], [*states.maxima, *logged.maxima])

    def _train_on_all(self, step: Step, epoch: int, batches: list[MicroBatch]) -> None:
        weights, counts = self.weights(batches), self._counts
        step.weight = sum(weights)
        self._last_batch = None
        for batch, weight in zip(batches, weights, strict=True):
            index = self.loader.index_in_epoch(batch)
            self._move_to(step.number - 1, epoch, index + 1)
            # Lightning divides a loss by the script's accumulation also in an epoch's last step, which may have less.
            self.loss_scale = counts.count_on_rank(self.loader.batches_beside(batch)) * weight / sum(weights)
            self.seed_for(batch, self._trainer.strategy.root_device)
            # Callbacks that act once a step ask this, and the writer may not have the step's last batch.
            self._loop._should_accumulate = lambda batch=batch: batch is not batches[-1]
            self._last_batch = step.number, self._train_on(batch.data, counts.index_on_rank(index), batch is batches[0])
            if batch is not batches[-1]:
                self._call("on_train_batch_end", *self._last_batch[1], only=lambda each: not _is_collective(each))
                self._logs.on_batch_end()
            del self._loop._should_accumulate
            self._metrics.take_batch(batch.size)
            self._last_size = batch.size

    def _train_on(self, batch: Any, index: int, is_first: bool) -> tuple[Any, Any, int]:
        trainer = self._trainer
        batch = trainer.precision_plugin.convert_input(batch)
        batch = trainer.lightning_module._on_before_batch_transfer(batch, dataloader_idx=0)
        batch = call._call_strategy_hook(trainer, "batch_to_device", batch, dataloader_idx=0)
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
        trainer, (epoch, indices) = self._trainer, self._batches_of(step)
        should_stop, *numbers = sums
        trainer.should_stop |= must_stop or should_stop > 0
        self._open_loggers()
        self._move_to(step, epoch, indices.stop)
        self._enter_epoch(epoch)
        self._loop._batches_that_stepped = step - 1
        own = self._last_batch[1] if self._last_batch and self._last_batch[0] == step else None
        self._logs.on_batch_start(own and own[1])
        self._metrics.end_step(step, numbers[:SUMS], numbers[-MAXIMA:])
        self._states.end_step(numbers[SUMS:-MAXIMA])
        if own:
            with self._states.unchanged_by("on_train_batch_end"):
                self._call("on_train_batch_end", *own, only=lambda each: not _is_collective(each))
        self._metrics.end_batches(self._last_size, is_writer=self.is_writer)
        last = self._counts.index_on_rank(indices[-1])
        self._call("on_train_batch_end", *(own or ({}, None))[:2], last, only=_is_collective)
        self._logs.on_batch_end()
        self._logs.update_train_step_metrics()
        if self._is_validation_due(epoch, indices):
            self._validate()
        self._loop._batches_that_stepped = step
        if indices.stop == self.loader.batches_in_epoch or step == trainer.max_steps or self._is_stopping():
            with self._metrics.ending_epoch():
                self._end_epoch()
        return self._is_stopping()

    def _is_stopping(self) -> bool:
        return bool(self._trainer.should_stop and self._trainer.fit_loop._can_stop_early)

    def _is_validation_due(self, epoch: int, indices: range) -> bool:
        trainer, every = self._trainer, self._trainer.val_check_batch
        in_epoch, start, stop = map(
            self._counts.count_on_rank, (self.loader.batches_in_epoch, indices.start, indices.stop)
        )
        earlier = epoch * in_epoch if trainer.check_val_every_n_epoch is None else 0
        is_due = (earlier + stop) // every > (earlier + start) // every
        return bool(self._loop._should_check_val_epoch() and (is_due or self._is_stopping()))

    def _validate(self) -> None:
        """Every member validates on all of the data, so any metric and any hook sees what one process would."""
        is_first_batch = self._logs._first_loop_iter
        self._trainer.validating = True
        self._loop.val_loop.run()
        self._trainer.training = True
        self._logs._first_loop_iter = is_first_batch

    def _end_epoch(self) -> None:
        # The job has stepped the schedulers.
        self._loop.update_lr_schedulers = lambda *_, **__: None
        self._trainer.fit_loop.on_advance_end()
        del self._loop.update_lr_schedulers

    def write_notes(self) -> tuple[dict[str, str], Sequence[object]]:
        return self._outputs.to_notes() | self._note_for_export | {"metrics": self._metrics.to_text()}, ()

    def read_notes(self) -> None:
        if "metrics" in self.notes.latest:
            self._outputs.load_notes(self.notes.latest)
            self._metrics.load_text(self.notes.latest["metrics"])
