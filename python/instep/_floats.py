"""Counts the elements that are not finite in the arrays whose floats crates/worker/src/non_finite.rs can't read."""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from ._places import is_array, places
from ._tensors import Array, from_torch, is_torch

_USUAL = "float16", "bfloat16", "float32", "float64"


class Counts(NamedTuple):
    name: str
    elements: int
    nans: int
    infinite: int


def count_unusual(state: Any) -> list[Counts]:
    """For floats of 8 bits, long doubles, complex numbers, swapped bytes, and each field of a structured array."""
    counts = []
    for path, value in places(state).items():
        if is_array(value) and str(value.dtype).removeprefix("torch.") not in _USUAL:
            array = from_torch(value, "/".join(path)) if is_torch(value) else np.asarray(value)
            for name, part in _float_fields(ascii(path), array):
                counts.append(Counts(name, part.size, int(np.isnan(part).sum()), int(np.isinf(part).sum())))
    return counts


def _float_fields(name: str, array: Array) -> Iterator[tuple[str, Array]]:
    for field in array.dtype.names or ():
        yield from _float_fields(f"{name}[{field!a}]", array[field])
    if array.dtype.kind in "fc" or array.dtype.name.startswith(("float", "bfloat")):
        yield name, array
