"""The stages of a `datasets` stream, such as `map` and `filter`, and how to start them in the middle of a shard.

A filter or a batched map may give more or fewer rows than it takes. To reach an item without all earlier ones, each
such stage must begin with a batch that it also has in the whole shard. So an item is found by *skips*: the rows to drop
after the source, and after each such stage.
"""

import copy
import inspect
import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from datasets.formatting import get_formatter
from datasets.iterable_dataset import _BaseExamplesIterable

from .._errors import UsageError

_RESUMABLE = set("RebatchedArrow SelectColumns Mapped Filtered Formatted VerticallyConcatenatedMultiSources".split())
"""Classes of `datasets`, less their common ending, that keep nothing from one batch to the next."""
_SHARDABLE = _RESUMABLE | {"", "Arrow", "Repeat"}
"""Those that do to each shard what they do to the whole stream."""
Keyed = Iterator[tuple[Any, Any]]
"""Rows or Arrow tables, each after its key."""


def check_can_be_sharded(dataset: Any) -> None:
    """`skip`, for example, splits its number among the shards, which then have other items than the whole."""
    if dataset._distributed and dataset._distributed.world_size > 1:
        raise UsageError("this stream is split by node\nhint: pass all of it, since the job shares the items out")
    for stage in _all_stages(dataset._ex_iterable):
        name, has_indices = _name(stage), getattr(stage, "with_indices", False)
        if "Shuffled" in name or "Randomly" in name:
            raise UsageError("this stream has a random order\nhint: leave that out, and pass seed= and window= instead")
        if dataset.num_shards > 1 and (name not in _SHARDABLE or has_indices):
            raise UsageError(
                f"this stream's stage {name}{' with indices' if has_indices else ''} gives other items when its shards "
                "are read one by one\nhint: hold data out by files or with filter(), and join streams by concatenation"
            )
        if dataset.num_shards > 1 and (lost := _lost_columns(stage) & set(dataset.features or ())):
            raise UsageError(
                f"this stream loses the column {min(lost)!r} when its shards are read one by one, since its first part "
                "lacks that\nhint: filter each part before the concatenation, and not the whole after it"
            )


def _lost_columns(stage: Any) -> set[str]:
    """`datasets` may cast a concatenation to the columns of its first part."""
    inputs = _inputs(stage)
    if _name(stage) != "Formatted" or not stage.features or _name(inputs[0]) != "VerticallyConcatenatedMultiSources":
        return set()
    return {name for earlier in _all_stages(inputs[0]) for name in earlier.features or ()} - set(stage.features)


def most_dropped_rows(dataset: Any) -> int:
    """How many the stream's maps may drop at the end of each shard, by `drop_last_batch`."""
    maps = [it for it in _all_stages(dataset._ex_iterable) if _name(it) == "Mapped" and it.batched]
    return sum(max((stage.batch_size or 0) - 1, 0) for stage in maps if stage.drop_last_batch)


def has_batched_map(dataset: Any) -> bool:
    return any(_name(stage) == "Mapped" and stage.batched for stage in _all_stages(dataset._ex_iterable))


def files_of(dataset: Any) -> list[str]:
    """The names in the lists by which the stream's sources are sharded, in the shards' order."""
    arguments = (getattr(stage, "kwargs", {}) for stage in _all_stages(dataset._ex_iterable))
    lists = [value for each in arguments for _, value in sorted(each.items()) if isinstance(value, list)]
    return list(dict.fromkeys(_names(lists)))


def _names(value: Any) -> Iterator[str]:
    """`datasets` wraps some names in an object that would list the files, and has them as its `args`."""
    if isinstance(value, str | os.PathLike):
        yield str(value)
    elif isinstance(value, list | tuple):
        for part in value:
            yield from _names(part)
    elif type(value).__module__.startswith("datasets."):
        yield from _names(getattr(value, "args", ()))


def _all_stages(last: Any) -> list[Any]:
    return [last, *(stage for earlier in _inputs(last) for stage in _all_stages(earlier))]


def _name(stage: Any) -> str:
    return type(stage).__name__.removesuffix("Iterable").removesuffix("Examples")


def _inputs(stage: Any) -> list[Any]:
    return list(getattr(stage, "ex_iterables", None) or filter(None, [getattr(stage, "ex_iterable", None)]))


def _is_resumable(stage: Any) -> bool:
    """An `async` function reads ahead, so nothing says which rows an item came from."""
    return (
        _name(stage) in _RESUMABLE
        and len(_inputs(stage)) == 1
        and not getattr(stage, "with_indices", False)
        and not getattr(stage, "is_batch_accumulate_arrow_table_function", False)
        and not inspect.iscoroutinefunction(getattr(stage, "function", None))
    )


