"""A sum of squares that depends on neither the order of the elements nor how they are cut into parts.

The square of a float32 is exact in float64. It is cut into digits at fixed powers of two, one for each *bin* of 32
bits, and each bin's digits are added as integers. Only the bin of the largest element and the two below count, so a
part needs only the three of its own largest. That rounds each square to 2^-63 of the largest, or finer.

Sums are an array of int64, and those of several parts are simply added.

| row | for each bin |
| --- | --- |
| `TOPS` | How many parts have had their largest element there. Bins 0 and 1 count those with an infinity and a NaN. |
| `LOWS`, `HIGHS` | The low and the high half of the parts' sums of digits. |
"""

import math

import numpy as np
import numpy.typing as npt

Sums = npt.NDArray[np.int64]
TOPS, LOWS, HIGHS = range(3)
COUNT, WIDTH, KEPT = 18, 32, 3
LOWEST_EXPONENT = -317
"""A float32 with the exponent field `e` then has its square in bin `e // 16 + 2`, below half of the next bin's unit."""
INFINITY = 0x7F800000


def zeros() -> Sums:
    return np.zeros((3, COUNT), np.int64)


def exponent_of(place: int) -> int:
    """Of a bin's unit."""
    return WIDTH * place + LOWEST_EXPONENT


def norm_of(sums: Sums) -> float:
    tops, lows, highs = sums.reshape(3, COUNT).tolist()
    if tops[0] or tops[1]:
        return math.nan if tops[1] else math.inf
    lowest = max((place for place, count in enumerate(tops) if count), default=KEPT - 1) - KEPT + 1
    total = sum((lows[lowest + up] + (highs[lowest + up] << WIDTH)) << (WIDTH * up) for up in range(KEPT))
    return math.sqrt(math.ldexp(total, exponent_of(lowest)))
