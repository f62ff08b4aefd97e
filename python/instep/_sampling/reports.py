"""The tensor in which each member tells a step what it has read of `instep.data`. The members take its maximum.

Members may have read different data sets, or none. So its shape depends only on the job's state. It has room for one
list of new sets. If a member has read a set that this list lacks, all members gather such sets in a further tensor.
"""

import functools
import zlib
from typing import Any, NamedTuple

import numpy as np

from .._arrays.tensors import Array
from .._state.data_orders import DataOrder, DataOrders, Sizes, Stage
from .board import Key

NAME = "instep::data"
FURTHER = f"{NAME}, further sets"
"""It has a row for each member, with the new sets that the report's list lacks."""
FURTHER_COUNT = f"{NAME}, number of further sets"
MOST_NEW = 64
"""The report lists so many new sets."""
ONLY_MADE = -1
"""The `passes` of a set that a member lists, but that enters only if another has read it."""
_NOTHING = -(2**63)
_USE = np.dtype(
    [
        # One more than the highest position that the step has read.
        ("end", np.int64),
        # A member offers a new data set, and no step has come between making this one and making its newest.
        ("is_among_newest", np.int64),
        ("passes", np.int64),
        # A member that begins a pass gives the sizes for it, also negated, so that the least are known too.
        ("sizes", np.int64, 2),
        ("negated_sizes", np.int64, 2),
    ]
)
_NEW_NUMBERS = len(Key._fields) + 1


@functools.cache
def _layout(orders: int) -> np.dtype[Any]:
    offer = np.int64, 2 * MOST_NEW * _NEW_NUMBERS
    fields: list[Any] = [("negated_first", np.int64), ("uses", _USE, (orders,)), ("best", *offer), ("worst", *offer)]
    return np.dtype(fields)


class New(NamedTuple):
    """A data set of which the job has no order."""

    key: Key
    passes: int
    """0 if it enters without having been read."""


class Report:
    def __init__(self, orders: DataOrders, numbers: Array | None = None) -> None:
        layout = _layout(len(orders.all))
        self.numbers = np.full(layout.itemsize // 8, _NOTHING) if numbers is None else numbers
        self._orders = orders
        self._fields: Any = self.numbers.view(layout)[0]
        self.uses = self._fields["uses"]
        """One for each of the job's orders."""

    @property
    def first_position(self) -> int:
        """The step's lowest."""
        return -int(self._fields["negated_first"])

    def set_first_position(self, position: int) -> None:
        self._fields["negated_first"] = -position

    def offer(self, sets: list[New]) -> None:
        """The upper half of each number ranks the whole list, so the maximum is one member's list and not a blend.

        Only the passes are not ranked. So of equal lists, the maximum has every set that any member has read.
        """
        rows = _to_rows(sets, MOST_NEW)
        rank = len(sets) << 24 | zlib.crc32(rows[:, :-1].tobytes()) >> 8
        halves = rows.view("<u4").ravel().astype(np.int64)
        self._fields["best"], self._fields["worst"] = (rank << 32) + halves, (-rank << 32) + halves

    def offers(self) -> tuple[list[New], list[New]]:
        """The list that the job takes, and another if any member has offered one."""
        return _new_sets(self._fields["best"]), _new_sets(self._fields["worst"])

    def is_finished(self, order: DataOrder) -> bool:
        """Whether it is after this step."""
        end = int(self.uses[self._orders.indexes[order]]["end"])
        return (order.read_up_to(end) if end > 0 else order).is_finished

    def has_several_sizes(self, index: int) -> bool:
        use = self.uses[index]
        return bool(use["sizes"][0] > 0 and (use["sizes"] != -use["negated_sizes"]).any())

    def orders_after(self, further: Array) -> DataOrders:
        """When a data set enters, the job has gone on from those that are finished, or neither read nor as new."""
        entering = dict(_new_sets(self._fields["best"]))
        for key, passes in from_rows(further):
            entering[key] = max(passes, entering.get(key, 0))
        new, orders = list(map(New._make, entering.items())), list(self._orders.all)
        for index in np.flatnonzero(np.maximum(self.uses["passes"], self.uses["end"]) > 0).tolist():
            order, use = orders[index], self.uses[index]
            if use["passes"] > order.passes:
                stages = order.stages_with(Sizes(*use["sizes"].tolist()))
                order = order._replace(passes=int(use["passes"]), stages=stages)
            orders[index] = order.read_up_to(int(use["end"])) if use["end"] > 0 else order
        for index, use in enumerate(self.uses) if new else ():
            if orders[index].is_finished or max(use["end"], use["is_among_newest"]) <= 0:
                orders[index] = orders[index]._replace(is_in_use=False)
        # Those that are read come first, since a set with unknown sizes takes the first order of its data.
        for key, passes in sorted(new, key=lambda each: not each.passes):
            stages = (Stage(0, key.sizes),)
            orders.append(DataOrder(key.identity, key.size, key.begins_at, passes, stages, is_in_use=passes > 0))
        return self._orders if tuple(orders) == self._orders.all else DataOrders.of(orders)


def _new_sets(numbers: Array) -> list[New]:
    if numbers[0] == _NOTHING:
        return []
    return from_rows((numbers & 0xFFFFFFFF).astype("<u4").view("<i8"))


def to_further(sets: list[New], count: int, rank: int, members: int) -> Array:
    """The members take its sum. `count` is the most sets that any of them has."""
    numbers = np.zeros((members, count, _NEW_NUMBERS), np.int64)
    numbers[rank] = _to_rows(sets, count)
    return numbers


def _to_rows(sets: list[New], count: int) -> Array:
    rows = np.zeros((count, _NEW_NUMBERS), "<i8")
    for index, each in enumerate(sets):
        rows[index] = *each.key, each.passes - ONLY_MADE
    return rows


def from_rows(numbers: Array) -> list[New]:
    rows = numbers.reshape(-1, _NEW_NUMBERS).tolist()
    return [New(Key(*fields), passes + ONLY_MADE) for *fields, passes in rows if passes]
