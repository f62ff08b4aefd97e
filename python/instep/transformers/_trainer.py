"""The subclass of `transformers.Trainer`: what it refuses, and how it evaluates and saves."""

import copy
from collections.abc import Sequence
from typing import Any

import transformers
from accelerate.data_loader import prepare_data_loader
from torch.utils.data import DataLoader, SequentialSampler, Subset
from transformers.trainer_utils import EvalLoopOutput
from transformers.utils.versions import require_version

from .._errors import whole_number
from .._trainers.loader import unsupported
from .._trainers.run import is_first_on_host
from ..torch import Job
from ..torch._plain import sharding_error
from ._run import TrainerRun

require_version("transformers>=5.5.4,<6", "instep.transformers builds on methods that other versions lack")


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
        self.local = local
        self.global_batch = None if global_batch is None else whole_number("global_batch", global_batch, 1)
        self.job: Job | None = None
        """The job, once `train` has joined it."""
        self._run: TrainerRun | None = None
        super().__init__(*args, **kwargs)
        self._set_writer(is_first_on_host())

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

    def train(
        self, resume_from_checkpoint: str | bool | None = None, trial: Any = None, *args: Any, **kwargs: Any
    ) -> Any:
        """A job resumes by itself, so `resume_from_checkpoint` is accepted only if the job has taken steps."""
        if trial is not None:
            raise unsupported("hyperparameter_search", "run each trial as a job of its own")
        self._must_resume = bool(resume_from_checkpoint)
        return super().train(None, None, *args, **kwargs)

    def _inner_training_loop(self, *_: Any, ignore_keys_for_eval: list[str] | None = None, **__: Any) -> Any:
        run = self._run = TrainerRun(self, ignore_keys_for_eval, must_resume=self._must_resume)
        try:
            run.train()
        finally:
            self._run = None
        return run.finish()

    def save_model(self, *args: Any, **kwargs: Any) -> None:
        if self.args.should_save:
            super().save_model(*args, **kwargs)

    def _save_checkpoint(self, *args: Any, **kwargs: Any) -> None:
        run, save_stock = self._run, super()._save_checkpoint

        def save() -> object:
            assert run is not None
            if run.job.flush():
                self._set_writer(True)
                save_stock(*args, **kwargs)
                self._set_writer(run.is_writer)
            return self.state.best_model_checkpoint

        if run is not None:
            self.state.best_model_checkpoint = run.once("checkpoint", save)
        elif self.args.should_save:
            save_stock(*args, **kwargs)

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
        if self.compute_metrics is not None or not is_in_order:
            return EvalLoopOutput(None, None, *run.once(name, lambda: stock(dataloader, *options)[2:]))
        batches = list(dataloader.batch_sampler)

        def evaluate(share: range) -> dict[str, float]:
            items = Subset(dataloader.dataset, [index for batch in share for index in batches[batch]])
            loader = DataLoader(
                items, len(batches[0]), collate_fn=dataloader.collate_fn, num_workers=dataloader.num_workers
            )
            metrics = stock(prepare_data_loader(loader), *options).metrics
            return {name: metrics[name] * len(items)} if name in metrics else {}

        count = sum(map(len, batches))
        sums = run.job.evaluate(evaluate, len(batches), name=name)
        return EvalLoopOutput(None, None, {name: total / count for name, total in sums.items()}, count)


class Seq2SeqTrainer(Trainer, transformers.Seq2SeqTrainer):
    """Takes the place of `transformers.Seq2SeqTrainer`."""
