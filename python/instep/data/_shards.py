"""From the job's positions to the items of shards, such that each worker reads a few places sequentially.

In each pass the shards are put in a new order, and that sequence is cut into *lanes*, one for each micro-batch of a
step. The n-th micro-batch of every step goes on in lane n. A worker has the same micro-batches in every step until a
resize, which moves whole lanes. An item depends only on its position and on the batch sizes with which its pass began.
"""

import functools
import hashlib
import itertools
import os
import resource
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from .._arrays.tensors import Array
from .._errors import UsageError, whole_number
from .._sampling.board import Entry, Sampled
from .._sampling.schedules import Schedule
from .._state.data_orders import Sizes, Source
from ._spares import NO_SPARE, spare_of

if TYPE_CHECKING:
    from ..torch import Job, Sampler
    from ..torch._sampling.claims import Beginning

_LONGEST_SKIP = 4096
"""A reader goes on over this many items of other workers. After more, the shard is opened again."""
_IDLE_STEPS = 64
"""A reader that has not been used for this many steps is closed."""
_FILES_FOR_A_READER = 8
"""It needs one or two, and a mix has several sets."""
_END = object()


@dataclass
class _Reader:
    shard: int
    items: Iterator[Any]
    start: int
    """Where `window` begins in the shard. `items` goes on after it."""
    window: list[Any]
    last_position: int = 0


class InOrder:
    """What `Shards.in_order` returns."""

    def __init__(self, positions: range) -> None:
        self._positions = positions

    def __len__(self) -> int:
        return len(self._positions)

    def __iter__(self) -> Iterator[int]:
        return iter(self._positions)


