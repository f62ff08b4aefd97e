"""Counts the numbers in a state that are not finite, for crates/worker/src/non_finite."""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from .._arrays.jax import from_jax, is_jax
from .._arrays.tensors import Array, from_torch, is_torch
from .places import Path, as_loaded, is_array, places

_USUAL = "float16", "bfloat16", "float32", "float64"


class Counts(NamedTuple):
    name: str
    elements: int
    nans: int
    infinite: int


def count_non_finite(state: Any) -> list[Counts]:
    """For each array and number that has a NaN or an infinity. Its name has the keys that lead to it."""
    counts: dict[str, Array] = {}
    for path, value in _leaves(state, ()):
        name = "/".join(path)
        for _, part in _float_fields(name, _as_array(value, name)):
            if not np.isfinite(part).all():
                counts[name] = counts.get(name, 0) + np.array([part.size, np.isnan(part).sum(), np.isinf(part).sum()])
    return [Counts(name, *numbers.tolist()) for name, numbers in sorted(counts.items())]


def _leaves(value: Any, path: Path) -> Iterator[tuple[Path, Any]]:
    if isinstance(value, dict | list | tuple):
        for key, item in dict.items(value) if isinstance(value, dict) else enumerate(value):
            yield from _leaves(item, (*path, str(as_loaded(key))))
    elif isinstance(value, float) and math.isfinite(value):
        return
    elif isinstance(value, float | np.generic) or is_array(value) or is_jax(value):
        yield path, value


def _as_array(value: Any, name: str) -> Array:
    if is_torch(value):
        return from_torch(value, name)
    return from_jax(value)[1] if is_jax(value) else np.asarray(value)


def count_unusual(state: Any) -> list[Counts]:
    """For the arrays that the rule of 594fb2cb can't read by itself.

    Those have floats of 8 bits, long doubles, complex numbers, swapped bytes or fields.
    """
    counts = []
    for path, value in places(state).items():
        if is_array(value) and str(value.dtype).removeprefix("torch.") not in _USUAL:
            for name, part in _float_fields(ascii(path), _as_array(value, "/".join(path))):
                counts.append(Counts(name, part.size, int(np.isnan(part).sum()), int(np.isinf(part).sum())))
    return counts


def _float_fields(name: str, array: Array) -> Iterator[tuple[str, Array]]:
    for field in array.dtype.names or ():
        yield from _float_fields(f"{name}[{field!a}]", array[field])
    if array.dtype.kind in "fc" or array.dtype.name.startswith(("float", "bfloat")):
        yield name, array
