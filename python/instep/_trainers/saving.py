"""Saving files as one decision of the job: one worker writes, another takes over if it is lost, and the rest wait."""

import contextlib
import random
import threading
import time
import warnings
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

from .._errors import Error
from .drafts import Draft, Folder
from .hooks import replaced
from .members import Members, call_site

Write = Callable[[str], Sequence[str] | None]
"""Writes new files into the given folder. It may return the names of old ones that are then to be deleted."""

_SILENCE_SECONDS = 10
"""After the job, a worker takes a save over when nobody has been seen at work on it for this long, or up to twice."""
_TOUCH_SECONDS = 1
_POLL_SECONDS = 0.1
OF_WEIGHTS = ".safetensors", ".bin", ".pt", ".pth", ".ckpt"


def _fill(draft: Draft, write: Write) -> Sequence[str]:
    try:
        return write(draft.contents) or []
    except Exception:
        # A draft that was taken away explains any error, and is never published.
        if draft.touched() is not None:
            raise
        return []


class _Save(NamedTuple):
    name: str
    url: str
    write: Write
    then: Callable[[], object]


class Choice(NamedTuple):
    """A checkpoint that a trainer has begun to count among its best, although it may never be published."""

    folder: str
    name: str
    before: Any
    """What the trainer needs to take that back, as JSON."""


class SavesInJob:
    """Only a confirmed state is published. Until then the saves wait, in their order, so that none deletes too early.

    A sole survivor's state, or one in a dispute, may be confirmed only by the next step. So the writer keeps drafts of
    it, which stand if it takes that step and is confirmed without having loaded another state. That step carries
    `warning`, so that a successor gives it if the writer is lost first.
    """

    def __init__(self, members: Members, count_loads: Callable[[], int]) -> None:
        self._members = members
        self._count_loads = count_loads
        self._step = 0
        self._waiting: list[_Save] = []
        self._drafts: list[tuple[Draft, Sequence[str]]] = []
        """For each of those, with the names that it deletes."""
        self._loads_at_drafts = 0
        self._settled: int | None = None
        """The last step after which this worker has published the earlier saves, or has warned of them."""
        self._published: int | None = None
        """The last step whose drafts this worker has published."""

    @property
    def is_waiting(self) -> bool:
        return bool(self._waiting)

    def is_left_out(self, step: int, folder: str, is_there: Callable[[], bool]) -> bool:
        """Whether a save that has waited for the step after this one is missing for good."""
        if self._published == step:
            return False
        # That takes the draft of a writer that was paused just before its rename.
        fence = Draft.create(Folder(folder), step)
        fence.publish([])
        fence.remove()
        return not is_there()

    def save(self, step: int, url: str, write: Write, then: Callable[[], object]) -> None:
        """`then` follows once the files are there."""
        self._step = step
        self._waiting.append(_Save(call_site(), url, write, then))
        self._save_waiting()

    def before_hooks(self, step: int, warning: str, *, has_taken_it: bool, is_writer: bool) -> None:
        """For each attempt after this step, whose `warning` is given unless this worker has published those saves."""
        if step == self._step:
            self._save_waiting()
        elif self._waiting:
            warning = self.warning() if has_taken_it else warning
            if has_taken_it and is_writer and self._publish_drafts():
                self._settled, self._published = step, self._step
            self._remove_drafts()
            self._waiting.clear()
        if warning and is_writer and step != self._settled:
            self._settled = step
            warnings.warn(warning, stacklevel=1)

    def after_hooks(self, *, is_writer: bool) -> None:
        if self._waiting and is_writer and not self._has_drafts():
            self._remove_drafts()
            self._loads_at_drafts = self._count_loads()
            for save in self._waiting:
                draft = Draft.create(Folder(save.url), self._step)
                with replaced(self._members, "is_working_alone", True):
                    self._drafts.append((draft, _fill(draft, save.write)))

    def check_all_saved(self) -> None:
        self._remove_drafts()
        if self._waiting:
            raise Error(f"{self.warning()}\nhint: run the program again, which repeats that step's end")

    def warning(self) -> str:
        """For the case that the waiting saves are never published. It is empty if none waits."""
        if not self._waiting:
            return ""
        return (
            f"the checkpoint of step {self._step} in {self._waiting[0].url} may be missing, since no hash has "
            "confirmed its writer's state"
        )

    def _save_waiting(self) -> None:
        while self._waiting and _try_save(self._members, self._step, self._waiting[0]):
            self._remove_drafts()
            self._waiting.pop(0).then()

    def _has_drafts(self) -> bool:
        return len(self._drafts) == len(self._waiting) and self._loads_at_drafts == self._count_loads()

    def _publish_drafts(self) -> bool:
        if not (self._has_drafts() and self._members.has_confirmed_state()):
            return False
        self._members.ask_position()
        own = {draft.name for draft, _ in self._drafts}
        for save, (draft, obsolete) in zip(self._waiting, self._drafts, strict=True):
            if self._members.is_behind() or not draft.publish(obsolete, spared=own):
                return False
            save.then()
        return True

    def _remove_drafts(self) -> None:
        while self._drafts:
            self._drafts.pop()[0].remove()


