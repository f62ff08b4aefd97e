"""Refuses weights of `instep.data.mix` that would deal a position otherwise than the job has.

The job keeps each stage of a mix as it does the order of a data set. A stage has one item, so its `passes` are the
position up to which it has dealt. That is taken from the step's samples, so a loader that reads ahead fixes nothing.

| the worker's mix | what happens |
| --- | --- |
| has each of the job's stages, up to where the job has used it | It goes on. |
| lacks one, or ends it earlier | `StateMismatch`. |
| has a new stage that begins with this step or later | That enters the job when the job gets there. |
| has a new stage that begins earlier, and the job has read no data | It enters. |
| has a new first stage with one set, which the job has read | It enters. |
| has any other new stage that begins earlier | `StateMismatch`. |
"""

from typing import Any

from .._state.data_orders import DataOrders
from .board import MIX_SIZES, Key
from .reports import Report

_HINT = (
    "hint: keep the job's sets in their places, and its weights under their positions. Add new sets at the end, with a "
    "weight of 0 so far, and new weights under position {position} or later, as in weights={{0: [3, 1, 0], {position}: "
    "[1, 1, 1]}}. If the job has read only the first set so far, begin with {{0: [1, 0]}}"
)


class Stages:
    """The stages of all mixes that this worker has made."""

    def __init__(self, rows: Any, orders: DataOrders) -> None:
        self._rows, self._orders = rows, orders
        self._dealing = rows["is_dealing"].nonzero()[0].tolist()

    def note_samples(self, samples: list[int]) -> None:
        """Marks the stages that have dealt this worker's samples as read, and any earlier ones that the job lacks."""
        for index in self._dealing:
            row, key = self._rows[index], Key(*self._rows[index]["key"].tolist())
            reached = min(max(samples, default=-1) + 1, int(row["stage_end"]))
            order = self._orders.find(key.identity, key.sizes)
            is_further = reached > max(key.begins_at, order.passes if order else 0)
            row["passes"] = row["end_in_a_step"] = reached if is_further else 0

    def conflict(self, result: Report | None = None) -> str | None:
        """`result` has all members' reports. A worker waits for those only if a stage or a set enters."""
        if not self._dealing:
            return None
        position = result.first_position if result else 0
        position = max([position, *(order.passes for order in self._orders.all if order.stages[0].sizes == MIX_SIZES)])
        made = self._rows[(self._rows["made_in"] > 0) & (self._rows["stage_end"] > 0)]
        ends = dict(zip(made["key"][:, 0].tolist(), made["stage_end"].tolist(), strict=True))
        for index, order in enumerate(self._orders.all):
            dealt = max(order.passes, int(result.uses[index]["passes"]) if result else 0)
            if order.stages[0].sizes == MIX_SIZES and ends.get(order.identity, 0) < dealt:
                return (
                    f"this worker's mix has other sets or weights for the positions from {order.begins_at} to "
                    f"{dealt - 1} than the job's, so some items would be trained twice and others never\n"
                    + _HINT.format(position=max(position, dealt))
                )
        read = {order.identity for order in self._orders.all if order.passes}
        for row in self._rows[self._dealing] if result and read else ():
            key = Key(*row["key"].tolist())
            if key.begins_at < position and read.isdisjoint({key.identity, int(row["only_set"])}):
                return (
                    f"this worker's mix has new weights from position {key.begins_at}, but the job has trained up to "
                    f"{position} without them, so some items would be trained twice and others never\n"
                    + _HINT.format(position=position)
                )
        return None
