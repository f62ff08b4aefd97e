"""The orders in which a job has read its `instep.data` sets. They are a part of its state.

The batch sizes decide the order of a pass, so a pass keeps those that it began with. See journal/data-order.md.
"""

import functools
import json
from dataclasses import dataclass
from typing import Any, NamedTuple


class Sizes(NamedTuple):
    global_batch: int
    micro_batch: int


MIX_SIZES = Sizes(0, 0)
"""They mark the order that 0.3.0 saved for a stage of a mix. Its `passes` are the position up to which it dealt."""


class Source(NamedTuple):
    """A data set as the program has described it."""

    identity: int
    """A digest of all that decides its order, except the batch sizes."""
    size: int
    begins_at: int
    """-1 if the program has not said."""
    global_batch: int
    micro_batch: int
    items: int = 0
    """A digest of some of its items, or 0. It is no part of the identity, which must stay that of 0.3.0."""

    @property
    def sizes(self) -> Sizes:
        return Sizes(self.global_batch, self.micro_batch)

    @property
    def origin(self) -> int:
        """The own position of its first item."""
        return self.begins_at + offset_of_passes(self.begins_at, self.size) if self.begins_at > 0 else 0


class Stage(NamedTuple):
    first_pass: int
    sizes: Sizes


class DataOrder(NamedTuple):
    identity: int
    size: int
    begins_at: int
    """These three are those of the data set's `Source`."""
    passes: int
    """One more than the last pass that has been begun."""
    stages: tuple[Stage, ...]
    is_in_use: bool = True
    is_finished: bool = False
    """Only the steps of 0.3.0 set these two: whether the job had not gone on to other data, and was at a pass's end."""

    @property
    def is_of_a_mix(self) -> bool:
        return self.stages[0].sizes == MIX_SIZES

    def stages_with(self, sizes: Sizes) -> tuple[Stage, ...]:
        return self.stages if sizes == self.stages[-1].sizes else (*self.stages, Stage(self.passes, sizes))


@dataclass(frozen=True)
class DataOrders:
    all: tuple[DataOrder, ...] = ()

    @functools.cached_property
    def json(self) -> str:
        return json.dumps(self.all, separators=(",", ":"))

    @staticmethod
    def from_lists(rows: list[Any]) -> "DataOrders":
        orders = map(DataOrder._make, rows)
        return DataOrders(tuple(each._replace(stages=_stages(each.stages)) for each in orders))

    @functools.cached_property
    def by_identity(self) -> dict[int, list[DataOrder]]:
        found: dict[int, list[DataOrder]] = {}
        for order in self.all:
            found.setdefault(order.identity, []).append(order)
        return found

    def find(self, identity: int, sizes: Sizes) -> DataOrder | None:
        """There are several if the same data have entered the job with different sizes in one step."""
        orders = self.by_identity.get(identity, [])
        alike = [order for order in orders if any(stage.sizes == sizes for stage in order.stages)]
        return next(iter(alike or orders), None)


def _stages(rows: Any) -> tuple[Stage, ...]:
    return tuple(Stage(first_pass, Sizes(*sizes)) for first_pass, sizes in rows)


def offset_of_passes(first: int, size: int) -> int:
    """What to add to the positions, so that a pass of `size` begins at `first`.

    `first` also numbers that pass, so that data that begin anew have another order.
    """
    return first * (size - 1) if first % size else 0