def _try_save(members: Members, step: int, save: _Save) -> bool:
    """Returns whether it is done. So it is if the job has gone past this step, since its members have then saved it."""
    folder = Folder(save.url)

    def write_draft() -> tuple[str, Sequence[str]]:
        draft = Draft.create(folder, step)
        drafts.callback(draft.remove)
        return draft.name, _fill(draft, save.write)

    def publish() -> bool:
        draft = Draft(folder, written)
        # The leader's answer came after the draft was made. So whoever saves a later step will see the draft.
        is_published = not members.is_behind() and draft.publish(obsolete)
        draft.remove()
        return is_published

    while members.has_confirmed_state():
        members.ask_position()
        if members.is_behind():
            return True
        with contextlib.ExitStack() as drafts:
            written, obsolete = members.once(f"write {save.name}", write_draft)
            if members.once(f"publish {written}", publish):
                return True
    return False


class SavesAfterJob:
    """The job is closed, so the workers can see each other only in the output folder. All have the same model."""

    def __init__(self, step: int, ended: float, *, is_writer: bool) -> None:
        """`ended` is when this worker had the job's last step, by `time.monotonic`."""
        self._step = step
        self._ended = ended
        self._is_writer = is_writer
        self._saved: dict[tuple[str, str | None], float | None] = {}
        """When each file was written that has been saved so far."""

    def save(self, url: str, last_file: str | None, write: Write) -> None:
        """Returns once the files are in place, of which `last_file` is written last. `None` is any of weights."""
        folder = Folder(url)
        is_saved: Callable[[], bool] = (lambda: False) if self._is_writer else self._watch(folder, last_file)
        while not is_saved():
            if not self._is_writer and _await_another(folder, is_saved):
                break
            draft = Draft.create(folder, self._step)
            with _showing_life(draft):
                obsolete = _fill(draft, write)
                if not is_saved() and draft.publish(obsolete):
                    break
        self._saved[folder.path, last_file] = _written(folder, last_file)

    def _watch(self, folder: Folder, name: str | None) -> Callable[[], bool]:
        """Tells whether the file is newer than the job's last step, and than its own last save."""
        since = self._saved.get((folder.path, name))
        while since is None:
            now = folder.now(self._step)
            since = now and now - (time.monotonic() - self._ended)
        return lambda: (_written(folder, name) or 0) > since


def _written(folder: Folder, name: str | None) -> float | None:
    if name is not None:
        return folder.modified(name)
    names = (path.rpartition("/")[2] for path in folder.files.find(folder.path, maxdepth=1))
    return max((folder.modified(it) or 0 for it in names if it.endswith(OF_WEIGHTS)), default=None)


def _await_another(folder: Folder, is_saved: Callable[[], bool]) -> bool:
    """Returns `False` if nobody seems to be saving. The wait is random, so that not all take over at once."""
    patience, seen, changed = _SILENCE_SECONDS * random.SystemRandom().uniform(1, 2), None, 0.0
    # The script may go on to list or copy the folder, so the draft must be gone too.
    while not is_saved() or folder.drafts():
        if (marks := {draft.name: draft.touched() for draft in folder.drafts()}) != seen:
            seen, changed = marks, time.monotonic()
        if time.monotonic() - changed > patience:
            return is_saved()
        time.sleep(_POLL_SECONDS if folder.is_local else _TOUCH_SECONDS)
    return True


@contextlib.contextmanager
def _showing_life(draft: Draft) -> Iterator[None]:
    """Touches the draft meanwhile, and removes it afterwards."""

    def touch() -> None:
        while not has_ended.wait(_TOUCH_SECONDS):
            draft.touch()

    has_ended, thread = threading.Event(), threading.Thread(target=touch, daemon=True)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()
        draft.remove()
