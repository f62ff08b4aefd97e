"""Being wrong on purpose, in each of the ways that a `mismatch` can be."""

from typing import NamedTuple

import numpy as np

from .plan import Tensor
from .recipe import Array, mix, numpy_dtype

_OF_THE_SAME_SIZE = {"f16": "bf16", "bf16": "f16", "f32": "i32", "i32": "f32", "f64": "i64", "i64": "f64"}


class Mistake(NamedTuple):
    tensor: int
    instead: list[tuple[str, Array]]
    """What is submitted in that tensor's place."""
    names: list[str]
    """The names by which the error may call it."""


def plan_mistake(
    how: str, step: int, order: list[int], tensors: list[Tensor], views: list[Array], members: int
) -> Mistake | None:
    """`None` if this step has too few tensors or members for anyone to be wrong in this way."""
    if (members < 2 and how != "twice") or len(order) < 1 + (how == "wait_order"):
        return None
    if how == "wait_order":
        order[-2], order[-1] = order[-1], order[-2]
        last = order[-1]
        return Mistake(last, [(tensors[last].name, views[last])], [tensors[index].name for index in order[-2:]])
    tensor = min(order, key=lambda tensor: mix(mix(step) ^ tensor))
    name, right = tensors[tensor].name, views[tensor]
    stray = f"{name}.stray"
    instead = {
        "shape": [(name, np.concatenate([right, right[:1]]))],
        "reshape": [(name, right.reshape(-1, 1))],
        "dtype": [(name, right.view(numpy_dtype(_OF_THE_SAME_SIZE[tensors[tensor].dtype])))],
        "name": [(stray, right)],
        "missing": [],
        "extra": [(name, right), (stray, right)],
        "twice": [(name, right), (name, right)],
    }
    return Mistake(tensor, instead[how], {"name": [name, stray], "extra": [stray]}.get(how, [name]))
