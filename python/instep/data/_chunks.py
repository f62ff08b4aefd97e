"""Opens the source of a `datasets` stream in the middle: at a Parquet row group, or at a chunk of a file of lines.

`datasets` infers types for each chunk by itself, so a file is cut only where its own reader ends one. The count parses
each chunk again from its bytes alone, and a file in which that gives other rows is not cut.
"""

import contextlib
import copy
import csv
import io
import itertools
import sys
import uuid
import zlib
from collections import deque
from collections.abc import Iterator
from typing import Any

import fsspec
import pyarrow
from datasets.utils.sharding import _split_gen_kwargs

from .._errors import UsageError

Chunk = list[int]
"""The offset, the size and the checksum of some lines. A row group needs none of these."""
Tables = Iterator[tuple[Any, Any]]
"""Arrow tables, each after its key."""
_RECORDS_AFTER_THE_END = 1000
"""This many are parsed to see whether a file has grown, since some may be comments and give no row."""


def changed_data(what: str) -> UsageError:
    return UsageError(f"{what}\nhint: the data must not change during a job. For a new job, count the shards again")


def from_chunk(source: Any, chunks: list[Chunk], first: int) -> Any:
    """The source of one shard, without the rows before this chunk."""
    if not first:
        return source
    if chunks[first]:
        return _with_tables(source, _read_lines(source, chunks, first))
    if len(groups := _row_groups(source)) != len(chunks):
        raise changed_data(f"lengths has {len(chunks)} row groups for a shard that has {len(groups) or 1}")
    return _with_tables(source, (table for group in groups[first:] for table in _read_group(source, group)))


class ChunkFinder:
    """Finds the chunks of a shard while `self.source` is read."""

    def __init__(self, source: Any) -> None:
        self.chunks: list[Chunk] = []
        """Empty in the end if the shard can't be cut."""
        self.first_rows: list[int] = []
        self.source = source
        if groups := _row_groups(source):
            self.source = _with_tables(source, self._find_groups(source, groups))
        elif _format(source) in ("Json", "Csv", "Text"):
            self.source = _with_tables(source, self._find_lines(source))

    def _find_groups(self, source: Any, groups: list[dict[str, Any]]) -> Tables:
        rows = 0
        for group in groups:
            self.chunks.append([])
            self.first_rows.append(rows)
            for key, table in _read_group(source, group):
                rows += len(table)
                yield key, table

    def _find_lines(self, source: Any) -> Tables:
        rest, rows = iter(source.generate_tables_fn(**source.kwargs)), 0
        ahead = deque(itertools.islice(rest, 2))
        with _open(source) if len(ahead) == 2 and _plain_file(source) else contextlib.nullcontext() as file:
            cutter = _Cutter(source, file) if file and _can_seek(file) else None
            for key, table in itertools.chain((ahead.popleft() for _ in range(len(ahead))), rest):
                if cutter and (chunk := cutter.cut(table)):
                    self.chunks.append(chunk)
                else:
                    cutter, self.chunks = None, []
                self.first_rows.append(rows)
                rows += len(table)
                yield key, table


class _Cutter:
    def __init__(self, source: Any, file: Any) -> None:
        config, is_csv = _builder(source).config, _format(source) == "Csv"
        has_header = is_csv and (config.header == 0 or (config.header == "infer" and not config.names))
        self._source = source
        self._records = _records(source, file)
        self._header = next(self._records, b"") if has_header else b""
        self._offset = len(self._header)

    def cut(self, table: Any) -> Chunk | None:
        """The file's next chunk, if its bytes alone give this table."""
        data = b"".join(itertools.islice(self._records, len(table)))
        offset, self._offset, whole = self._offset, self._offset + len(data), self._header + data
        return [offset, len(data), zlib.crc32(whole)] if _parses_as(self._source, whole, table) else None


def _with_tables(source: Any, tables: Tables) -> Any:
    other = copy.copy(source)
    other.generate_tables_fn = lambda **_: tables
    return other


def _row_groups(source: Any) -> list[dict[str, Any]]:
    """The arguments that read each. Old versions of `datasets` can't read a single one, and offer none here."""
    if not (_builder(source) and getattr(source, "generate_more_kwargs_fn", None)):
        return []
    split = source.reshard_data_sources()
    return list(_split_gen_kwargs(split.kwargs, split.num_shards))


