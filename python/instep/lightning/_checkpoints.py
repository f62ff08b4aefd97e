"""Makes `ModelCheckpoint` take the same decisions on every worker, and again when a step's end is repeated.

The callback's state after step N is saved only with step N+1. So each checkpoint has a *stamp*, by which a job that
resumes after step N knows the files that it has written since, and the metrics that it chose them by.
"""

import contextlib
import functools
import itertools
import json
import os
import pickletools
import shutil
import warnings
import zipfile
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.plugins import TorchCheckpointIO

from .._trainers.drafts import Folder, modified
from .._trainers.hooks import replaced
from .._trainers.members import call_site, pack, unpack
from .._trainers.run import Run
from .._trainers.saving import Choice

STAMP = "instep"
"""The first key of a checkpoint."""
_ON_EXCEPTION = "on_exception"
"""The decision in the stamp of a checkpoint that a worker has saved as it left."""
_UNSAVED = "_last_checkpoint_saved", "_last_global_step_saved", "_defer_save_until_validation"
"""Attributes that decide what is saved, and are not in the `state_dict`."""
_OF_BEST = "best_k_models", "best_model_path", "best_model_score", "kth_best_model_path", "kth_value"
Metrics = dict[str, tuple[float, str]]
"""Each one's value and type."""


def pack_metrics(metrics: dict[str, Any]) -> Metrics:
    numbers = {name: it for name, it in metrics.items() if torch.is_tensor(it) and it.numel() == 1}
    return {name: (it.item(), str(it.dtype).removeprefix("torch.")) for name, it in numbers.items()}


def unpack_metrics(metrics: Metrics) -> dict[str, torch.Tensor]:
    return {name: torch.tensor(value, dtype=getattr(torch, kind)) for name, (value, kind) in metrics.items()}


def state_of(callback: Any) -> dict[str, Any]:
    names = _UNSAVED if isinstance(callback, ModelCheckpoint) else ()
    return dict(callback.state_dict() or {}) | {name: vars(callback)[name] for name in names if name in vars(callback)}


def load_state(callback: Any, entries: dict[str, Any]) -> None:
    state = dict(entries)
    # A callback may make its attributes only when the training starts.
    with contextlib.suppress(AttributeError, TypeError):
        state = state_of(callback) | entries
    if isinstance(callback, ModelCheckpoint):
        unsaved = {name: state.pop(name) for name in _UNSAVED if name in state}
        vars(callback).update(unsaved if state.get("dirpath") == callback.dirpath else {})
    callback.load_state_dict(state)


class _Stamp(NamedTuple):
    job: int | None
    step: int
    decision: str
    """The callback, and where it was called."""
    metrics: Metrics
    role: str = ""
    """Whether that callback keeps the file as one of its "top" ones, or as its "last"."""

    def is_by(self, callback: Any) -> bool:
        return self.decision.startswith(f"{callback.state_key} ")


def _role_of(path: str, callback: Any) -> str:
    """A callback notes a path before it saves there."""
    if path == callback.best_model_path or path in callback.best_k_models:
        return "top"
    return "last" if path == callback.last_model_path else ""


def _read_start(files: Any, path: str) -> list[Any]:
    """The first keys and values of a checkpoint. It runs none of the pickle, since the file may be anybody's."""
    try:
        with files.open(path, "rb") as file, zipfile.ZipFile(file) as archive:
            (name,) = (it for it in archive.namelist() if it.endswith("/data.pkl"))
            operations = itertools.islice(pickletools.genops(archive.open(name)), 16)
            return [value for code, value, _ in operations if "UNICODE" in code.name or "INT" in code.name]
    except (FileNotFoundError, IsADirectoryError, PermissionError, zipfile.BadZipFile, ValueError):
        return []


def _read_stamp(files: Any, path: str) -> _Stamp | None:
    start = _read_start(files, path)
    return _Stamp(*json.loads(start[1])) if start[:1] == [STAMP] else None


def _paths(callback: Any) -> list[str]:
    """Of all checkpoints in its folder."""
    files, depth = callback._fs, 1 + 2 * (callback.filename or "").count("/")
    files.invalidate_cache()
    return [it for it in files.find(str(callback.dirpath), maxdepth=depth) if it.endswith(callback.FILE_EXTENSION)]


