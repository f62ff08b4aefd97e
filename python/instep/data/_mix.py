"""One data set that draws from several by weights. See journal/mixing-data.md.

A *stage* is a run of positions with one list of weights. An item depends only on its own stage and the earlier ones,
so a later run may change any stage that the job has not reached.
"""

import math
import numbers
from collections.abc import Iterable, Iterator, Mapping, Sequence
from fractions import Fraction
from typing import TYPE_CHECKING, Any

from .._errors import UsageError, whole_number
from .._sampling.board import Entry, board
from .._sampling.schedules import Schedule, digest_of
from ._shards import Shards

if TYPE_CHECKING:
    from ..torch import Job, Sampler
    from ..torch._sampling.claims import Beginning

Weights = Iterable[float]


def mix(sets: Sequence[Shards], weights: Weights | Mapping[int, Weights] | None = None) -> "Mix":
    """A data set that is indexed by the job's positions, and takes each item from one of `sets`.

    Each set goes through its own passes, so none repeats an item before it has given all of them.

    Args:
        weights: Each set's share of the items. By default that is its length. A dict, such as
            `{0: [3, 1], 8000: [1, 1]}`, has the weights from each of those positions on.
    """
    return Mix(sets, weights)


class Mix:
    """What `mix` returns. Its length is the sum of its sets' lengths, and it can be indexed beyond that."""

    begins_at = None

    def __init__(self, sets: Sequence[Shards], weights: Weights | Mapping[int, Weights] | None) -> None:
        self._sets = _checked(sets)
        if not isinstance(weights, Mapping):
            weights = {0: list(map(len, self._sets)) if weights is None else weights}
        self._schedule = Schedule.of_mix([each._source for each in self._sets], _stages(weights, len(self._sets)))
        self._entry = Entry(self._schedule)
        self._entry.note_made()
        self.content = digest_of(self._schedule.spans[-1].digest, 4) | 1
        """Stands for all sets and weights, also those of stages that the job has not reached."""

    @property
    def fingerprint(self) -> int:
        """Stands for the sets' orders."""
        return digest_of([each.fingerprint for each in self._sets], 4)

    def __len__(self) -> int:
        return sum(map(len, self._sets))

    def __iter__(self) -> Iterator[Any]:
        return map(self.__getitem__, range(len(self)))

    def source(self, position: int) -> tuple[int, int]:
        """Which of the sets has a position's item, and the item's position in that set."""
        index, own = self._own_position(whole_number("a position", position))
        return index, own - self._sets[index]._source.origin + (self._sets[index].begins_at or 0)

    def _own_position(self, position: int) -> tuple[int, int]:
        span = self._schedule.at(position)
        assert span
        before, after = span.drawn_before(position), span.drawn_before(position + 1)
        index = next(index for index, count in enumerate(before) if after[index] > count)
        source = self._sets[index]._source
        count = before[index] + self._schedule.shifts(board().plan())[index]
        # A position from before the mix took over may have none in the set.
        return index, source.origin + (count if count >= 0 else count % source.size)

    def __getitem__(self, position: int) -> Any:
        position = whole_number("a position", position)
        self._entry.note_read(position)
        index, own = self._own_position(position)
        return self._sets[index]._item(own)

    def sampler(self, job: "Job", *, begins_at: "Beginning" = "next") -> "Sampler":
        """For a `DataLoader` over this data set. `begins_at` only says where it follows a PyTorch `Sampler`."""
        from ._sampler import MixSampler

        return MixSampler(job, self, begins_at)


def _checked(sets: Sequence[Shards]) -> list[Shards]:
    checked = [] if isinstance(sets, Shards | Mix) else list(sets)
    if not checked:
        raise UsageError("mix takes a list of data sets\nhint: write mix([first, second], weights=[3, 1])")
    for index, each in enumerate(checked):
        if not isinstance(each, Shards):
            raise UsageError(
                f"set {index} of the mix is a {type(each).__name__}\n"
                "hint: make it with from_tokens, from_parquet, from_huggingface or Shards of instep.data"
            )
        if any(each is earlier for earlier in checked[:index]):
            raise UsageError(f"set {index} is in the mix twice, so its items would repeat\nhint: add its weights up")
    return checked


def _stages(weights: Mapping[int, Weights], sets: int) -> dict[int, tuple[int, ...]]:
    by_start = {whole_number("a position of weights=", start): each for start, each in weights.items()}
    if 0 not in by_start:
        raise UsageError("weights= has none for position 0\nhint: keep the earlier ones, as in {0: [...], 80: [...]}")
    return {start: _whole_weights(by_start[start], sets) for start in sorted(by_start)}


def _whole_weights(weights: Weights, sets: int) -> tuple[int, ...]:
    """The smallest whole numbers in the same ratio. A float counts as it is printed, so 0.3 is three tenths."""
    given = list(weights) if isinstance(weights, Iterable) else [weights]
    if len(given) != sets:
        raise UsageError(f"the mix has {sets} sets, and the weights {given}\nhint: give each a weight, which may be 0")
    if not (all(isinstance(it, numbers.Real) and 0 <= it < math.inf for it in given) and any(given)):
        raise UsageError(f"the weights are {given}\nhint: they must be finite numbers from 0 up, and not all 0")
    exact = [Fraction(int(it)) if isinstance(it, numbers.Integral) else Fraction(str(it)) for it in given]
    scale = math.lcm(*(it.denominator for it in exact))
    whole = [int(it * scale) for it in exact]
    divisor = math.gcd(*whole)
    return tuple(it // divisor for it in whole)
