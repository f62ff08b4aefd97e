"""Replays what the steps of 0.3.0 reported about `instep.data`. The saved hashes depend on every rule here."""

from typing import Any

import numpy as np

from .._arrays.tensors import Array
from .data_orders import DataOrder, DataOrders, Sizes, Stage

REPORT, FURTHER = "instep::data", "instep::data, further sets"
_MOST_ORDERS, _MOST_NEW, _NEW_NUMBERS = 256, 64, 6
_NOTHING = -(2**63)
_USE = np.dtype(
    [
        ("end", np.int64),
        ("is_among_newest", np.int64),
        ("passes", np.int64),
        ("sizes", np.int64, 2),
        ("negated_sizes", np.int64, 2),
    ]
)


def orders_after(before: DataOrders, report: bytes, further: bytes) -> DataOrders:
    offer = np.int64, 2 * _MOST_NEW * _NEW_NUMBERS
    layout: list[Any] = [("first", np.int64), ("uses", _USE, (len(before.all),)), ("best", *offer), ("worst", *offer)]
    fields: Any = np.frombuffer(report, np.dtype(layout))[0]
    uses, best = fields["uses"], fields["best"]
    entering = {} if best[0] == _NOTHING else dict(_sets((best & 0xFFFFFFFF).astype("<u4").view("<i8")))
    for key, passes in _sets(np.frombuffer(further, np.int64)):
        entering[key] = max(passes, entering.get(key, 0))
    orders = list(map(_after_use, before.all, uses))
    for index, use in enumerate(uses) if entering else ():
        if orders[index].is_finished or max(use["end"], use["is_among_newest"]) <= 0:
            orders[index] = orders[index]._replace(is_in_use=False)
    for (identity, size, begins_at, *sizes), passes in sorted(entering.items(), key=lambda each: not each[1]):
        orders.append(DataOrder(identity, size, begins_at, passes, (Stage(0, Sizes(*sizes)),), is_in_use=passes > 0))
    if tuple(orders) == before.all:
        return before
    surplus = 0 if any(each.is_of_a_mix for each in orders) else max(0, len(orders) - _MOST_ORDERS)
    unused = [each for each in orders if not each.is_in_use][:surplus]
    return DataOrders(tuple(each for each in orders if each not in unused))


def _after_use(order: DataOrder, use: Any) -> DataOrder:
    if use["passes"] > order.passes:
        order = order._replace(passes=int(use["passes"]), stages=order.stages_with(Sizes(*use["sizes"].tolist())))
    if use["end"] <= 0:
        return order
    is_finished = -int(use["end"]) % order.size < order.stages[-1].sizes.global_batch
    is_in_use = order.is_in_use or not (is_finished and order.is_finished)
    return order._replace(is_in_use=is_in_use, is_finished=is_finished)


def _sets(numbers: Array) -> list[tuple[tuple[int, ...], int]]:
    """Each new set's key and passes. A row without passes is padding."""
    return [(tuple(key), passes - 1) for *key, passes in numbers.reshape(-1, _NEW_NUMBERS).tolist() if passes]
