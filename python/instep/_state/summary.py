"""A summary of a state: its plain values, and a checksum of each array."""

import contextlib
import os
import zlib
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import Any

import numpy as np

from .._arrays.jax import from_jax, is_jax
from .._arrays.tensors import Array, from_torch, is_torch

_PIECE_BYTES = 1 << 20
_MOST_THREADS = 8


def summary(state: Any) -> set[tuple[str, str]]:
    """Each entry's name and summary. A summary does not depend on where an array lies in memory."""
    with ThreadPoolExecutor(min(_MOST_THREADS, len(os.sched_getaffinity(0)))) as pool:
        return set(_entries(state, "", pool))


def _entries(value: Any, name: str, pool: Executor) -> Iterator[tuple[str, str]]:
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _entries(item, f"{name}/{key}" if name else str(key), pool)
    elif isinstance(value, np.ndarray) or is_torch(value):
        array = from_torch(value, name) if is_torch(value) else np.asarray(value)
        yield name, repr((array.shape, _checksums(array, pool)))
    elif is_jax(value):
        yield from _entries(from_jax(value)[1], name, pool)
    else:
        yield name, repr(value)


def _checksums(array: Array, pool: Executor) -> list[Any]:
    if array.dtype.names:
        # A copy of a structured array may have other bytes in its padding.
        return [_checksums(array[field], pool) for field in array.dtype.names]
    data = array.ravel().view(np.uint8)
    pieces = [data[start : start + _PIECE_BYTES].data for start in range(0, len(data), _PIECE_BYTES)]
    if len(pieces) > 1:
        # A pool takes no work once the main thread has ended, or if no thread can be started.
        with contextlib.suppress(RuntimeError):
            return list(pool.map(zlib.crc32, pieces))
    return list(map(zlib.crc32, pieces))
