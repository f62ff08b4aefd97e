"""A summary of a state: its plain values, and a checksum of each array or of a few of its elements."""

import zlib
from collections.abc import Iterator
from typing import Any

import numpy as np

from ._tensors import from_torch, is_torch

_SAMPLED_ELEMENTS = 64


def samples(value: Any, name: str = "", *, is_complete: bool) -> Iterator[tuple[str, str]]:
    """Each entry's name and summary. A summary does not depend on where an array lies in memory."""
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from samples(item, f"{name}/{key}" if name else str(key), is_complete=is_complete)
    elif isinstance(value, np.ndarray) or is_torch(value):
        array = from_torch(value, name) if is_torch(value) else np.asarray(value)
        # An odd stride, so that the samples of a matrix don't all fall in one column.
        elements = array.ravel() if is_complete else array.flat[:: array.size // _SAMPLED_ELEMENTS | 1]
        # A copy of a structured array may have other bytes in its padding.
        summary = elements.tolist() if array.dtype.names else zlib.crc32(elements.view(np.uint8).data)
        yield name, repr((array.shape, summary))
    else:
        yield name, repr(value)
