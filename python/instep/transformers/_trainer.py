"""The subclass of `transformers.Trainer`: what it refuses, and how it evaluates and saves."""

import contextlib
import copy
import functools
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import transformers
from torch.utils.data import SequentialSampler
from transformers.trainer import TRAINING_ARGS_NAME
from transformers.trainer_utils import EvalLoopOutput
from transformers.utils.versions import require_version

from .._errors import whole_number
from .._process.group import refuse_in_group
from .._trainers.hooks import replaced
from .._trainers.loader import unsupported
from .._trainers.run import EXCUSE_SECONDS, is_first_on_host
from .._trainers.saving import SavesAfterJob
from ..torch import Job
from ..torch._program.plain import sharding_error
from ._checkpoints import recall_best, save_checkpoint, stale_weights, with_model_card
from ._evaluation import share_loss
from ._ranks import watched_before_the_job
from ._run import TrainerRun

require_version("transformers>=5.5.4,<6", "instep.transformers builds on methods that other versions lack")


def _excused(run: TrainerRun, result: Any) -> Any:
    run.job.excuse(EXCUSE_SECONDS)
    return result


class Trainer(transformers.Trainer):
    """Takes the place of `transformers.Trainer`.

    Args:
        global_batch: The samples in a step, on any number of workers. It is a multiple of
            `per_device_train_batch_size`, and by default that times `gradient_accumulation_steps`.
        local: As in `instep.torch.join`, such as the name of a module's attribute that is a cache.
    """

    def __init__(
        self, *args: Any, global_batch: int | None = None, local: Sequence[object] = (), **kwargs: Any
    ) -> None:
        refuse_in_group("instep.transformers.Trainer")
        self.local = local
        self.global_batch = None if global_batch is None else whole_number("global_batch", global_batch, 1)
        self.job: Job | None = None
        """The job, once `train` has joined it."""
        self._has_asked_before_the_job = False
        """Whether the program has asked for its rank in an evaluation before `train`, and so may have written."""
        self._run: TrainerRun | None = None
        self._saves: SavesAfterJob | None = None
        self._subfolder = ""
        """Of `output_dir`, for a fork's checkpoints. During `train` it is `output_dir`, so callbacks find them."""
        handler = signal.getsignal(signal.SIGTERM)
        super().__init__(*args, **kwargs)
        if self.args.enable_jit_checkpoint:
            # Its handler would keep the job from seeing a notice, and would end the training on all workers.
            signal.signal(signal.SIGTERM, signal.SIG_DFL if handler is None else handler)
        self._set_writer(is_first_on_host())

    def __init_subclass__(cls, **options: Any) -> None:
        super().__init_subclass__(**options)
        for name in "evaluate", "predict":
            owner = next(base for base in cls.__mro__ if name in vars(base))
            # A mixin's version counts as the subclass's own.
            if owner is cls or not issubclass(owner, Trainer):
                setattr(cls, name, watched_before_the_job(vars(cls).get(name) or _inherited(cls, name)))

    @watched_before_the_job
    def evaluate(self, *args: Any, **kwargs: Any) -> Any:
        return super().evaluate(*args, **kwargs)

    @watched_before_the_job
    def predict(self, *args: Any, **kwargs: Any) -> Any:
        return super().predict(*args, **kwargs)

    def create_accelerator_and_postprocess(self) -> None:
        args = self.args
        if args.fsdp or args.deepspeed:
            raise sharding_error("FSDP" if args.fsdp else "DeepSpeed's ZeRO")
        if args.world_size > 1 or args.n_gpu > 1:
            raise unsupported(
                "a worker with several devices or ranks", "start the script with `instep run --workers N`"
            )
        if args.auto_find_batch_size:
            raise unsupported("auto_find_batch_size", "set per_device_train_batch_size, which all workers must share")
        super().create_accelerator_and_postprocess()

    def _set_writer(self, is_writer: bool) -> None:
        """Everything in transformers asks the arguments. Accelerate's own state stays that of a single process."""
        self.args.distributed_state = state = copy.copy(self.args.distributed_state)
        state.process_index = state.local_process_index = 0 if is_writer else 1
        self.state.is_world_process_zero = self.state.is_local_process_zero = is_writer

    @contextlib.contextmanager
    def _as_writer(self) -> Iterator[None]:
        """For a worker that saves in a lost writer's place."""
        is_writer = self.args.should_save
        self._set_writer(True)
        try:
            yield
        finally:
            self._set_writer(is_writer)

    def train(
        self, resume_from_checkpoint: str | bool | None = None, trial: Any = None, *args: Any, **kwargs: Any
    ) -> Any:
        """A job resumes by itself, so `resume_from_checkpoint` is accepted only if the job has taken steps."""
        if trial is not None:
            raise unsupported("hyperparameter_search", "run each trial as a job of its own")
        if self._has_asked_before_the_job:
            raise unsupported(
                "an evaluation before train whose callbacks ask for their rank, or save,",
                "each new process would repeat it with the first weights. Pass eval_on_start=True in its place",
            )
        self._must_resume = bool(resume_from_checkpoint)
        return super().train(None, None, *args, **kwargs)

    def _inner_training_loop(self, *_: Any, ignore_keys_for_eval: list[str] | None = None, **__: Any) -> Any:
        run = self._run = TrainerRun(self, ignore_keys_for_eval, must_resume=self._must_resume)
        self._saves = None
        try:
            self._saves = run.train()
            self._run = None
            return run.finish()
        finally:
            self._run = None
            if self._subfolder:
                self.args.output_dir = run.output_dir

    def _overrides(self, method: str) -> bool:
        modules = (vars(it)[method].__module__ for it in type(self).__mro__ if method in vars(it))
        return any(module.partition(".")[0] not in ("transformers", "instep") for module in modules)

    def save_model(self, output_dir: str | None = None, _internal_call: bool = False) -> None:
        folder, stock = os.fspath(self.args.output_dir if output_dir is None else output_dir), super().save_model

        def write(draft: str) -> list[str]:
            with self._as_writer(), with_model_card(draft, folder):
                stock(draft, _internal_call=True)
            return stale_weights(draft, folder)

        if self._run and self._run.can_save():
            self._run.save(folder, write)
        elif self._saves:
            self._saves.save(folder, None if self._overrides("_save") else TRAINING_ARGS_NAME, write)
        elif self.args.should_save:
            write(folder)
        if self.args.push_to_hub and self.args.should_save and not _internal_call:
            self.push_to_hub(commit_message="Model save", revision=self.args.hub_revision)

    def _get_output_dir(self, trial: Any) -> Any:
        return self._with_subfolder(super()._get_output_dir(trial))

    def _with_subfolder(self, folder: str) -> str:
        return folder if self._subfolder in ("", *Path(folder).parts) else os.path.join(folder, self._subfolder)

    def _save_checkpoint(self, *args: Any, **kwargs: Any) -> None:
        stock = super()._save_checkpoint
        if self._run and self._run.can_save():
            save_checkpoint(self, self._run, lambda: stock(*args, **kwargs))
        elif self.args.should_save:
            stock(*args, **kwargs)

    def _determine_best_metric(self, *args: Any, **kwargs: Any) -> bool:
        is_best = super()._determine_best_metric(*args, **kwargs)
        return bool(self._run and recall_best(self, self._run)) or bool(is_best)

    def evaluation_loop(
        self,
        dataloader: Any,
        description: str,
        prediction_loss_only: bool | None = None,
        ignore_keys: list[str] | None = None,
        metric_key_prefix: str = "eval",
    ) -> Any:
        """In training, the members share out a loss. `compute_metrics` needs all predictions, so one worker runs it."""
        run, stock, name = self._run, super().evaluation_loop, f"{metric_key_prefix}_loss"
        options = description, prediction_loss_only, ignore_keys, metric_key_prefix
        if run is None or description != "Evaluation":
            return stock(dataloader, *options)
        # Another sampler, such as that of `group_by_length`, may draw another order on each worker.
        is_in_order = type(getattr(dataloader.batch_sampler, "sampler", None)) is SequentialSampler
        with run.evaluating(self.args.device):
            # An override may read the predictions, which are too large to pass through the leader.
            if self._overrides("evaluate") or self._overrides("evaluation_loop"):
                predict = self.prediction_step
                with replaced(self, "prediction_step", lambda *it, **named: _excused(run, predict(*it, **named))):
                    output = stock(dataloader, *options)
                return output._replace(metrics=run.members.once(name, lambda: output.metrics))
            if self.compute_metrics is not None or not is_in_order:
                return EvalLoopOutput(None, None, *run.members.once(name, lambda: stock(dataloader, *options)[2:]))
            return EvalLoopOutput(None, None, *share_loss(self, run, dataloader, name, lambda it: stock(it, *options)))


class Seq2SeqTrainer(Trainer, transformers.Seq2SeqTrainer):
    """Takes the place of `transformers.Seq2SeqTrainer`."""


def _inherited(cls: Any, name: str) -> Callable[..., Any]:
    @functools.wraps(getattr(cls, name))
    def call(trainer: Any, *args: Any, **options: Any) -> Any:
        return getattr(super(cls, trainer), name)(*args, **options)

    return call
