"""Finds a tensor's elements among the strings and numbers of a state, where they may be rounded or encoded."""

import base64
import contextlib
import re
from collections.abc import Sequence
from decimal import Decimal

import numpy as np

from .._tensors import Array

_NUMERAL = re.compile(r"-?\d+(?:\.\d*)?(?:[eE][-+]?\d{1,3})?")
_COARSEST_ROUNDING = 0.01
"""As a share of the largest element. Without this limit, a list of zeros would pass for any small weights."""
_FLOAT32_ROUNDING = 2.0**-24


def has_numerals(leaves: Sequence[object], sample: Array, positions: Array) -> bool:
    """Whether a run of the numbers that the leaves hold has the sample at those positions, to the digits written."""
    texts = (repr(float(leaf)) if isinstance(leaf, float) else leaf for leaf in leaves)
    numerals = [numeral for text in texts if isinstance(text, str) for numeral in _NUMERAL.findall(text)]
    numbers = np.array(list(map(float, numerals)))
    limit = _COARSEST_ROUNDING * np.abs(sample).max()
    starts = np.arange(len(numbers) - positions[-1])
    for position, element in zip(positions, sample, strict=True):
        starts = starts[np.abs(numbers[starts + position] - element) <= limit]
    return any(all(map(_is_rounded, sample, (numerals[each] for each in start + positions))) for start in starts)


def _is_rounded(element: float, numeral: str) -> bool:
    """The shortest numeral for a float32 may be further from it than its last digit suggests."""
    last_digit = float(f"1e{Decimal(numeral).as_tuple().exponent}")
    return abs(float(numeral) - element) <= last_digit / 2 + _FLOAT32_ROUNDING * abs(element)


def has_encoded(leaves: Sequence[object], start: bytes) -> bool:
    """Whether a string has those bytes in hexadecimal or in Base64."""
    for text in (leaf for leaf in leaves if isinstance(leaf, str)):
        for decode in bytes.fromhex, base64.urlsafe_b64decode:
            with contextlib.suppress(ValueError):
                if start in decode(text):
                    return True
    return False
