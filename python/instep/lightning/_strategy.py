"""The strategy: to Lightning each worker is a single device, and `fit` runs the loop in `_run.py`."""

import contextlib
import fcntl
import functools
import os
import sys
import traceback
from collections.abc import Sequence
from typing import Any, NamedTuple

import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.plugins import AsyncCheckpointIO, TorchCheckpointIO
from lightning.pytorch.strategies import SingleDeviceStrategy
from lightning.pytorch.trainer.states import TrainerFn
from lightning.pytorch.utilities import rank_zero_only

from .._errors import UsageError, whole_number
from .._trainers import pickles
from .._trainers.drafts import Folder
from .._trainers.hooks import replaced
from .._trainers.loader import unsupported
from .._trainers.meeting import Meeting
from .._trainers.members import Members, call_site
from .._trainers.run import EXCUSE_SECONDS, is_first_on_host
from .._trainers.saving import SavesAfterJob
from ..torch import Job
from ._collectives import SUM
from ._counts import RankCounts
from ._csv import open_shared
from ._metrics import BATCH_HOOKS, EPOCH_HOOKS
from ._outputs import csv_loggers
from ._reducing import REDUCTIONS, rows_after_fit, rows_in_job, write_back
from ._refusals import check_supported
from ._run import AFTER_BACKWARD, FitRun

_MOST_BROADCAST_BYTES = 1 << 19
_LOADER_HOOKS = "train_dataloader", "val_dataloader", "test_dataloader", "predict_dataloader"
_SAVING_HOOKS = "on_validation_end", "on_exception"


def _is_called_by_lightning() -> bool:
    """Its own collectives outside a step's end are about paths, and a single worker may make them."""
    callers = (frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_stack(sys._getframe()))
    return bool(next(name for name in callers if not name.startswith((__name__, "torch."))).startswith("lightning."))


def _is_making_loader() -> bool:
    return any(frame.f_code.co_name in _LOADER_HOOKS for frame, _ in traceback.walk_stack(sys._getframe()))


