"""Refuses weights of `instep.data.mix` that would deal a position otherwise than the job has.

The job keeps each stage of a mix as it does the order of a data set. A stage has one item, so its `passes` are the
position up to which it has dealt. That is taken from the step's samples, so a loader that reads ahead fixes nothing.

| the worker's mix | what happens |
| --- | --- |
| has each of the job's stages, up to where the job has used it | It goes on. |
| lacks one, or ends it earlier | `StateMismatch`. |
| has a new stage that begins with this step or later | That enters the job when the job gets there. |
| has a new stage that begins earlier, and the job has read none of the mix's sets | It enters. |
| has a new stage that begins earlier, and the job's own stages end before it | It enters, as after a fork's skip. |
| has a new first stage with one set, which the job has read | It enters. |
| has any other new stage that begins earlier | `StateMismatch`. |
| is gone, and the worker reads the mix's next position from one of the job's sets | `StateMismatch`. |
"""

from typing import Any

from .._state.data_orders import DataOrders
from .board import Key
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

    def conflict_without_a_mix(self, position: int) -> str | None:
        """For a step that reads a set of the job's by bare positions, from `position` on."""
        dealt = max((order.passes for order in self._orders.all if order.is_of_a_mix), default=0)
        if not 0 < position <= dealt or ((self._rows["made_in"] > 0) & (self._rows["stage_end"] > 0)).any():
            return None
        return (
            "the job reads its data through a mix, and this worker has none, so some items would never be trained\n"
            f"hint: keep the mix. To go on with one set, give the others a weight of 0 from position {dealt} on"
        )

    def conflict(self, result: Report | None = None) -> str | None:
        """`result` has all members' reports. A worker waits for those only if a stage or a set enters."""
        if not self._dealing:
            return None
        position = result.first_position if result else 0
        position = max([position, *(order.passes for order in self._orders.all if order.is_of_a_mix)])
        made = self._rows[(self._rows["made_in"] > 0) & (self._rows["stage_end"] > 0)]
        ends = dict(zip(made["key"][:, 0].tolist(), made["stage_end"].tolist(), strict=True))
        for index, order in enumerate(self._orders.all):
            dealt = max(order.passes, int(result.uses[index]["passes"]) if result else 0)
            if order.is_of_a_mix and ends.get(order.identity, 0) < dealt:
                return (
                    f"this worker's mix has other sets or weights for the positions from {order.begins_at} to "
                    f"{dealt - 1} than the job's, so some items would be trained twice and others never\n"
                    + _HINT.format(position=max(position, dealt))
                )
        read = {order.identity for order in self._orders.all if order.passes}
        has_mixed = any(order.is_of_a_mix and order.passes for order in self._orders.all)
        for row in self._rows[self._dealing] if result else ():
            key = Key(*row["key"].tolist())
            if not row["has_used_sets"] or (has_mixed and key.begins_at > 0):
                continue
            if key.begins_at < position and read.isdisjoint({key.identity, int(row["only_set"])}):
                return (
                    f"this worker's mix has new weights from position {key.begins_at}, but the job has trained up to "
                    f"{position} without them, so some items would be trained twice and others never\n"
                    + _HINT.format(position=position)
                )
        return None
