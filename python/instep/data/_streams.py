"""A `datasets.IterableDataset` as `Shards`, with an index from which a shard is opened in the middle."""

import bisect
import itertools
import json
import os
import tempfile
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from .._errors import UsageError
from ._chunks import Chunk, ChunkFinder, changed_data, from_chunk
from ._shards import Shards
from ._stages import Pipeline, check_can_be_sharded

_ROWS_BETWEEN_MARKS = 10_000
"""In a longer chunk, or in a shard that has none."""


class _Index(NamedTuple):
    """What the count has learned about one shard."""

    length: int
    chunks: list[Chunk]
    marks: list[list[int]]
    """Each has an item's index, a chunk, and the skips that lead from the beginning of that chunk to the item."""


def from_stream(dataset: Any, lengths: Sequence[Any] | os.PathLike[str] | None, options: dict[str, Any]) -> Shards:
    check_can_be_sharded(dataset)
    if isinstance(lengths, str | os.PathLike):
        lengths = _kept_lengths(dataset, Path(lengths))
    indexes = list(map(_as_index, _count(dataset) if lengths is None else lengths))
    if len(indexes) != dataset.num_shards:
        raise UsageError(f"lengths has {len(indexes)} numbers, but the stream has {dataset.num_shards} shards")
    return Shards([index.length for index in indexes], partial(_read, dataset, indexes), **options)


def _as_index(entry: Any) -> _Index:
    """An entry may also be just the number of a shard's items, or of those in each of its row groups."""
    if isinstance(entry, dict):
        return _Index(**entry)
    *starts, length = itertools.accumulate(entry if isinstance(entry, Sequence) else [entry], initial=0)
    return _Index(length, [[] for _ in starts], [[start, group] for group, start in enumerate(starts)])


def _read(dataset: Any, indexes: list[_Index], shard: int, start: int) -> Iterator[Any]:
    pipeline, index = Pipeline(dataset, shard), indexes[shard]
    # Counts of row groups are of no use behind a stage that can't be started in the middle.
    marks = [mark for mark in index.marks if mark[1] == 0 or hasattr(pipeline.source, "generate_tables_fn")]
    item, chunk, *skips = marks[bisect.bisect_right(marks, start, key=lambda mark: mark[0]) - 1]
    skips = skips or [0] * pipeline.skip_count
    if len(skips) != pipeline.skip_count:
        raise changed_data("lengths was counted on a stream with other filters or batched maps")
    skips[-1] += start - item
    return pipeline.resume(from_chunk(pipeline.source, index.chunks, chunk), skips)


def _count(dataset: Any) -> list[dict[str, Any]]:
    return [_count_shard(Pipeline(dataset, shard))._asdict() for shard in range(dataset.num_shards)]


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


def _kept_lengths(dataset: Any, path: Path) -> list[Any]:
    if not path.exists():
        # Other workers may read it at any moment.
        with tempfile.TemporaryDirectory(dir=path.parent) as folder:
            (draft := Path(folder, path.name)).write_text(json.dumps(_count(dataset)))
            draft.replace(path)
    return list(json.loads(path.read_text()))
