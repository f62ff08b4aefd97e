"""The Trainer's checkpoints, which the stock methods write and rotate in a draft of the output folder."""

import contextlib
import itertools
import json
import os
import re
import shutil
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from .._trainers.hooks import replaced
from .._trainers.run import Run
from .._trainers.saving import OF_WEIGHTS, Choice

OF_BEST = "best_metric", "best_global_step", "best_model_checkpoint"
_WEIGHTS = re.compile(r"(model|pytorch_model)(?:-\d{5}-of-\d{5})?\.(safetensors|bin)(?:\.index\.json)?")
_STAMP = ".instep-job"
"""A file in each checkpoint that was saved as the best, with the id of the job that has saved it."""
_MOST_BYTES_COPIED = 32 << 20
"""Of each file that a fork's subfolder begins with. That is enough for a tokenizer."""


def _checkpoint_in(folder: str, step: int) -> str:
    return os.path.join(folder, f"{PREFIX_CHECKPOINT_DIR}-{step}")


def saved_steps(folder: str) -> set[int]:
    ends = (it.name.partition("-")[2] for it in Path(folder).glob(f"{PREFIX_CHECKPOINT_DIR}-*"))
    return {int(end) for end in ends if end.isdecimal()}


def _time_of_saving(checkpoint: Path) -> float | None:
    """By the Trainer's own files, since a callback may touch the folder later."""
    files = (it for it in checkpoint.glob("*") if it.name == TRAINER_STATE_NAME or _WEIGHTS.fullmatch(it.name))
    return max((it.lstat().st_mtime for it in files), default=None)


def _times_of_checkpoints(folder: str, step: int) -> dict[Path, float]:
    """Of all but this step's.

    A paused writer's callback may make a deleted one's folder again. So a folder without the Trainer's files counts as
    older than those of the steps between it and this one.
    """
    olds = {it for it in Path(folder).glob(f"{PREFIX_CHECKPOINT_DIR}-*") if it.is_dir()}
    saved = {it: _time_of_saving(it) for it in olds - {Path(_checkpoint_in(folder, step))}}
    times = {it: it.stat().st_mtime if time is None else time for it, time in saved.items()}
    earlier = (Path(_checkpoint_in(folder, it)) for it in sorted(saved_steps(folder), reverse=True) if it < step)
    for newer, older in itertools.pairwise(it for it in earlier if it in saved):
        if saved[older] is None:
            times[older] = min(times[older], times[newer] - 0.001)
    return times


def subfolder_of_fork(run: Run, folder: str, old_jobs_folder: str | None) -> str:
    """The Trainer overwrites and rotates every checkpoint in a folder, so a fork shares none with another job.

    A fork that was restarted before its first step may have saved the present one. The Hub is sent no `_*`.
    """
    own = range(run.members.forked_at or 0, run.job.applied + 1)
    is_shared = old_jobs_folder in (None, os.path.abspath(folder)) or any(it not in own for it in saved_steps(folder))
    name = f"_fork-{run.members.job_id or 0:x}" if is_shared else ""
    make_subfolder(folder, name)
    return name


def make_subfolder(folder: str, name: str) -> None:
    """It stands in for `output_dir`, where a callback may expect the small files and the folders of its script."""
    if not name or (subfolder := Path(folder, name)).is_dir():
        return
    (draft := Path(folder, f".{name}-{uuid.uuid4().hex}")).mkdir(parents=True)
    root, links = Path(folder).resolve(), dict[Path, Path]()
    for old in Path(folder).iterdir():
        if old.name.startswith((".", "_fork-", f"{PREFIX_CHECKPOINT_DIR}-")) or old.name.endswith(OF_WEIGHTS):
            continue
        # The old job may still be running, and may be another user's.
        with contextlib.suppress(FileNotFoundError, PermissionError):
            if old.is_dir():
                inner = () if _is_inner_link(old, folder) else old.iterdir()
                for each in filter(Path.is_dir, (old, *inner)):
                    if _is_inner_link(each, folder):
                        links[draft / each.relative_to(folder)] = draft / each.resolve().relative_to(root)
                    else:
                        (draft / each.relative_to(folder)).mkdir(parents=True)
            elif old.is_file() and old.stat().st_size <= _MOST_BYTES_COPIED and not _is_in_checkpoint(old, root):
                shutil.copyfile(old, draft / old.name)
    # A link to one of the old job's checkpoints is left out, like its target.
    for link, target in links.items():
        if target.is_dir():
            link.symlink_to(os.path.relpath(target, link.parent))
    try:
        draft.rename(subfolder)
    except OSError:
        # Another worker has been first.
        shutil.rmtree(draft)
        subfolder.mkdir(exist_ok=True)


def _is_in_checkpoint(path: Path, root: Path) -> bool:
    return any(it.parent == root and it.name.startswith(f"{PREFIX_CHECKPOINT_DIR}-") for it in path.resolve().parents)


