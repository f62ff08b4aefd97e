"""The orders in which a job has read its `instep.data` sets. They are a part of its state.

The batch sizes decide the order of a pass, so a pass keeps those that it began with. See journal/data-order.md.
"""

import functools
import json
from dataclasses import dataclass
from typing import Any, NamedTuple

_MOST_ORDERS = 256
"""A program may make a data set for each epoch. The oldest that are no longer in use are forgotten."""


class Sizes(NamedTuple):
    global_batch: int
    micro_batch: int


MIX_SIZES = Sizes(0, 0)
"""They mark the key and the order of a mix's stage."""


class Stage(NamedTuple):
    first_pass: int
    sizes: Sizes


class DataOrder(NamedTuple):
    identity: int
    size: int
    begins_at: int
    """These three are those of the data set's `Key`."""
    passes: int
    """One more than the last pass that has been begun."""
    stages: tuple[Stage, ...]
    is_in_use: bool = True
    """Whether the job has not gone on to other data since it was last read."""
    is_finished: bool = False
    """Whether the last step that read it has left less than one batch of a pass."""

    @property
    def is_of_a_mix(self) -> bool:
        return self.stages[0].sizes == MIX_SIZES

    def stages_with(self, sizes: Sizes) -> tuple[Stage, ...]:
        return self.stages if sizes == self.stages[-1].sizes else (*self.stages, Stage(self.passes, sizes))

    def read_up_to(self, end: int) -> "DataOrder":
        """After a step that has read no position from `end` on."""
        is_finished = -end % self.size < self.stages[-1].sizes.global_batch
        return self._replace(
            is_in_use=self.is_in_use or not (is_finished and self.is_finished), is_finished=is_finished
        )


@dataclass(frozen=True)
class DataOrders:
    all: tuple[DataOrder, ...] = ()

    @functools.cached_property
    def json(self) -> str:
        return json.dumps(self.all, separators=(",", ":"))

    @staticmethod
    def from_json(text: str) -> "DataOrders":
        return DataOrders.from_lists(json.loads(text))

    @staticmethod
    def from_lists(rows: list[Any]) -> "DataOrders":
        orders = map(DataOrder._make, rows)
        return DataOrders(tuple(each._replace(stages=_stages(each.stages)) for each in orders))

    @staticmethod
    def of(orders: list[DataOrder]) -> "DataOrders":
        """A mix goes on in all of its sets, however seldom it reads them, so its job forgets nothing."""
        surplus = 0 if any(each.is_of_a_mix for each in orders) else max(0, len(orders) - _MOST_ORDERS)
        unused = [each for each in orders if not each.is_in_use][:surplus]
        return DataOrders(tuple(each for each in orders if each not in unused))

    @functools.cached_property
    def indexes(self) -> dict[DataOrder, int]:
        return {order: index for index, order in enumerate(self.all)}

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