class _Sum(NamedTuple):
    """A call of `reduce` that has added up several workers' values."""

    hook: str | None
    step: int
    workers: int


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
        self._is_first_in_check = False
        """Whether this worker had rank 0 before the sanity check, and has not yet gone on to the job."""
        self.without_dirpath: list[Any] = []
        """The checkpoint callbacks whose folder Lightning has chosen."""
        self.logged_elsewhere: set[str] = set()
        """The names of what another worker has logged in this one's place, in the evaluations outside `fit`."""
        self._run: FitRun | None = None
        self._interrupted: FitRun | None = None
        """The last one that has left its job with an exception."""
        self._after_exception = contextlib.ExitStack()
        """It lasts while Lightning calls `on_exception`."""
        self._saves: SavesAfterJob | None = None
        self._meeting: Meeting | None = None
        self._has_evaluated = False
        """Whether a test, a validation or a prediction has followed `fit`."""
        self._data_setup: contextlib.ExitStack | None = None
        """It lasts while Lightning sets up the training data."""
        self._data_lock: int | None = None
        self._last_sum: _Sum | None = None

    @property
    def root_device(self) -> torch.device:
        devices = self.parallel_devices or [torch.device("cpu")]
        return devices[int(os.environ.get("LOCAL_RANK", 0)) % len(devices)]

    @property
    def global_rank(self) -> int:
        """0 for the writer, and 1 for the others. Each needs all of the data, so to a loader each is rank 0 of 1."""
        return 0 if self.is_global_zero or (not torch.compiler.is_compiling() and _is_making_loader()) else self._rank

    @global_rank.setter
    def global_rank(self, rank: int) -> None:
        self._rank = rank

    @property
    def is_global_zero(self) -> bool:
        """The sanity check may leave work to rank 0. It may not save, since it has the first weights at any step."""
        is_checking = self._is_first_in_check and self.lightning_module._current_fx_name not in _SAVING_HOOKS
        return is_checking or self._rank == 0

    @property
    def world_size(self) -> int:
        """A hook divides a sum by this, so after one it counts the values. Nothing else may depend on the workers."""
        last, module = self._last_sum, self.lightning_module
        if last is None or last.hook != module._current_fx_name or last.step != module.global_step:
            return 1
        return 1 if _is_making_loader() else last.workers

    @world_size.setter
    def world_size(self, _: int) -> None:
        """Lightning's constructor sets it to 1."""

    @property
    def is_distributed(self) -> bool:
        """Unless this holds, `self.log` forgets its `sync_dist`. Elsewhere it would give loaders another sampler."""
        return self._run is not None and self.lightning_module._current_fx_name in BATCH_HOOKS | EPOCH_HOOKS

    def setup_environment(self) -> None:
        super().setup_environment()
        self._last_sum = None
        trainer = self.lightning_module.trainer
        self.without_dirpath += [it for it in trainer.callbacks if isinstance(it, ModelCheckpoint) and not it.dirpath]
        # No logger may make its folder before the job has said which worker logs.
        rank_zero_only.rank = 1 if trainer.state.fn == TrainerFn.FITTING else self.global_rank
        # Outside `fit` nothing says whether the file that a logger finds is a running job's.
        for logger in csv_loggers(trainer) if rank_zero_only.rank == 0 else ():
            open_shared(logger)
        # Workers start at any time, so each calls `prepare_data`, which comes next. They take turns by a lock on their
        # launcher, which needs no file.
        self._data_lock = os.open(f"/proc/{os.getppid()}", os.O_RDONLY)
        fcntl.flock(self._data_lock, fcntl.LOCK_EX)

    def barrier(self, name: str | None = None) -> None:
        if name == "pre_setup":
            self._unlock_data()
        elif name == "run-stage" and self.lightning_module.trainer.state.fn == TrainerFn.FITTING:
            # The sanity check comes next, with the first weights and callbacks, however far the job is.
            self._is_first_in_check, self.global_rank = self._rank == 0, 1
        # A save has waited already, and only a joiner sets its loaders up in mid-run.
        elif name != "Trainer.save_checkpoint" and not (name or "").endswith("_dataloader()"):
            self._gather("barrier", None)

    def _members(self) -> Members | None:
        """All members run the same hooks between two steps, and those with batches do after a backward pass."""
        if (run := self._run) is None or run.is_between_steps:
            return run.members if run else None
        hook = self.lightning_module._current_fx_name
        is_due = hook in AFTER_BACKWARD and not _is_called_by_lightning()
        return run.members if is_due and run.await_turn(hook) else None

    def _place(self) -> str:
        """Names a call. One inside a step is made again in each attempt, which a joiner has not seen."""
        return f"{call_site()} {self._run.turn if self._run and not self._run.is_between_steps else ''}"

    def _after_fit(self) -> Meeting | None:
        return None if self._meeting is None or _is_called_by_lightning() else self._meeting

    def _gather(self, method: str, own: object) -> list[Any]:
        if meeting := self._after_fit():
            return meeting.gather(method, own)
        if members := self._members():
            is_anywhere = method == "barrier" and self._run and self._run.is_between_steps
            return members.gather(method if is_anywhere else self._place(), own)
        return [own]

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _note_in_batch(self, method: str, value: object) -> None:
        if not (self._run and self._run.is_in_batch()) or _is_called_by_lightning():
            return
        if self.lightning_module._current_fx_name not in AFTER_BACKWARD:
            self._run.collectives.note(method, value)

    def reduce_boolean_decision(self, decision: bool, all: bool = True) -> bool:
        self._note_in_batch("reduce_boolean_decision", bool(decision))
        decisions = self._gather("reduce_boolean_decision", bool(decision))
        return bool(min(decisions) if all else max(decisions))

    def reduce(self, tensor: Any, group: Any = None, reduce_op: Any = "mean") -> Any:
        """`_metrics.py` reduces what is logged, and in a validation each worker has all of the data."""
        if sys._getframe(1).f_globals["__name__"].endswith("logger_connector.result") or not torch.is_tensor(tensor):
            return tensor
        operation = str(reduce_op or "sum").rpartition(".")[2].lower()
        self._note_in_batch(SUM if operation == "sum" else "reduce", tensor.detach())
        trainer = self.lightning_module.trainer
        meeting = None if trainer.evaluating or trainer.predicting else self._after_fit()
        members = self._members() if trainer.training else None
        if operation == "sum":
            self._last_sum = None
        if (meeting or members) and operation not in REDUCTIONS:
            raise unsupported(f"reduce_op={reduce_op}", f"use one of {', '.join(REDUCTIONS)}")
        if meeting:
            rows = rows_after_fit(meeting, tensor, is_of_all_data=self._has_evaluated and operation == "sum")
        elif members and self.job:
            rows = rows_in_job(functools.partial(members.gather, self._place()), self.job.worker, tensor)
        else:
            return tensor
        if operation == "sum" and len(rows) > 1:
            self._last_sum = _Sum(self.lightning_module._current_fx_name, trainer.global_step, len(rows))
        result = REDUCTIONS[operation](rows, 0).view(tensor.shape).to(tensor)
        write_back(tensor, result, self.lightning_module)
        return result

    def teardown(self) -> None:
        self._after_exception.close()
        self._is_first_in_check = False
        if self._has_evaluated and not self.is_global_zero:
            self.logged_elsewhere.update(self.lightning_module.trainer._logger_connector._logged_metrics)
        self._unlock_data()
        super().teardown()

    def _unlock_data(self) -> None:
        if self._data_lock is not None:
            fcntl.flock(self._data_lock, fcntl.LOCK_UN)
            os.close(self._data_lock)
            self._data_lock = None

    def setup(self, trainer: Any) -> None:
        self._has_evaluated = trainer.state.fn != TrainerFn.FITTING
        if trainer.state.fn == TrainerFn.FITTING:
            check_supported(trainer)
            try:
                with contextlib.ExitStack() as self._data_setup:
                    trainer.fit_loop.setup_data()
            finally:
                self._data_setup = None
            counts = self._counts_for(trainer.train_dataloader)
            trainer.accumulate_grad_batches = counts.of_rank
            trainer.fit_loop.run = lambda: self._fit(FitRun(trainer, counts))
        super().setup(trainer)

    def process_dataloader(self, dataloader: object) -> object:
        if self._data_setup is None:
            return dataloader
        loader = self._counts_for(dataloader).with_ranks_length(dataloader)
        # Lightning opens the loader next, which would use up the sampler's first draw.
        self._data_setup.enter_context(replaced(loader, "batch_sampler", []))
        # A persistent loader would keep that empty iterator.
        self._data_setup.enter_context(replaced(loader, "_iterator", None))
        return loader

    def _counts_for(self, loader: object) -> RankCounts:
        return RankCounts.of(loader, self.global_batch, self.lightning_module.trainer.accumulate_grad_batches)

    def _fit(self, run: FitRun) -> None:
        self._run, self._saves, self._meeting = run, None, None
        self._is_first_in_check = False
        try:
            self._saves = run.train()
        except BaseException:
            self._interrupted = run if hasattr(run, "members") else None
            if self._interrupted and self.is_global_zero:
                self._after_exception.enter_context(run.checkpoints.installed_after_exception())
            raise
        finally:
            self._run = None
            del self.lightning_module.trainer.fit_loop.run
        self._meeting = run.meeting
        run.finish()

    def backward(self, closure_loss: torch.Tensor, *args: Any, **kwargs: Any) -> Any:
        return super().backward(self._run.scaled_loss(closure_loss) if self._run else closure_loss, *args, **kwargs)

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
        """What is too large for the leader, or can't be loaded, stays each worker's own."""

        def offer() -> list[Any]:
            try:
                return [obj] if len(pickles.dump(obj)) < _MOST_BROADCAST_BYTES or self._meeting else []
            except UsageError:
                return []

        self._note_in_batch("broadcast", obj)
        rank = src
        if meeting := self._after_fit():
            offers = meeting.gather("broadcast", (self.global_rank, offer()))
            rank, received = min(offers, key=lambda it: (it[0] != src, it[0]))
        elif (members := self._members()) and src:
            rank, received = members.broadcast_from(self._place(), self.global_rank, src, offer)
        else:
            received = members.broadcast(self._place(), offer) if members else []
        if src and rank != src and received and received[0] is None:
            raise unsupported(f"strategy.broadcast from rank {src}", "no worker has that rank now. Use src=0")
        if not received:
            return obj
        return received[0].to(obj.device) if torch.is_tensor(obj) and torch.is_tensor(received[0]) else received[0]

    def _waiting_io(self) -> Any:
        """A file is published once it is whole, so it is not written in the background."""
        io = self.checkpoint_io
        return io.checkpoint_io if isinstance(io, AsyncCheckpointIO) else io

    def save_checkpoint(self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None) -> None:
        run, io, (folder, name) = self._run, self._waiting_io(), os.path.split(filepath)
        checkpoint = run.checkpoints.stamped(checkpoint, str(filepath)) if run else checkpoint

        def write(draft: str) -> None:
            io.save_checkpoint(checkpoint, f"{draft}/{name}", storage_options=storage_options)
            files = Folder(draft).files
            if type(io) is not TorchCheckpointIO and not files.find(draft) and files.exists(os.path.dirname(draft)):
                # This plugin keeps its checkpoints elsewhere, where nothing can rename them.
                io.remove_checkpoint(f"{draft}/{name}")
                io.save_checkpoint(checkpoint, filepath, storage_options=storage_options)

        if run and run.can_save():
            run.save(folder, write)
        elif self._saves:
            self._saves.save(folder, name, write)
        elif self._rank == 0:
            if self._interrupted and not run:
                checkpoint = self._interrupted.checkpoints.stamped_after_exception(checkpoint, str(filepath))
            io.save_checkpoint(checkpoint, filepath, storage_options=storage_options)

    def remove_checkpoint(self, filepath: Any) -> None:
        run, io, (folder, name) = self._run, self._waiting_io(), os.path.split(filepath)
        if run and run.can_save():
            is_stock = type(io).remove_checkpoint is TorchCheckpointIO.remove_checkpoint
            run.save(folder, lambda _: [name] if is_stock else io.remove_checkpoint(filepath))
        elif self._rank == 0:
            io.remove_checkpoint(filepath)
