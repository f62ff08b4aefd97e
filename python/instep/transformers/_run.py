"""The loop that takes the place of `Trainer._inner_training_loop`."""

import contextlib
import json
import math
import time
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch
from transformers.trainer_callback import ExportableState, TrainerCallback

from .._replica import Update
from .._trainers.loader import MicroBatch, StepLoader, batch_size_of, unsupported
from .._trainers.notes import Numbers, to_json
from .._trainers.run import KNOWN_LOCAL, Run
from ..torch import Job, Step, join
from ..torch._optimizers import needs_arguments
from ..torch._wrappers import unwrapped

_OF_STATE = "best_metric", "best_global_step", "best_model_checkpoint", "total_flos", "num_input_tokens_seen"
_OF_TRAINER = "_total_loss_scalar", "_globalstep_last_logged"


@contextlib.contextmanager
def _scaled_backward(accelerator: Any, factor: float) -> Iterator[None]:
    """The job takes a mean over the workers, and the Trainer's gradient is a sum over the batches."""
    backward = accelerator.backward
    accelerator.backward = lambda loss, **options: backward(loss * factor, **options)
    try:
        yield
    finally:
        accelerator.backward = backward


class TrainerRun(Run):
    def __init__(self, trainer: Any, ignore_keys: list[str] | None, *, must_resume: bool) -> None:
        args, stock = trainer.args, trainer.get_train_dataloader()
        global_batch = trainer.global_batch or batch_size_of(stock) * args.gradient_accumulation_steps
        loader = StepLoader(stock, global_batch, args.seed if args.data_seed is None else args.data_seed)
        steps = args.max_steps if args.max_steps > 0 else math.ceil(args.num_train_epochs * loader.steps_in_epoch)
        super().__init__(loader, steps, args.seed)
        trainer._init_training_state(steps, loader.steps_in_epoch, math.ceil(steps / loader.steps_in_epoch), None, None)
        self._model, _ = trainer._prepare_for_training(steps, stock, None)
        trainer._tr_loss = torch.zeros((), dtype=torch.float64)
        trainer._total_loss_scalar, trainer._globalstep_last_logged = 0.0, 0
        trainer._initial_global_step = trainer._initial_num_input_tokens_seen = 0
        self._trainer = trainer
        self._ignore_keys = ignore_keys
        self._must_resume = must_resume
        self._began = time.time()
        """When the job would have begun if it had never been down."""
        self._learning_rate: float | None = None
        self._epoch: int | None = None
        self._history: list[Any] = []
        """The job's part of `log_history`."""

    def join(self) -> Job:
        trainer, optimizer = self._trainer, unwrapped(self._trainer.optimizer)
        if needs_arguments(type(trainer.lr_scheduler).step):
            raise unsupported(type(trainer.lr_scheduler).__name__, "use a schedule that needs no metric")
        if hasattr(optimizer, "eval"):
            raise unsupported("a schedule-free optimizer", "it changes the weights outside its step, so use another")
        hooks: list[object] = []
        for event, register in (
            ("on_pre_optimizer_step", optimizer.register_step_pre_hook),
            ("on_optimizer_step", optimizer.register_step_post_hook),
        ):
            default = getattr(TrainerCallback, event)
            if any(getattr(type(each), event, None) is not default for each in trainer.callback_handler.callbacks):
                hooks.append(lambda *_, event=event: self._observe(event, optimizer))
                register(hooks[-1])
        job = trainer.job = join(
            self._model,
            trainer.optimizer,
            scheduler=trainer.lr_scheduler,
            scaler=trainer.accelerator.scaler,
            clip_grad_norm=trainer.args.max_grad_norm if (trainer.args.max_grad_norm or 0) > 0 else math.inf,
            global_batch=self.loader.global_batch,
            micro_batch=self.loader.micro_batch,
            extra_state={"trainer": self.notes},
            on_apply=self._after_optimizer,
            local=[*hooks, self._after_optimizer, *KNOWN_LOCAL, *trainer.local],
        )
        return job

    def _after_optimizer(self, update: Update) -> None:
        self.notes.apply(update)
        self.notes.grad_norm = self.job.grad_norm

    def _observe(self, event: str, optimizer: torch.optim.Optimizer) -> None:
        with self.observing(event, optimizer) as is_due:
            if is_due:
                self._call(event)

    def _call(self, event: str) -> None:
        trainer = self._trainer
        trainer.control = getattr(trainer.callback_handler, event)(trainer.args, trainer.state, trainer.control)

    def set_writer(self, is_writer: bool) -> None:
        if is_writer != self._trainer.args.should_save:
            self._trainer._set_writer(is_writer)

    def begin(self, step: int) -> None:
        trainer = self._trainer
        if self._must_resume and not step:
            raise unsupported(
                "resume_from_checkpoint in a new job",
                "a job resumes by itself, so leave it out. To begin with a checkpoint's weights, use from_pretrained",
            )
        self._move_to(step)
        self._call("on_train_begin")
        if trainer.args.eval_on_start and not step:
            trainer._evaluate(None, self._ignore_keys, skip_scheduler=True)

    def begin_writing(self) -> None:
        """Progress bars and reporters open their outputs in `on_train_begin`, and only on the main process."""
        handler = self._trainer.callback_handler
        callbacks = handler.callbacks
        handler.callbacks = [each for each in callbacks if not isinstance(each, ExportableState)]
        self._call("on_train_begin")
        handler.callbacks = callbacks

    def _move_to(self, step: int) -> None:
        epoch, batches = self.loader.position_after(step)
        self._trainer.state.global_step = step
        self._trainer.state.epoch = epoch + batches / self.loader.batches_in_epoch

    def _enter_epoch_of(self, step: int) -> None:
        epoch, _ = self.loader.position_after(step)
        if epoch != self._epoch:
            self._epoch = epoch
            self._call("on_epoch_begin")

    def compute(self, step: Step, batches: list[MicroBatch]) -> Numbers:
        trainer, state = self._trainer, self._trainer.state
        self._enter_epoch_of(step.number)
        self._call("on_step_begin")
        self._learning_rate = trainer._get_learning_rate()
        data, labels = trainer.get_batch_samples((it.data for it in batches), len(batches), trainer.args.device)
        if not self.loader.is_accumulating:
            is_by_labels = labels is not None and getattr(trainer, "loss_is_scaled_for_ga", None) is not False
            step.weight = labels if is_by_labels else sum(self.weights(batches))
            all_batches = workers = 1
        else:
            # A loss may or may not divide by the counts that it is told. Told those of the whole step, each batch adds
            # what it does in a single process, whichever worker has it.
            step.weight = int(bool(batches))
            own = np.array([int(labels or 0), len(batches), step.weight], np.int64)
            all_labels, all_batches, workers = step.submit("trainer/counts", own, "sum").wait().tolist()
            labels = labels if labels is None else labels.new_tensor(all_labels)
        trainer.current_gradient_accumulation_steps = all_batches
        losses, flos, seen_before = [], 0.0, state.num_input_tokens_seen
        for index, (batch, inputs) in enumerate(zip(batches, data, strict=True)):
            if index:
                self._call("on_substep_end")
            self.seed_for(batch, trainer.args.device)
            trainer.accelerator.gradient_state._set_sync_gradients(batch is batches[-1])
            with _scaled_backward(trainer.accelerator, workers):
                losses.append(trainer.training_step(self._model, inputs, labels))
            flos += float(trainer.floating_point_ops(inputs))
            trainer._track_num_input_tokens(inputs)
        seen, state.num_input_tokens_seen = state.num_input_tokens_seen - seen_before, seen_before
        return Numbers([float(sum(losses)) * workers * step.weight if step.weight else 0, step.weight, flos, seen])

    def end_step(self, step: int, sums: list[float], *, must_stop: bool) -> bool:
        trainer = self._trainer
        total, weight, flos, seen = sums
        trainer.control.should_training_stop |= must_stop
        loss = total / weight if weight else 0
        if trainer.args.logging_nan_inf_filter and not math.isfinite(loss):
            loss = trainer._tr_loss / (step - trainer._globalstep_last_logged)
        trainer._tr_loss += loss
        trainer.state.total_flos += flos
        trainer.state.num_input_tokens_seen += int(seen)
        self._enter_epoch_of(step)
        self._move_to(step)
        self._call("on_step_end")
        self._log_evaluate_and_save()
        is_last_of_epoch = step % self.loader.steps_in_epoch == 0
        if is_last_of_epoch or trainer.control.should_training_stop:
            self._call("on_epoch_end")
            self._log_evaluate_and_save()
        elif trainer.control.should_epoch_stop:
            raise unsupported("should_epoch_stop", "the job skips no sample, so make the data set shorter instead")
        return bool(trainer.control.should_training_stop)

    def _log_evaluate_and_save(self) -> None:
        trainer = self._trainer
        arguments = (
            trainer._tr_loss,
            self.notes.grad_norm,
            self._model,
            None,
            self._epoch,
            self._ignore_keys,
            self._began,
        )
        trainer._maybe_log_save_evaluate(*arguments, learning_rate=self._learning_rate)

    def _stateful_callbacks(self) -> list[Any]:
        return [each for each in self._trainer.callback_handler.callbacks if isinstance(each, ExportableState)]

    def write_notes(self) -> tuple[dict[str, str], Sequence[object]]:
        trainer = self._trainer
        counters = {
            "state": {name: getattr(trainer.state, name) for name in _OF_STATE},
            "trainer": {name: getattr(trainer, name) for name in _OF_TRAINER},
            "loss": trainer._tr_loss,
            "learning_rate": self._learning_rate,
            "seconds": time.time() - self._began,
        }
        callbacks = [[type(each).__name__, each.state().get("attributes", {})] for each in self._stateful_callbacks()]
        return {"counters": to_json(counters), "callbacks": to_json(callbacks)}, trainer.state.log_history

    def read_notes(self) -> None:
        if not self.notes.latest:
            return
        trainer, counters = self._trainer, json.loads(self.notes.latest["counters"])
        vars(trainer.state).update(counters["state"])
        vars(trainer).update(counters["trainer"])
        trainer._tr_loss.fill_(counters["loss"])
        self._learning_rate = counters["learning_rate"]
        self._began = min(self._began, time.time() - counters["seconds"])
        saved = json.loads(self.notes.latest["callbacks"])
        for callback, (name, attributes) in zip(self._stateful_callbacks(), saved, strict=False):
            if type(callback).__name__ == name:
                vars(callback).update(attributes)
        del self._history[len(self.notes) :]
        self._history += self.notes.history(len(self._history))
        trainer.state.log_history[:] = self._history

    def finish(self) -> Any:
        """The job is closed by now, so the best checkpoint may be loaded into the model."""
        samples = self._trainer.state.max_steps * self.loader.samples / self.loader.steps_in_epoch
        return self._trainer._finalize_training(None, samples, self._began)