def _read_group(source: Any, group: dict[str, Any]) -> Tables:
    """`datasets` takes a group's number of rows for its batch size, which Arrow refuses if the group is empty."""
    try:
        yield from source.generate_tables_fn(**group)
    except pyarrow.ArrowInvalid as error:
        if "BatchSize must be greater than 0" not in str(error) or _builder(source).config.batch_size:
            raise


def _builder(source: Any) -> Any:
    """The object that reads the files, if the source has any."""
    return getattr(getattr(source, "generate_tables_fn", None), "__self__", None)


def _format(source: Any) -> str:
    """`load_dataset` may derive a class with the data set's name, so this is the class that has the method."""
    return str(source.generate_tables_fn.__qualname__.partition(".")[0]) if _builder(source) else ""


def _plain_file(source: Any) -> str | None:
    """The URL of a compressed file has `::` in it, and such a file can only be read from its beginning."""
    files = [str(file) for files in source.kwargs.get("files_iterables", ()) for file in files]
    return files[0] if len(files) == 1 and "::" not in files[0] else None


def _open(source: Any) -> Any:
    """`datasets` gives the reader's module an `open` that knows URLs and the user's credentials."""
    return sys.modules[source.generate_tables_fn.__module__].open(_plain_file(source), "rb")


def _can_seek(file: Any) -> bool:
    """A file from an HTTP server without ranges says that it can, and then refuses."""
    with contextlib.suppress(OSError, ValueError):
        file.seek(1)
        file.seek(0)
        return True
    return False


def _records(source: Any, file: Any) -> Iterator[bytes]:
    """The bytes of each row. Blank lines are rows only in text, and a quoted field of CSV may span lines."""
    config, is_text = _builder(source).config, _format(source) == "Text"
    quote = config.quotechar if _format(source) == "Csv" and config.quoting != csv.QUOTE_NONE else None
    lines, quotes = [], 0
    # Latin-1 has one character for each byte.
    for line in io.TextIOWrapper(file, "latin-1", newline=""):
        lines.append(line)
        quotes += line.count(quote) if quote else 0
        if quotes % 2 == 0 and (is_text or line.strip(" \r\n")):
            yield "".join(lines).encode("latin-1")
            lines = []


def _parse(source: Any, data: bytes) -> list[tuple[Any, Any]]:
    memory, path = fsspec.filesystem("memory"), f"memory://instep-{uuid.uuid4()}.txt"
    memory.pipe_file(path, data)
    try:
        return list(source.generate_tables_fn(**source.kwargs | {"files_iterables": [[path]]}))
    finally:
        memory.rm_file(path)


def _parses_as(source: Any, data: bytes, table: Any) -> bool:
    # Bytes that were cut in a wrong place may make the parser raise anything.
    with contextlib.suppress(Exception):
        return bool(pyarrow.concat_tables(part for _, part in _parse(source, data)).equals(table))
    return False


def _read_lines(source: Any, chunks: list[Chunk], first: int) -> Tables:
    if not (path := _plain_file(source)):
        raise changed_data("lengths was counted on files of another kind")
    with _open(source) as file:
        header = file.read(chunks[0][0])
        file.seek(chunks[first][0])
        for _, size, checksum in chunks[first:]:
            if zlib.crc32(data := header + file.read(size)) != checksum:
                raise changed_data(f"{path} has changed since it was counted")
            yield from _parse(source, data)
        rest = b"".join(itertools.islice(_records(source, file), _RECORDS_AFTER_THE_END))
        has_more = rest.strip() and any(len(table) for _, table in _parse(source, header + rest))
        if has_more and not _ends_with(source, len(chunks), data):
            raise changed_data(f"{path} has grown since it was counted")


def _ends_with(source: Any, chunks: int, data: bytes) -> bool:
    """Whether these bytes are the last of so many chunks. Options such as `nrows` end a source before its file."""
    last = list(itertools.islice(source.generate_tables_fn(**source.kwargs), chunks - 1, chunks + 1))
    return len(last) == 1 and _parses_as(source, data, last[0][1])
