"""A `datasets.IterableDataset` as `Shards`, with an index from which a shard is opened in the middle."""

import bisect
import itertools
import json
import os
import tempfile
import zlib
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from .._errors import UsageError, whole_number
from ._chunks import Chunk, ChunkFinder, changed_data, from_chunk
from ._content import content_of
from ._shards import Shards
from ._stages import Pipeline, check_can_be_sharded, files_of, has_batched_map, most_dropped_rows

_ROWS_BETWEEN_MARKS = 10_000
"""In a longer chunk, or in a shard that has none."""
_JOINED_ITEMS = _MOST_JOINED_SHARDS = 1000
"""Packing drops about one item at the end of each shard, so short ones are joined until they have so many."""
_NEGLIGIBLE_SHARE = 0.01


class _Index(NamedTuple):
    """What the count has learned about one shard."""

    length: int
    chunks: list[Chunk]
    marks: list[list[int]]
    """Each has an item's index, a chunk, and the skips that lead from the beginning of that chunk to the item."""


def from_stream(
    dataset: Any, lengths: Sequence[Any] | os.PathLike[str] | None, shards: int | None, options: dict[str, Any]
) -> Shards:
    check_can_be_sharded(dataset)
    count = dataset.num_shards if shards is None else min(whole_number("shards", shards, 1), dataset.num_shards)
    path = None
    if isinstance(lengths, str | os.PathLike):
        lengths = _kept_lengths(dataset, count, path := Path(lengths))
    indexes = list(map(_as_index, _count(dataset, count) if lengths is None else lengths))
    if len(indexes) != count:
        raise UsageError(f"lengths has {len(indexes)} numbers, but the stream has {count} shards")
    if shards is None and (joined := _shards_for_packing(dataset, [index.length for index in indexes])) != count:
        return from_stream(
            dataset, path and _file_for(joined, path), joined, options | {"_shards_before_joining": count}
        )
    if shards is None and (count - 1) * most_dropped_rows(dataset) > _NEGLIGIBLE_SHARE * sum(
        it.length for it in indexes
    ):
        raise UsageError(
            f"this stream's map has drop_last_batch=True, which would drop rows at the end of each of its {count} "
            f"shards, in every pass\nhint: leave that out, or pass shards=1. A job that has trained on it keeps its "
            f"items with shards={count}"
        )
    # The files may be remote, so none is opened. Their order by name is the same in whichever folder they lie.
    files = files_of(dataset)
    content = content_of(sorted(range(len(files)), key=files.__getitem__))
    return Shards([index.length for index in indexes], partial(_read, dataset, indexes), _content=content, **options)


def _file_for(joined: int, path: Path) -> Path | None:
    """For the lengths of the joined shards. Its name changes when `path` is counted again on other data."""
    beside = path.with_name(f"{path.name}.{joined}-{zlib.crc32(path.read_bytes()):08x}")
    return beside if beside.exists() or os.access(path.parent, os.W_OK) else None


def _shards_for_packing(dataset: Any, lengths: list[int]) -> int:
    """Fewer than the stream has, if the first, middle or last of those would have more items than its parts."""
    if not has_batched_map(dataset) or len(lengths) - 1 <= _NEGLIGIBLE_SHARE * sum(lengths):
        return len(lengths)
    joined = max(1, sum(lengths) // _JOINED_ITEMS, len(lengths) // _MOST_JOINED_SHARDS)
    size, longer = divmod(len(lengths), joined)
    for shard in sorted({0, joined // 2, joined - 1}):
        start, stop = (each * size + min(each, longer) for each in (shard, shard + 1))
        whole = _count_shard(Pipeline(dataset, shard, joined)).length
        if whole - sum(lengths[start:stop]) > _NEGLIGIBLE_SHARE * whole:
            return joined
    return len(lengths)


def _as_index(entry: Any) -> _Index:
    """An entry may also be just the number of a shard's items, or of those in each of its row groups."""
    if isinstance(entry, dict):
        return _Index(**entry)
    *starts, length = itertools.accumulate(entry if isinstance(entry, Sequence) else [entry], initial=0)
    return _Index(length, [[] for _ in starts], [[start, group] for group, start in enumerate(starts)])


def _read(dataset: Any, indexes: list[_Index], shard: int, start: int) -> Iterator[Any]:
    pipeline, index = Pipeline(dataset, shard, len(indexes)), indexes[shard]
    # Counts of row groups are of no use behind a stage that can't be started in the middle.
    marks = [mark for mark in index.marks if mark[1] == 0 or hasattr(pipeline.source, "generate_tables_fn")]
    item, chunk, *skips = marks[bisect.bisect_right(marks, start, key=lambda mark: mark[0]) - 1]
    skips = skips or [0] * pipeline.skip_count
    if len(skips) != pipeline.skip_count:
        raise changed_data("lengths was counted on a stream with other filters or batched maps")
    skips[-1] += start - item
    return pipeline.resume(from_chunk(pipeline.source, index.chunks, chunk), skips)


def _count(dataset: Any, shards: int) -> list[dict[str, Any]]:
    return [_count_shard(Pipeline(dataset, shard, shards))._asdict() for shard in range(shards)]


def _count_shard(pipeline: Pipeline) -> _Index:
    finder, length, marked, stretch = ChunkFinder(pipeline.source), 0, [], (-1, -1)
    for row, *skips in pipeline.trace(finder.source):
        before, stretch = stretch, (bisect.bisect_right(finder.first_rows, row), row // _ROWS_BETWEEN_MARKS)
        if stretch != before:
            marked.append((length, row, skips))
        length += 1
    # Only now is it known whether the shard can be cut.
    first_rows, marks = finder.first_rows if finder.chunks else [0], []
    for item, row, skips in marked:
        chunk = bisect.bisect_right(first_rows, row) - 1
        marks.append([item, chunk, row - first_rows[chunk], *skips])
    return _Index(length, finder.chunks, marks)


def _kept_lengths(dataset: Any, shards: int, path: Path) -> list[Any]:
    if not path.exists():
        # Other workers may read it at any moment.
        with tempfile.TemporaryDirectory(dir=path.parent) as folder:
            (draft := Path(folder, path.name)).write_text(json.dumps(_count(dataset, shards)))
            draft.replace(path)
    return list(json.loads(path.read_text()))
