"""The strategy: to Lightning each worker is a single device, and `fit` runs the loop in `_run.py`."""

import fcntl
import os
from collections.abc import Sequence
from typing import Any

import torch
from lightning.pytorch.strategies import SingleDeviceStrategy
from lightning.pytorch.trainer.states import TrainerFn
from lightning.pytorch.utilities import rank_zero_only

from .._errors import whole_number
from .._trainers.loader import unsupported
from .._trainers.run import EXCUSE_SECONDS, is_first_on_host
from ..torch import Job
from ._counts import RankCounts
from ._metrics import BATCH_HOOKS
from ._refusals import check_supported
from ._run import FitRun


class InstepStrategy(SingleDeviceStrategy):
    """For `lightning.Trainer(strategy=...)`.

    Args:
        global_batch: The samples in a step, on any number of workers. It is a multiple of the loader's batch size, and
            by default that times `accumulate_grad_batches`.
        local: As in `instep.torch.join`, such as the name of a module's attribute that is a cache.
    """

    strategy_name = "instep"

    def __init__(self, global_batch: int | None = None, *, local: Sequence[object] = ()) -> None:
        super().__init__()
        self.local = local
        self.global_batch = None if global_batch is None else whole_number("global_batch", global_batch, 1)
        self.job: Job | None = None
        """The job, once `fit` has joined it."""
        self.parallel_devices: list[torch.device] = []
        """Lightning fills this in from `accelerator=` and `devices=`."""
        self.global_rank = 0 if is_first_on_host() else 1
        self._run: FitRun | None = None
        self._is_setting_up_training_data = False
        self._data_lock: int | None = None

    @property
    def root_device(self) -> torch.device:
        devices = self.parallel_devices or [torch.device("cpu")]
        return devices[int(os.environ.get("LOCAL_RANK", 0)) % len(devices)]

    @property
    def is_global_zero(self) -> bool:
        return self.global_rank == 0

    @property
    def is_distributed(self) -> bool:
        """Unless this holds, `self.log` forgets its `sync_dist`. Elsewhere it would give loaders another sampler."""
        return self._run is not None and self.lightning_module._current_fx_name in BATCH_HOOKS

    def setup_environment(self) -> None:
        super().setup_environment()
        # No logger may make its folder before the job has said which worker logs.
        rank_zero_only.rank = 1 if self.lightning_module.trainer.state.fn == TrainerFn.FITTING else self.global_rank
        # Workers start at any time, so each calls `prepare_data`, which comes next. They take turns by a lock on their
        # launcher, which needs no file.
        self._data_lock = os.open(f"/proc/{os.getppid()}", os.O_RDONLY)
        fcntl.flock(self._data_lock, fcntl.LOCK_EX)

    def barrier(self, name: str | None = None) -> None:
        if name == "pre_setup":
            self._unlock_data()

    def teardown(self) -> None:
        self._unlock_data()
        super().teardown()

    def _unlock_data(self) -> None:
        if self._data_lock is not None:
            fcntl.flock(self._data_lock, fcntl.LOCK_UN)
            os.close(self._data_lock)
            self._data_lock = None

    def setup(self, trainer: Any) -> None:
        if trainer.state.fn == TrainerFn.FITTING:
            check_supported(trainer)
            self._is_setting_up_training_data = True
            try:
                trainer.fit_loop.setup_data()
            finally:
                self._is_setting_up_training_data = False
            counts = self._counts_for(trainer.train_dataloader)
            trainer.accumulate_grad_batches = counts.of_rank
            trainer.fit_loop.run = lambda: self._fit(FitRun(trainer, counts))
        super().setup(trainer)

    def process_dataloader(self, dataloader: object) -> object:
        if self._is_setting_up_training_data:
            return self._counts_for(dataloader).with_ranks_length(dataloader)
        return dataloader

    def _counts_for(self, loader: object) -> RankCounts:
        return RankCounts.of(loader, self.global_batch, self.lightning_module.trainer.accumulate_grad_batches)

    def _fit(self, run: FitRun) -> None:
        self._run = run
        try:
            run.train()
        finally:
            self._run = None
            del self.lightning_module.trainer.fit_loop.run
        self.lightning_module.trainer.fit_loop.on_run_end()

    def backward(self, closure_loss: torch.Tensor, *args: Any, **kwargs: Any) -> Any:
        return super().backward(closure_loss * self._run.loss_scale if self._run else closure_loss, *args, **kwargs)

    def validation_step(self, *args: Any, **kwargs: Any) -> Any:
        if self._run:
            self._run.job.excuse(EXCUSE_SECONDS)
        return super().validation_step(*args, **kwargs)

    def all_gather(self, tensor: torch.Tensor, *args: Any, **kwargs: Any) -> Any:
        """In a validation each worker has all of the data, and so there is nothing to gather."""
        if self._run and self.lightning_module.trainer.training:
            raise unsupported("all_gather in training", "use self.log in training_step, or a metric of torchmetrics")
        return super().all_gather(tensor, *args, **kwargs)

    def broadcast(self, obj: Any, src: int = 0) -> Any:
        """Callbacks agree so on whether a file exists or a time is up."""
        if self._run and self._run.is_between_steps and isinstance(obj, bool | int | float | str):
            return self._run.once("broadcast", lambda: obj)
        return obj

    def save_checkpoint(self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None) -> None:
        run = self._run

        def save() -> None:
            if run is None or run.job.flush():
                self.checkpoint_io.save_checkpoint(checkpoint, filepath, storage_options=storage_options)

        if run and run.is_between_steps:
            run.once("checkpoint", save)
        elif self.is_global_zero:
            save()
