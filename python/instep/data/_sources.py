"""Common sources as `Shards`. Their further keywords are those of that class."""

import os
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from .._errors import UsageError
from ._content import content_of, digest_of_row_groups, digests_of_rows
from ._files import File, Reopened, Version, version_of
from ._shards import Shards

_LEAST_BLOCK, _MOST_BLOCKS = 64, 1 << 16
"""Data that can be read anywhere is cut into blocks, and those are its shards."""
_BUFFER_BYTES = 64 << 10


def from_parquet(files: File | Iterable[File], *, columns: Sequence[str] | None = None, **options: Any) -> Shards:
    """The rows of Parquet files, as dicts. Each row group is a shard, so nothing need be counted."""
    from pyarrow import parquet

    footers, versions = {}, {}
    for path in _sorted(files):
        with path.open("rb") as file:
            versions[path], footers[path] = version_of(file), parquet.read_metadata(file)
    for path, footer in footers.items():
        names = footer.schema.to_arrow_schema().names
        if lacking := [each for each in columns or () if each not in names and each.partition(".")[0] not in names]:
            raise UsageError(f"{path} has no column {lacking[0]!r}\nhint: it has {', '.join(names)}")
    groups = [(path, group) for path, footer in footers.items() for group in range(footer.num_row_groups)]
    lengths = [footers[path].row_group(group).num_rows for path, group in groups]
    sizes = [footers[path].row_group(group).total_byte_size for path, group in groups]
    read = partial(_read_parquet, groups, versions, columns)
    return Shards(lengths, read, _content=content_of(sizes), _items=digest_of_row_groups(groups), **options)


def _read_parquet(
    groups: list[tuple[Path, int]], versions: dict[Path, Version], columns: Sequence[str] | None, shard: int, start: int
) -> Iterator[Any]:
    """A worker has a reader for each of its micro-batches, so none may hold a whole row group, or an open file."""
    from pyarrow import parquet

    path, group = groups[shard]
    reader = parquet.ParquetFile(Reopened(path, versions[path]), buffer_size=_BUFFER_BYTES, pre_buffer=False)
    sizes = reader.metadata.row_group(group)
    rows = min(max(_BUFFER_BYTES * sizes.num_rows // (sizes.total_byte_size or 1), 1), _LEAST_BLOCK)
    for batch in reader.iter_batches(rows, [group], columns, use_threads=False):
        yield from batch.slice(start).to_pylist() if start < len(batch) else ()
        start = max(start - len(batch), 0)


def from_huggingface(
    dataset: Any, *, lengths: Sequence[Any] | File | None = None, shards: int | None = None, **options: Any
) -> Shards:
    """A `datasets.Dataset`, or a `datasets.IterableDataset` such as `streaming=True` gives. Don't shuffle it first.

    A resume opens each lane's present row group, or its present chunk of JSON lines, CSV or text. A compressed file is
    unpacked from its beginning, but its earlier chunks go through no `map` or `filter`.

    Args:
        lengths: The number of items in each of a stream's shards, or a JSON file that keeps them. Without it, or if
            the file is missing, the whole stream is read to count them. Only the file keeps where the chunks begin.
        shards: Joins a stream's shards into this many. A batched `map` ends a batch with each, so one that packs
            short files needs this.
    """
    if hasattr(dataset, "keys"):
        raise UsageError(f"this has the splits {', '.join(dataset)}\nhint: pass one of them")
    if hasattr(dataset, "__len__"):
        blocks = [rows for _, rows in blocks_of([len(dataset)])]
        read = partial(_read_rows, dataset, blocks)
        return Shards(list(map(len, blocks)), read, **digests_of_rows(dataset) | options)
    from ._streams import from_stream

    return from_stream(dataset, lengths, shards, options)


def _read_rows(dataset: Any, blocks: list[range], block: int, start: int) -> Iterator[Any]:
    return map(dataset.__getitem__, blocks[block][start:])


def _sorted(files: File | Iterable[File]) -> list[Path]:
    """A glob lists files in another order on each machine."""
    return sorted(map(Path, [files] if isinstance(files, str | os.PathLike) else files))


def blocks_of(lengths: list[int]) -> list[tuple[int, range]]:
    """Each block's file, and its rows there."""
    size = max(_LEAST_BLOCK, sum(lengths) // _MOST_BLOCKS)
    return [
        (file, range(rows)[start : start + size]) for file, rows in enumerate(lengths) for start in range(0, rows, size)
    ]
