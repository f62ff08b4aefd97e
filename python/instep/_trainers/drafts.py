"""A hidden folder beside the checkpoints, in which a worker writes files before it moves them into place.

The folder is also that worker's right to publish and to delete, since it does both by a rename from or into it. Whoever
publishes first takes away the drafts of this and earlier steps. So a worker that was paused after it had checked that
it may publish can no longer do so.
"""

import contextlib
import math
import os
import re
import shutil
import uuid
from collections.abc import Container, Sequence
from typing import Any

import fsspec
from fsspec.implementations.local import LocalFileSystem

_NAME = re.compile(r"\.instep-(\d+)-\w+")
_MARK = "mark"


def modified(files: Any, path: str) -> float | None:
    """By the storage's own clock, and infinite if it has none. `None` if there is no such file."""
    try:
        return float(files.modified(path).timestamp())
    except FileNotFoundError:
        return None
    except NotImplementedError:
        return math.inf if files.exists(path) else None


class Folder:
    """A local folder, or one that has a URL."""

    def __init__(self, url: str) -> None:
        self.files, path = fsspec.core.url_to_fs(url or os.curdir)
        self.is_local = isinstance(self.files, LocalFileSystem)
        self.path: str = path if self.is_local else url

    def __truediv__(self, name: str) -> str:
        return os.path.join(self.path, name)

    def names(self) -> set[str]:
        self.files.invalidate_cache()
        try:
            paths = os.listdir(self.path) if self.is_local else self.files.ls(self.path, detail=False)
        except FileNotFoundError:
            return set()
        return {os.path.basename(path.rstrip("/")) for path in paths}

    def drafts(self) -> list["Draft"]:
        return [Draft(self, name) for name in self.names() if _NAME.fullmatch(name)]

    def now(self, step: int) -> float | None:
        """The storage's clock, or `None` if it must be asked again."""
        if self.is_local:
            with contextlib.suppress(OSError):
                os.utime(self.path)
                return modified(self.files, self.path)
        probe = Draft.create(self, step)
        now = probe.touched()
        probe.remove()
        return now

    def modified(self, name: str) -> float | None:
        self.files.invalidate_cache()
        return modified(self.files, self / name)


class Draft:
    def __init__(self, folder: Folder, name: str) -> None:
        self._folder = folder
        self._files: Any = folder.files
        self._path = folder / name
        self.name = name
        self.step = int(name.split("-")[1])
        self.contents = f"{self._path}/new"
        """What is written here is published under the same names."""

    @classmethod
    def create(cls, folder: Folder, step: int) -> "Draft":
        draft = cls(folder, f".instep-{step}-{uuid.uuid4().hex}")
        folder.files.makedirs(folder.path, exist_ok=True)
        # Another worker may take it away at any time.
        with contextlib.suppress(FileNotFoundError):
            folder.files.makedirs(draft.contents, exist_ok=True)
            folder.files.pipe_file(f"{draft._path}/{_MARK}", b"")
        return draft

    def touched(self) -> float | None:
        """`None` once it has been taken away, even if a writer has made the folder again."""
        return self._folder.modified(f"{self.name}/{_MARK}")

    def touch(self) -> None:
        with contextlib.suppress(OSError):
            if self._folder.is_local:
                os.utime(f"{self._path}/{_MARK}")
            elif self.touched() is not None:
                self._files.pipe_file(f"{self._path}/{_MARK}", b"")

    def publish(self, obsolete: Sequence[str], spared: Container[str] = ()) -> bool:
        """Moves the contents into place, and deletes these names there. Returns `False` if it was taken away.

        `spared` names this worker's other drafts.
        """
        if self.touched() is None:
            return False
        for other in self._folder.drafts():
            if other.name != self.name and other.name not in spared and other.step <= self.step:
                self._delete(other.name)
        try:
            if self._folder.is_local:
                _move_into(self.contents, self._folder.path)
            else:
                for path in self._files.find(self.contents):
                    self._files.mv(path, self._folder / path.partition(f"{self.name}/new/")[2])
        except FileNotFoundError:
            return False
        for name in obsolete:
            self._delete(name)
        return self.touched() is not None

    def _delete(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            if self._folder.is_local:
                os.rename(self._folder / name, f"{self._path}/old-{uuid.uuid4().hex}")
            elif self.touched() is not None:
                self._files.rm(self._folder / name, recursive=True)

    def remove(self) -> None:
        if self._folder.is_local:
            shutil.rmtree(self._path, ignore_errors=True)
        else:
            with contextlib.suppress(FileNotFoundError):
                self._files.rm(self._path, recursive=True)


def _move_into(source: str, target: str) -> None:
    """In the order in which they were written. A folder that exists already keeps its other files."""
    for entry in sorted(os.scandir(source), key=lambda it: it.stat(follow_symlinks=False).st_mtime_ns):
        path = os.path.join(target, entry.name)
        if entry.is_dir(follow_symlinks=False) and os.path.isdir(path):
            _move_into(entry.path, path)
        else:
            os.replace(entry.path, path)