class Checkpoints:
    def __init__(self, trainer: Any, run: Run) -> None:
        self._trainer = trainer
        self._run = run
        self._callbacks = [each for each in trainer.callbacks if isinstance(each, ModelCheckpoint)]
        self._decision: tuple[str, Metrics] = "", {}
        self._saved: set[str] = set()
        """The paths that this worker has saved, or waited for, since the step's end began."""
        self._deciding: Any = None
        """The callback that has made `_decision`."""
        self._is_repeated = False
        self._named_after_exception: set[str] = set()
        self._best_before: list[dict[str, Any]] = []
        """For each callback, as the step's end began."""
        self._chosen: dict[int, str] = {}
        """The path that each callback has saved as one of its top ones since."""
        self.inherited: set[str] = set()
        """Files that may be those of the job that this one was forked from."""

    @contextlib.contextmanager
    def installed(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for callback in self._callbacks:
                stock_name = callback._get_metric_interpolated_filepath_name
                for name, value in (
                    ("_monitor_candidates", functools.partial(self._agree, callback, callback._monitor_candidates)),
                    ("file_exists", functools.partial(self._is_taken, callback, callback._enable_version_counter)),
                    ("_enable_version_counter", True),
                    ("_get_metric_interpolated_filepath_name", functools.partial(self._name, stock_name)),
                    ("_remove_checkpoint", functools.partial(self._remove, callback, callback._remove_checkpoint)),
                    ("_link_checkpoint", self._link),
                ):
                    stack.enter_context(replaced(callback, name, value))
            yield

    def begin_end_of_step(self, *, is_repeated: bool) -> None:
        """`is_repeated` says that another process may have been through this step's end."""
        self._decision, self._deciding, self._saved, self._is_repeated = ("", {}), None, set(), is_repeated

    def note_best(self) -> None:
        self._best_before = [{name: getattr(each, name) for name in _OF_BEST} for each in self._callbacks]
        for best in self._best_before:
            best["best_k_models"] = dict(best["best_k_models"])
        self._chosen = {}

    def choices(self) -> list[Choice]:
        return [Choice(*os.path.split(path), [at, pack(self._best_before[at])]) for at, path in self._chosen.items()]

    def has_checkpoint(self, choice: Choice, step: int) -> bool:
        """A program's own saving may put it anywhere. That shows in the earlier ones being missing too."""
        index, before = choice.before
        files, path = self._callbacks[index]._fs, os.path.join(choice.folder, choice.name)
        files.invalidate_cache()
        if not all(map(files.exists, unpack(before)["best_k_models"])):
            return True
        stamp = _read_stamp(files, path)
        return stamp.job == self._run.members.job_id and stamp.step >= step if stamp else bool(files.exists(path))

    def take_back(self, choice: Choice) -> None:
        index, before = choice.before
        vars(self._callbacks[index]).update(unpack(before))

    def repeat_saves(self) -> None:
        """Repeats those that are no longer due, as by a clock or at an earlier end of the job. They deleted files."""
        for callback in self._callbacks if self._is_repeated else ():
            if callback._last_global_step_saved == self._trainer.global_step:
                continue
            stamps = {it.role: it for it in self._stamps(callback) if it.is_by(callback)}
            if stamp := stamps.get("top") or stamps.get("last"):
                self._decision, self._deciding = (stamp.decision, stamp.metrics), callback
                if "top" in stamps:
                    callback._save_topk_checkpoint(self._trainer, unpack_metrics(stamp.metrics))
                callback._save_last_checkpoint(self._trainer, unpack_metrics(stamp.metrics))

    def stamped(self, checkpoint: dict[str, Any], path: str) -> dict[str, Any]:
        self._saved.add(path)
        if self._run.is_fork and self._run.is_between_steps:
            self.inherited.discard(path)
        role = _role_of(path, self._deciding) if self._deciding else ""
        if role == "top" and self._best_before:
            self._chosen[self._callbacks.index(self._deciding)] = path
        stamp = {STAMP: json.dumps(_Stamp(self._run.members.job_id, self._run.job.applied, *self._decision, role))}
        return stamp | checkpoint | stamp

    @contextlib.contextmanager
    def installed_after_exception(self) -> Iterator[None]:
        """The stock `on_exception` saves under a name without asking whether it is free."""
        with contextlib.ExitStack() as stack:
            for callback in (each for each in self._callbacks if getattr(each, "save_on_exception", False)):
                name = functools.partial(self._name_after_exception, callback, callback.format_checkpoint_name)
                stack.enter_context(replaced(callback, "format_checkpoint_name", name))
                if self._run.is_fork:
                    stack.enter_context(replaced(callback, "_enable_version_counter", True))
            yield

    def _name_after_exception(self, callback: Any, stock: Any, metrics: Any, *args: Any, **kwargs: Any) -> str:
        """Adds a version unless the name is free, or the file is this job's and was not chosen by a metric."""

        def is_free(path: str) -> bool:
            if any(each.monitor and path in each.best_k_models for each in self._callbacks):
                return False
            return not self._is_another_jobs(callback, path)

        first: str = stock(metrics, *args, **kwargs)
        if args or kwargs:
            return first
        stem, extension = first.removesuffix(callback.FILE_EXTENSION), callback.FILE_EXTENSION
        versions = itertools.count(callback.STARTING_VERSION)
        others = (f"{stem}{callback.CHECKPOINT_JOIN_CHAR}v{version}{extension}" for version in versions)
        path = next(filter(is_free, itertools.chain([first], others)))
        self._named_after_exception.add(path)
        return path

    def stamped_after_exception(self, checkpoint: dict[str, Any], path: str) -> dict[str, Any]:
        """The job is closed by then, so only the file can tell it that this checkpoint is its own. It ends no step."""
        if path not in self._named_after_exception and all(path != it.last_model_path for it in self._callbacks):
            return checkpoint
        stamp = {STAMP: json.dumps(_Stamp(self._run.members.job_id, -1, _ON_EXCEPTION, {}))}
        return stamp | checkpoint | stamp

    def end(self) -> None:
        """`on_train_end` may save a first last.ckpt, and comes too late for the workers to agree on its name."""
        for callback in self._callbacks:
            ModelCheckpoint.on_train_end(callback, self._trainer, self._trainer.lightning_module)

    def forget_missing(self, io: object) -> None:
        """A callback notes its best checkpoint before that is published. A program's own saving may put it anywhere."""
        for callback in self._callbacks if type(io) is TorchCheckpointIO else ():
            is_stock = type(callback)._save_checkpoint is ModelCheckpoint._save_checkpoint
            folder, name = os.path.split(path := callback.best_model_path)
            if is_stock and path and Folder(folder).modified(name) is None:
                warnings.warn(f"the best checkpoint, {path}, is missing, so best_model_path is empty", stacklevel=1)
                callback.best_model_path = ""

    def has_saved_before(self, callback: Any) -> bool:
        """Whether an earlier process has saved this step with this callback."""
        members = self._run.members
        return callback in self._callbacks and members.once("saved before", lambda: any(self._stamps(callback)))

    def _own_stamp(self, callback: Any, path: str) -> _Stamp | None:
        stamp = _read_stamp(callback._fs, path)
        return stamp if stamp and stamp[:2] == (self._run.members.job_id, self._run.job.applied) else None

    def _stamps(self, callback: Any) -> Iterator[Any]:
        """Of this step's files. They are the newest, unless the job has been down since it wrote them."""
        paths = sorted(_paths(callback), key=lambda path: modified(callback._fs, path) or 0, reverse=True)
        stamps = (self._own_stamp(callback, path) for path in paths)
        return filter(None, stamps) if self._is_repeated else itertools.takewhile(bool, stamps)

    def _agree(self, callback: Any, stock: Any, trainer: Any) -> dict[str, Any]:
        """Every decision begins by reading the metrics. All workers take the writer's, and its callback's state."""
        own, decision, job = stock(trainer), f"{callback.state_key} {call_site()}", self._run.job

        def decide() -> tuple[str, dict[str, Any], Metrics]:
            earlier = (stamp.metrics for stamp in self._stamps(callback) if stamp.decision == decision)
            return job.worker, state_of(callback), pack_metrics(own) | next(earlier, {})

        worker, state, metrics = self._run.members.broadcast(decision, decide)
        if worker != job.worker:
            callback.dirpath = state.get("dirpath", callback.dirpath)
            load_state(callback, state)
        self._decision, self._deciding = (decision, metrics), callback
        return dict(own) | unpack_metrics(metrics)

    def _name(self, stock: Any, metrics: dict[str, Any], trainer: Any, del_filepath: str | None = None) -> Any:
        """Lightning writes over the file that it is about to delete."""
        is_inherited = self._run.is_fork and del_filepath in self.inherited
        return stock(metrics, trainer, None if is_inherited else del_filepath)

    def _is_taken(self, callback: Any, counts_versions: bool, path: str, _: object) -> bool:
        """A callback that counts no versions writes over any file, but in a fork only over the fork's own."""

        def look() -> bool:
            if not counts_versions:
                return self._is_another_jobs(callback, path)
            stamp = _read_stamp(callback._fs, path)
            if stamp and (stamp.job, stamp.decision) == (self._run.members.job_id, _ON_EXCEPTION):
                return any(path == other.last_model_path for other in self._callbacks if other is not callback)
            stamp = None if path in self._saved else self._own_stamp(callback, path)
            is_repeated = stamp is not None and (stamp.is_by(callback) or not stamp.role)
            return not is_repeated and bool(callback._fs.exists(path))

        return (counts_versions or self._run.is_fork) and bool(self._run.members.once(f"exists {path}", look))

    def _is_another_jobs(self, callback: Any, path: str) -> bool:
        stamp = _read_stamp(callback._fs, path)
        return stamp.job != self._run.members.job_id if stamp else bool(callback._fs.exists(path))

    def _remove(self, callback: Any, stock: Any, trainer: Any, path: str) -> None:
        """Lightning keeps to its `dirpath` only on a local disk."""
        is_inside = "://" not in path or path.startswith(os.path.join(callback.dirpath, ""))
        if is_inside and path not in self.inherited:
            stock(trainer, path)

    def _link(self, _: object, path: str, link: str) -> None:
        folder, name = os.path.split(link)

        def write(draft: str) -> None:
            try:
                os.symlink(os.path.relpath(path, folder), os.path.join(draft, name))
            except OSError:
                shutil.copy(path, os.path.join(draft, name))

        if os.path.abspath(path) != os.path.abspath(link):
            self._run.save(folder, write)