class Shards:
    """A data set that is indexed by the job's positions: `[data[position] for position in step.samples]`.

    Every `len(data)` positions are one pass over all items.

    Args:
        lengths: The number of items in each shard.
        read: `read(shard, start)` yields that shard's items from index `start` on, in the same order every time.
        global_batch: The job's.
        micro_batch: The job's. With other values than the job's, each item is still used once, but reads jump more.
            If either changes, the present pass goes on to its end with the old ones.
        begins_at: The position at which the first pass begins. A job changes to other data only with this.
        shuffle: Whether each pass has its own order of the shards.
        window: Shuffles each run of this many items in a shard too. A lane holds that many, and a resume reads them.
    """

    def __init__(
        self,
        lengths: Sequence[int],
        read: Callable[[int, int], Iterable[Any]],
        *,
        global_batch: int = 1,
        micro_batch: int = 1,
        seed: int = 0,
        shuffle: bool = True,
        window: int = 1,
        begins_at: int | None = None,
        _content: int = 0,
        _items: int = 0,
        _shards_before_joining: int = 0,
        _opens_cheaply: bool = False,
    ) -> None:
        self._lengths = np.array([whole_number("a shard's length", length) for length in lengths], np.int64)
        self._size = whole_number("the number of items", int(self._lengths.sum()), 1)
        self._read = read
        self._longest_skip = 0 if _opens_cheaply else _LONGEST_SKIP
        sizes = Sizes(whole_number("global_batch", global_batch, 1), whole_number("micro_batch", micro_batch, 1))
        self._seed = whole_number("seed", seed) if shuffle else None
        self._window = whole_number("window", window, 1) if shuffle else 1
        if global_batch % micro_batch:
            raise UsageError(f"global_batch={global_batch} is no multiple of micro_batch={micro_batch}")
        self.begins_at = None if begins_at is None else whole_number("begins_at", begins_at)
        self.content = _content
        """Stands for which shard has which items, or is 0 if that is not known. It is compared like the order."""
        options = self._seed, self._window
        identity = _digest(self._lengths, (*options, self.begins_at, self.content), 7)
        self._source = Source(identity, self._size, -1 if self.begins_at is None else self.begins_at, *sizes, _items)
        self._schedule = Schedule.of_set(self._source)
        beginning = () if self.begins_at is None else (self.begins_at,)
        self._describe = functools.partial(_sampled, self._lengths, (*options, *beginning), self.content)
        self._entry = Entry(self._schedule, self._describe)
        self._entry.note_made(_shards_before_joining)
        self._readers: dict[int, dict[int, _Reader]] = {}
        """By process and lane. A forked process shares its parent's open files, and must not read or close them."""
        self._passes: dict[int, tuple[Array, Array]] = {}

    @property
    def fingerprint(self) -> int:
        """Stands for the order. It has the batch sizes with which the job first read these data."""
        return self._describe(self._entry.stages()[0].sizes).fingerprint

    def __len__(self) -> int:
        return self._size

    def __iter__(self) -> Iterator[Any]:
        """The first pass."""
        return map(self.__getitem__, range(self.begins_at or 0, (self.begins_at or 0) + self._size))

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_readers": {}}

    def sampler(self, job: "Job", *, begins_at: "Beginning" = None, missed: int = 0) -> "Sampler":
        """For a `DataLoader` over this data set, in place of `instep.torch.Sampler`, whose keywords these are."""
        from ._sampler import ShardsSampler

        return ShardsSampler(job, self, begins_at, missed)

    def in_order(self, count: int) -> "InOrder":
        """A `sampler` for a trainer's loader. Each epoch has the first `count` items of a pass of its own."""
        if whole_number("count", count, 1) > self._size:
            raise UsageError(f"count is {count}, but the data set has {self._size} items")
        return InOrder(range(count))

    def locate(self, position: int) -> tuple[int, int]:
        """The shard of a position's item, and its index there."""
        return self._locate(own := self._own_position(position), self._sizes_at(own))

    def _own_position(self, index: int) -> int:
        """A sampler's index may exceed 64 bits, since it numbers a pass by the position at which that begins."""
        position = index if type(index) is int and index >= 0 else whole_number("a position", index)
        if position < (self.begins_at or 0):
            raise UsageError(
                f"position {position} comes before this data set, which has begins_at={self.begins_at}\n"
                "hint: read the earlier positions from the data set that the job had before. Under an "
                "instep.torch.Sampler, give begins_at= and a new seed to that, and not to the data set"
            )
        self._entry.note_read(position, is_numpy=self._window > 1 and isinstance(index, np.integer))
        return position - (self.begins_at or 0) + self._source.origin

    def _sizes_at(self, own: int) -> Sizes:
        lap, stages = own // self._size, self._entry.stages()
        return next((stage.sizes for stage in reversed(stages) if stage.first_pass <= lap), stages[0].sizes)

    def _locate(self, position: int, sizes: Sizes) -> tuple[int, int]:
        (step, run), lap = sizes, position // self._size
        begin, column = lap * self._size, position % step // run * run
        in_earlier_lanes = _count(begin, begin + self._size, step, column)
        in_lane = _count(begin, position, step, column + run) - _count(begin, position, step, column)
        shards, starts = self._pass(lap)
        place = int(starts.searchsorted(in_earlier_lanes + in_lane, "right")) - 1
        shard, index = int(shards[place]), in_earlier_lanes + in_lane - int(starts[place])
        if self._window == 1:
            return shard, index
        start = index - index % self._window
        size = min(self._window, int(self._lengths[shard]) - start)
        return shard, start + int(_window_order(size, self._seed, lap, shard, start)[index - start])

    def _pass(self, lap: int) -> tuple[Array, Array]:
        """The shards in a pass's order, and how many items come before each."""
        if lap not in self._passes:
            count = len(self._lengths)
            shards = np.arange(count) if self._seed is None else _order(count, self._seed, lap)
            self._passes = {near: it for near, it in self._passes.items() if abs(near - lap) == 1}
            self._passes[lap] = shards, self._lengths[shards].cumsum() - self._lengths[shards]
        return self._passes[lap]

    def __getitem__(self, position: int) -> Any:
        return self._item(self._own_position(position))

    def _item(self, position: int) -> Any:
        """That at one of the set's own positions."""
        sizes = self._sizes_at(position)
        shard, index = self._locate(position, sizes)
        lane, start = position % sizes.global_batch // sizes.micro_batch, index - index % self._window
        readers = self._readers.setdefault(os.getpid(), {})
        # A reader that fails is not used again.
        reader = readers.pop(lane, None)
        if (
            reader is None
            or reader.shard != shard
            or not 0 <= start - reader.start <= self._window + self._longest_skip
            or (start == reader.start and reader.window[index - start] is NO_SPARE)
        ):
            oldest = position - _IDLE_STEPS * sizes.global_batch
            for idle in [other for other, it in readers.items() if it.last_position <= oldest]:
                del readers[idle]
            reader = _Reader(shard, iter(self._read(shard, start)), start, [])
        if start != reader.start or not reader.window:
            self._fill(reader, start)
        if len(readers) < _most_readers():
            reader.last_position, readers[lane] = position, reader
        item = reader.window[index - start]
        reader.window[index - start] = spare_of(item)
        return item

    def _fill(self, reader: _Reader, start: int) -> None:
        length, skipped = int(self._lengths[reader.shard]), start - reader.start - len(reader.window)
        size = min(self._window, length - start)
        reader.start, reader.window = start, list(itertools.islice(reader.items, skipped, skipped + size))
        is_short = len(reader.window) < size
        if is_short or (start + size == length and next(reader.items, _END) is not _END):
            raise UsageError(
                f"shard {reader.shard} has {'fewer' if is_short else 'more'} items than its length of {length}\n"
                "hint: the data must not change during a job. For a new job, count the shards again"
            )


def _digest(lengths: Array, options: tuple[int | None, ...], size: int) -> int:
    described = repr(options).encode() + lengths.tobytes()
    return int.from_bytes(hashlib.blake2b(described, digest_size=size).digest(), "little")


def _sampled(lengths: Array, options: tuple[int | None, ...], content: int, sizes: Sizes) -> Sampled:
    return Sampled(int(lengths.sum()), _digest(lengths, (*sizes, *options), 4), content)


def _most_readers() -> int:
    """Each may hold open files. The lanes beyond these open their shard again in every step."""
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _FILES_FOR_A_READER


def _count(start: int, stop: int, step: int, columns: int) -> int:
    """How many of these positions are among the first `columns` of their step."""
    before_start, before_stop = (it // step * columns + min(it % step, columns) for it in (start, stop))
    return before_stop - before_start


def _order(size: int, *seeds: int | None) -> Array:
    """NumPy promises that `RandomState` draws the same in every version."""
    words = np.frombuffer(hashlib.blake2b(repr(seeds).encode(), digest_size=16).digest(), "<u4")
    return np.random.RandomState(words).permutation(size)


_window_order = functools.lru_cache(1024)(_order)
