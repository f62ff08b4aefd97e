"""From the job's positions to the items of shards, such that each worker reads a few places sequentially.

In each pass the shards are put in a new order, and that sequence is cut into *lanes*, one for each micro-batch of a
step. The n-th micro-batch of every step goes on in lane n. A worker has the same micro-batches in every step until a
resize, which moves whole lanes. An item depends on nothing but its position, so the job's cursor is all the state.
"""

import functools
import hashlib
import itertools
import os
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _item_order
from .._errors import UsageError, whole_number
from .._tensors import Array
from ._spares import NO_SPARE, spare_of

if TYPE_CHECKING:
    from ..torch import Job, Sampler

_LONGEST_SKIP = 4096
"""A reader goes on over this many items of other workers. After more, the shard is opened again."""
_IDLE_STEPS = 64
"""A reader that has not been used for this many steps is closed."""
_END = object()
_NUMPY_POSITIONS = (
    "this job has begun under 0.2.0, where a NumPy integer gives another item of a window than Python's. It keeps "
    "that order, so go on with one type of position"
)


@dataclass
class _Reader:
    shard: int
    items: Iterator[Any]
    start: int
    """Where `window` begins in the shard. `items` goes on after it."""
    window: list[Any]
    last_position: int = 0


class Shards:
    """A data set that is indexed by the job's positions: `[data[position] for position in step.samples]`.

    Every `len(data)` positions are one pass over all items.

    Args:
        lengths: The number of items in each shard.
        read: `read(shard, start)` yields that shard's items from index `start` on, in the same order every time.
        global_batch: The job's.
        micro_batch: The job's. With other values than the job's, each item is still used once, but reads jump more.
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
    ) -> None:
        self._lengths = np.array([whole_number("a shard's length", length) for length in lengths], np.int64)
        self._size = whole_number("the number of items", int(self._lengths.sum()), 1)
        self._read = read
        self._step = whole_number("global_batch", global_batch, 1)
        self._run = whole_number("micro_batch", micro_batch, 1)
        self._seed = whole_number("seed", seed) if shuffle else None
        self._window = whole_number("window", window, 1) if shuffle else 1
        if global_batch % micro_batch:
            raise UsageError(f"global_batch={global_batch} is no multiple of micro_batch={micro_batch}")
        described = repr((self._step, self._run, self._seed, self._window)).encode() + self._lengths.tobytes()
        self.fingerprint = int.from_bytes(hashlib.blake2b(described, digest_size=4).digest(), "little")
        """Stands for the order. It must be the same on every worker and in every run."""
        self.content = 0
        """Stands for which shard has which items, or is 0 if that is not known. It is compared like the order."""
        self._readers: dict[int, dict[int, _Reader]] = {}
        """By process and lane. A forked process shares its parent's open files, and must not read or close them."""
        self._passes: dict[int, tuple[Array, Array]] = {}

    def __len__(self) -> int:
        return self._size

    def __iter__(self) -> Iterator[Any]:
        """The first pass."""
        return map(self.__getitem__, range(self._size))

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_readers": {}}

    def sampler(self, job: "Job") -> "Sampler":
        """For a `DataLoader` over this data set, in place of `instep.torch.Sampler`. The job compares the order."""
        from ._sampler import ShardsSampler

        return ShardsSampler(job, self._size, self.fingerprint, int, self.content)

    def locate(self, position: int) -> tuple[int, int]:
        """The shard of a position's item, and its index there."""
        plain = whole_number("a position", position)
        lap = plain // self._size
        # The `repr` of what is derived from a position seeds its window's order, so its type would change that.
        if self._window > 1 and isinstance(position, np.integer) and _item_order.is_old():
            warnings.warn(_NUMPY_POSITIONS, stacklevel=1)
        else:
            position = plain
        begin, column = lap * self._size, position % self._step // self._run * self._run
        in_earlier_lanes = self._count(begin, begin + self._size, column)
        in_lane = self._count(begin, position, column + self._run) - self._count(begin, position, column)
        shards, starts = self._pass(lap)
        place = int(starts.searchsorted(in_earlier_lanes + in_lane, "right")) - 1
        shard, index = int(shards[place]), in_earlier_lanes + in_lane - int(starts[place])
        if self._window == 1:
            return shard, index
        start = index - index % self._window
        size = min(self._window, int(self._lengths[shard]) - start)
        return shard, start + int(_window_order(size, self._seed, lap, shard, start)[index - start])

    def _count(self, start: int, stop: int, columns: int) -> int:
        """How many of these positions are among the first `columns` of their step."""
        before_start, before_stop = (it // self._step * columns + min(it % self._step, columns) for it in (start, stop))
        return before_stop - before_start

    def _pass(self, lap: int) -> tuple[Array, Array]:
        """The shards in a pass's order, and how many items come before each."""
        if lap not in self._passes:
            count = len(self._lengths)
            shards = np.arange(count) if self._seed is None else _order(count, self._seed, lap)
            self._passes = {near: it for near, it in self._passes.items() if abs(near - lap) == 1}
            self._passes[lap] = shards, self._lengths[shards].cumsum() - self._lengths[shards]
        return self._passes[lap]

    def __getitem__(self, position: int) -> Any:
        shard, index = map(int, self.locate(position))
        position = int(position)
        lane, start = position % self._step // self._run, index - index % self._window
        readers = self._readers.setdefault(os.getpid(), {})
        # A reader that fails is not used again.
        reader = readers.pop(lane, None)
        if (
            reader is None
            or reader.shard != shard
            or not 0 <= start - reader.start <= self._window + _LONGEST_SKIP
            or (start == reader.start and reader.window[index - start] is NO_SPARE)
        ):
            oldest = position - _IDLE_STEPS * self._step
            for idle in [other for other, it in readers.items() if it.last_position <= oldest]:
                del readers[idle]
            reader = _Reader(shard, iter(self._read(shard, start)), start, [])
        if start != reader.start or not reader.window:
            self._fill(reader, start)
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


def _order(size: int, *seeds: int | None) -> Array:
    """NumPy promises that `RandomState` draws the same in every version."""
    words = np.frombuffer(hashlib.blake2b(repr(seeds).encode(), digest_size=16).digest(), "<u4")
    return np.random.RandomState(words).permutation(size)


_window_order = functools.lru_cache(1024)(_order)