def _may_change_count(stage: Any) -> bool:
    return _name(stage) == "Filtered" or (_name(stage) == "Mapped" and bool(stage.batched or stage.iter_arrow))


class _Skip:
    def __init__(self, count: int) -> None:
        self._count = count

    def rows(self, rows: Keyed) -> Keyed:
        return itertools.islice(rows, self._count, None)

    def tables(self, tables: Keyed) -> Keyed:
        left = self._count
        for key, table in tables:
            if left < len(table):
                yield key, table.slice(left)
            left = max(0, left - len(table))


class _Tracer:
    """Knows the skips that lead to the row that has passed last."""

    def __init__(self, before: "_Tracer | None" = None, *, is_batched: bool = False) -> None:
        self.skips = [-1]
        self._before = before
        self._is_batched = is_batched
        self._first_unused: list[int] | None = None
        """The skips of the first row that has passed since the next tracer saw one."""

    def rows(self, rows: Keyed) -> Keyed:
        before = self._before
        for row in rows:
            if before and before._first_unused:
                self.skips = [*(before._first_unused if self._is_batched else before.skips), 0]
                before._first_unused = None
            else:
                self.skips = [*self.skips[:-1], self.skips[-1] + 1]
            self._first_unused = self._first_unused or self.skips
            yield row

    def tables(self, tables: Keyed) -> Keyed:
        """One row at a time, so that the next stage holds none beyond its batch."""
        return self.rows((key, table.slice(row, 1)) for key, table in tables for row in range(len(table)))


class _Tap(_BaseExamplesIterable):
    """A stage that passes the rows of another through a `_Skip` or a `_Tracer`."""

    def __init__(self, stage: Any, through: _Skip | _Tracer) -> None:
        super().__init__()
        self.ex_iterable = stage
        self._through = through

    def __iter__(self) -> Keyed:
        return self._through.rows(iter(self.ex_iterable))

    def _iter_arrow(self) -> Keyed:
        return self._through.tables(self.ex_iterable.iter_arrow())

    @property
    def iter_arrow(self) -> Callable[[], Keyed] | None:
        return self._iter_arrow if self.ex_iterable.iter_arrow else None

    def _init_state_dict(self) -> Any:
        self._state_dict = self.ex_iterable._init_state_dict()
        return self._state_dict

    is_typed = property(lambda self: self.ex_iterable.is_typed)
    features = property(lambda self: self.ex_iterable.features)
    num_shards = 1


class Pipeline:
    """One shard of a stream. `source` includes all up to the last stage that can't be started in the middle."""

    def __init__(self, dataset: Any, shard: int, shards: int) -> None:
        self._stream = dataset.shard(shards, shard)
        self.source = self._stream._ex_iterable
        self._stages: list[Any] = []
        while _is_resumable(self.source):
            self._stages.insert(0, self.source)
            (self.source,) = _inputs(self.source)
        self._uneven = list(filter(_may_change_count, self._stages))
        self.skip_count = 1 + len(self._uneven)

    def resume(self, source: Any, skips: list[int]) -> Iterator[Any]:
        return self._items(source, list(map(_Skip, skips)))

    def trace(self, source: Any) -> Iterator[list[int]]:
        """The skips of each item."""
        tracers = [_Tracer()]
        for stage in self._uneven:
            tracers.append(_Tracer(tracers[-1], is_batched=stage.batched))
        return (tracers[-1].skips for _ in self._items(source, tracers))

    def _items(self, source: Any, taps: Sequence[_Skip | _Tracer]) -> Iterator[Any]:
        remaining = iter(taps)
        last = _Tap(source, next(remaining))
        for stage in map(copy.copy, self._stages):
            vars(stage).update({"ex_iterables": [last]} if hasattr(stage, "ex_iterables") else {"ex_iterable": last})
            last = _Tap(stage, next(remaining)) if _may_change_count(stage) else stage
        stream = copy.copy(self._stream)
        stream._ex_iterable, stream._distributed = last, None
        # This is `iter(stream)`, which in a DataLoader's process would give only that process's share of the shards.
        rows, formatting = stream._prepare_ex_iterable_for_iteration(), stream._formatting
        if formatting and rows.iter_arrow:
            formatter = get_formatter(formatting.format_type, features=stream.features)
            return (formatter.format_row(table) for _, table in rows.iter_arrow())
        return (row for _, row in rows)
