"""Finds files on a disk or in a bucket, and reads ranges of them."""

import fnmatch
import glob
import io
import itertools
import os
import re
import zlib
from collections.abc import Iterable, Sequence
from pathlib import Path, PurePosixPath
from typing import BinaryIO, NamedTuple
from urllib.parse import unquote

from .._errors import UsageError
from .._native import Bucket

File = str | os.PathLike[str]
Version = tuple[int, str]
"""A file's size, and a mark that changes with its contents."""

_URL = re.compile(r"(?P<scheme>\w+)://(?P<bucket>[^/?]*)/?(?P<path>[^?]*)(?P<options>.*)", re.DOTALL)
_MOST_LISTINGS = 4
"""With more URLs of one folder, that folder is listed once, and not once for each."""
_MARKED_BYTES = 4096
_buckets: dict[tuple[int, str], Bucket] = {}
"""By process. A forked process shares its parent's connections, and must not use or close them."""


class Found(NamedTuple):
    path: PurePosixPath
    bucket: str
    """Its URL, with any options. It is empty for a file on a disk."""
    size: int
    has_any_ending: bool = False
    """Whether a pattern found it that ends in a wildcard, and so takes any kind of file."""
    version: Version | None = None
    """That which was opened. Every later read must be of it."""

    def __str__(self) -> str:
        """Without the options, which may have keys."""
        return f"{self.bucket.partition('?')[0]}/{self.path}" if self.bucket else str(self.path)


def find(files: File | Iterable[File]) -> list[Found]:
    """Takes paths and URLs, which may be patterns. The order is that of the paths, wherever the files are."""
    found: list[Found] = []
    patterns: dict[tuple[str, str], list[str]] = {}
    for each in [files] if isinstance(files, str | os.PathLike) else files:
        file = os.fspath(each)
        if not (url := _URL.fullmatch(file)):
            found += _on_disk(file)
        elif url["scheme"] == "file":
            found += _on_disk(unquote(file.removeprefix("file://")))
        else:
            bucket, pattern = f"{url['scheme']}://{url['bucket']}{url['options']}", unquote(url["path"])
            patterns.setdefault((bucket, _literal_start(pattern).rpartition("/")[0]), []).append(pattern)
    for (bucket, _), in_folder in patterns.items():
        for together in [in_folder] if len(in_folder) > _MOST_LISTINGS else ([each] for each in in_folder):
            found += _in_bucket(bucket, together)
    return sorted(found)


def _on_disk(file: str) -> list[Found]:
    """`glob` names a file twice if a pattern has two `**`. A link that leads nowhere is an error."""
    paths = {file} if os.path.exists(file) else {it for it in glob.glob(file, recursive=True) if not os.path.isdir(it)}
    return [_found(path, "", os.path.getsize(path), file) for path in paths or [file]]


def _found(path: str, bucket: str, size: int, pattern: str) -> Found:
    return Found(PurePosixPath(path), bucket, size, has_any_ending=path != pattern and pattern.endswith(("*", "?")))


def _in_bucket(bucket: str, patterns: list[str]) -> Iterable[Found]:
    prefix = os.path.commonprefix(list(map(_literal_start, patterns)))  # noqa: RUF071 (a prefix needn't be a folder)
    sizes = dict(_open(bucket).list(prefix))
    for pattern in patterns:
        parts = pattern.split("/")
        keys = [pattern] if pattern in sizes else [key for key in sizes if _matches(key.split("/"), parts)]
        if not keys:
            raise UsageError(
                f"no file matches {Found(PurePosixPath(pattern), bucket, 0)}\n"
                "hint: name the files, or give a pattern such as s3://bucket/folder/*.npy"
            )
        yield from (_found(key, bucket, sizes[key], pattern) for key in keys)


def _literal_start(pattern: str) -> str:
    return re.split(r"[*?\[]", pattern, maxsplit=1)[0]


def _matches(names: list[str], patterns: list[str]) -> bool:
    """As `glob` does, so that a copy of the files on a disk gives the same data set."""
    if not names or not patterns:
        return names == patterns
    if names[0].startswith(".") and not patterns[0].startswith("."):
        return patterns[0] == "**" and _matches(names, patterns[1:])
    if patterns[0] == "**":
        return _matches(names, patterns[1:] or ["*"]) or _matches(names[1:], patterns)
    return fnmatch.fnmatchcase(names[0], patterns[0]) and _matches(names[1:], patterns[1:])


def _open(bucket: str) -> Bucket:
    if (key := (os.getpid(), bucket)) not in _buckets:
        return _buckets.setdefault(key, Bucket(bucket))
    return _buckets[key]


def open_all(files: Sequence[Found], size: int) -> list[tuple[Found, bytes]]:
    """Each file with its version, and its first bytes."""
    answers: list[tuple[bytes, Version]] = []
    for bucket, group in itertools.groupby((file for file in files if file.size), lambda file: file.bucket):
        answers += _read(bucket, [(str(file.path), 0, min(size, file.size)) for file in group])
    rest = iter(answers)
    everything = [next(rest) if file.size else (b"", None) for file in files]
    return [(file._replace(version=version), data) for file, (data, version) in zip(files, everything, strict=True)]


def read(file: Found, start: int, end: int) -> bytes:
    """A range of a file that has been opened."""
    if start == end:
        return b""
    ((data, version),) = _read(file.bucket, [(str(file.path), start, end)])
    check_is_unchanged(file, file.version, version)
    return data


class Reopened(io.RawIOBase):
    """One version of a file on a disk, for a library to read. It is open only during a read."""

    def __init__(self, path: Path, version: Version) -> None:
        self._file, self._place = Found(PurePosixPath(path), "", version[0], version=version), 0

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._place = offset + (0, self._place, self._file.size)[whence]
        return self._place

    def read(self, size: int = -1) -> bytes:
        data = read(self._file, self._place, self._file.size if size < 0 else self._place + size)
        self._place += len(data)
        return data


def _read(bucket: str, ranges: list[tuple[str, int, int]]) -> list[tuple[bytes, Version]]:
    if bucket:
        return [(data, (size, tag)) for data, size, tag in _open(bucket).read(ranges)]
    return list(itertools.starmap(_read_on_disk, ranges))


def _read_on_disk(path: str, start: int, end: int) -> tuple[bytes, Version]:
    with Path(path).open("rb", buffering=0) as file:
        return os.pread(file.fileno(), end - start, start), version_of(file)


def version_of(file: BinaryIO) -> Version:
    """Take it after the read. The first bytes stand in for the inode, which a mounted bucket numbers anew at times."""
    status, beginning = os.fstat(file.fileno()), os.pread(file.fileno(), _MARKED_BYTES, 0)
    return status.st_size, f"{status.st_mtime_ns} {zlib.crc32(beginning)}"


def check_is_unchanged(name: object, opened: Version | None, now: Version) -> None:
    if now != opened:
        change = "become shorter" if opened and now[0] < opened[0] else "been written again"
        raise UsageError(
            f"{name} has {change} since this worker opened it\n"
            "hint: the data must not change during a job. Put the old file back, and give new data new names"
        )