def _is_inner_link(path: Path, folder: str) -> bool:
    return path.is_symlink() and path.resolve().is_relative_to(Path(folder).resolve())


def stale_weights(new: str | Path, old: str | Path) -> list[str]:
    """The files in the folder `old` that the weights in `new` replace under other names, as they have other shards."""
    names = {it.name for it in Path(new).glob("*")}
    kinds = {match.groups() for match in map(_WEIGHTS.fullmatch, names) if match}
    matches = (_WEIGHTS.fullmatch(it.name) for it in Path(old).glob("*") if it.name not in names)
    return [match.string for match in matches if match and match.groups() in kinds]


@contextlib.contextmanager
def with_model_card(draft: str, folder: str) -> Iterator[None]:
    """PEFT updates the README.md that it finds, and otherwise writes an empty form, which would replace it."""
    old, new = Path(folder, "README.md"), Path(draft, "README.md")
    text = old.read_bytes() if old.is_file() and not new.exists() else None
    if text is not None:
        new.write_bytes(text)
    yield
    if text is not None and new.is_file() and new.read_bytes() == text:
        new.unlink()


def save_checkpoint(trainer: Any, run: Run, save_stock: Callable[[], None]) -> None:
    folder, state = os.fspath(trainer._get_output_dir(None)), trainer.state

    def write(draft: str) -> list[str]:
        """An empty folder stands for each old checkpoint, so the stock rotation shows which are to go."""
        new, best = Path(_checkpoint_in(draft, state.global_step)), state.best_model_checkpoint
        olds = _times_of_checkpoints(folder, state.global_step)
        for old, time in olds.items():
            Path(draft, old.name).mkdir()
            os.utime(Path(draft, old.name), (0, time))
        is_here = best and Path(best).parent == Path(folder)
        with (
            trainer._as_writer(),
            replaced(state, "best_model_checkpoint", os.path.join(draft, Path(best).name) if is_here else best),
            replaced(trainer, "_get_output_dir", lambda *_, **__: draft),
            replaced(trainer, "_push_from_checkpoint", lambda _: None),
        ):
            save_stock()
        is_best = state.best_global_step == state.global_step
        with replaced(state, "best_model_checkpoint", os.path.join(folder, new.name) if is_best else find_best()):
            state.save_to_json(str(new / TRAINER_STATE_NAME))
        if is_best:
            (new / _STAMP).write_text(str(run.members.job_id))
        kept = [old for old in olds if Path(draft, old.name).exists()]
        for old in kept:
            Path(draft, old.name).rmdir()
        stale = [f"{new.name}/{name}" for name in stale_weights(new, Path(folder, new.name))]
        return stale + [old.name for old in olds if old not in kept]

    def find_best() -> str | None:
        best = _checkpoint_in(folder, state.best_global_step)
        return best if state.best_global_step and os.path.exists(best) else state.best_model_checkpoint

    def note_saved() -> None:
        state.best_model_checkpoint = run.members.once("best checkpoint", find_best)
        if trainer.args.push_to_hub and not run.members.is_behind():
            trainer._push_from_checkpoint(_checkpoint_in(folder, state.global_step))

    run.save(folder, write, note_saved)


def choices_of(trainer: Any, before: dict[str, Any]) -> list[Choice]:
    step = trainer.state.best_global_step
    if step == before.get("best_global_step", step):
        return []
    return [Choice(*os.path.split(_checkpoint_in(os.fspath(trainer._get_output_dir(None)), step)), before)]


def is_saved_as_best(checkpoint: Path, run: Run) -> bool | None:
    """`None` if it has no stamp."""
    with contextlib.suppress(OSError):
        return (checkpoint / _STAMP).read_text() == str(run.members.job_id)
    return None


def recall_best(trainer: Any, run: Run) -> bool:
    """Returns whether an earlier process has saved this step as the best.

    That verdict stands, even if the evaluation is not repeated or gives another result, since files were deleted by it.
    """
    state = trainer.state
    file = Path(_checkpoint_in(trainer._get_output_dir(None), state.global_step), TRAINER_STATE_NAME)
    try:
        saved = json.loads(file.read_text())
    except (OSError, ValueError):
        return False
    if saved.get("best_global_step") != state.global_step or not _is_own(file.parent, saved, state, run):
        return False
    vars(state).update({name: saved[name] for name in OF_BEST})
    return True


def _is_own(checkpoint: Path, saved: dict[str, Any], state: Any, run: Run) -> bool:
    """An earlier experiment may have left a checkpoint of the same step, even with the same logs."""
    if (is_stamped := is_saved_as_best(checkpoint, run)) is not None:
        return is_stamped
    # A callback may have removed the stamp, and 0.2.0 wrote none.
    if state.best_model_checkpoint and not os.path.isdir(state.best_model_checkpoint):
        return True
    earlier = [entry for entry in state.log_history if entry.get("step", 0) < state.global_step]
    return "job" not in run.notes.latest and bool(earlier) and saved["log_history"][: len(earlier)] == earlier
