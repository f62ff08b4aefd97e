"""One data set that draws from several by weights. See journal/mixing-data.md.

A *stage* is a run of positions with one list of weights. An item depends only on its own stage and the earlier ones,
so a later run may change any stage that the job has not reached.
"""

import bisect
import hashlib
import math
import numbers
from collections.abc import Iterable, Iterator, Mapping, Sequence
from fractions import Fraction
from typing import TYPE_CHECKING, Any, NamedTuple

from .._errors import UsageError, whole_number
from .._sampling.board import ENDLESS, MixStage, MixStageEntry
from ._shards import Shards

if TYPE_CHECKING:
    from ..torch import Job, Sampler
    from ..torch._sampling.claims import Beginning

Weights = Iterable[float]


class _Stage(NamedTuple):
    start: int
    weights: tuple[int, ...]
    drawn: tuple[int, ...]
    """How many items each set has given to the earlier stages."""

    def drawn_before(self, position: int) -> tuple[int, ...]:
        """Each set takes its rounded share of what the earlier sets leave, so one more position adds to one count."""
        counts, rest, total = [], position - self.start, sum(self.weights)
        for weight, earlier in zip(self.weights, self.drawn, strict=True):
            share = (2 * rest * weight + total) // (2 * total) if weight else 0
            counts.append(earlier + share)
            rest, total = rest - share, total - weight
        return tuple(counts)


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
        self._stages = _stages(weights, len(self._sets))
        self._starts = [stage.start for stage in self._stages]
        self._entries, identity = [], 0
        for stage, end in zip(self._stages, [*self._starts[1:], ENDLESS], strict=True):
            shares = [(at, self._sets[at].identity, weight) for at, weight in enumerate(stage.weights) if weight]
            identity = _digest((identity, stage.start, shares), 7)
            only_set = shares[0][1] if len(shares) == 1 and stage.start == 0 else 0
            self._entries.append(MixStageEntry(MixStage(identity, stage.start, end, only_set)))
        self.content = _digest(identity, 4) | 1
        """Stands for all sets and weights, also those of stages that the job has not reached."""

    @property
    def fingerprint(self) -> int:
        """Stands for the sets' orders."""
        return _digest([each.fingerprint for each in self._sets], 4)

    def __len__(self) -> int:
        return sum(map(len, self._sets))

    def __iter__(self) -> Iterator[Any]:
        return map(self.__getitem__, range(len(self)))

    def source(self, position: int) -> tuple[int, int]:
        """Which of the sets has a position's item, and the item's position in that set."""
        position = whole_number("a position", position)
        stage = self._stages[bisect.bisect_right(self._starts, position) - 1]
        before, after = stage.drawn_before(position), stage.drawn_before(position + 1)
        return next((index, count) for index, count in enumerate(before) if after[index] > count)

    def __getitem__(self, position: int) -> Any:
        index, own = self.source(position)
        if self._entries[-1].is_first_read_in_a_step():
            for entry in self._entries:
                entry.note_dealing()
        return self._sets[index][own]

    def sampler(self, job: "Job", *, begins_at: "Beginning" = "next") -> "Sampler":
        """For a `DataLoader` over this data set. `begins_at` only says where it takes over from another sampler."""
        from ._sampler import MixSampler

        return MixSampler(job, begins_at)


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
        if each.begins_at is not None:
            raise UsageError(f"set {index} of the mix has begins_at\nhint: give it a weight of 0 until that position")
        if any(each is earlier for earlier in checked[:index]):
            raise UsageError(f"set {index} is in the mix twice, so its items would repeat\nhint: add its weights up")
    return checked


def _stages(weights: Mapping[int, Weights], sets: int) -> list[_Stage]:
    by_start = {whole_number("a position of weights=", start): each for start, each in weights.items()}
    if 0 not in by_start:
        raise UsageError("weights= has none for position 0\nhint: keep the earlier ones, as in {0: [...], 80: [...]}")
    stages = [_Stage(0, _whole_weights(by_start.pop(0), sets), (0,) * sets)]
    for start, each in sorted(by_start.items()):
        stages.append(_Stage(start, _whole_weights(each, sets), stages[-1].drawn_before(start)))
    return stages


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


def _digest(value: object, size: int) -> int:
    return int.from_bytes(hashlib.blake2b(repr(value).encode(), digest_size=size).digest(), "little")
