"""The definition of the kernels' bits, in plain PyTorch operations. It runs wherever no kernel can.

Each line is one operation that IEEE 754 rounds exactly, in float32, or in float64 for such a parameter.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import torch

from . import bins

_PIECE = 1 << 22
"""So many elements are taken at a time, which bounds the memory of the intermediate results."""


class Constants(NamedTuple):
    """The numbers of one step."""

    beta1: float
    share1: float
    beta2: float
    share2: float
    eps: float
    kept: float
    """What weight decay leaves of a weight."""
    rate: float
    """With the mean's bias correction."""
    correction: float
    """Of the root's bias."""


def _pieces(row: Sequence[torch.Tensor]) -> Iterator[tuple[torch.Tensor, ...]]:
    return zip(*(torch.split(each.view(-1), _PIECE) for each in row), strict=True)


def _widened(tensor: torch.Tensor) -> torch.Tensor:
    return tensor if tensor.dtype == torch.float64 else tensor.float()


def _store(target: torch.Tensor, value: torch.Tensor) -> None:
    """Processors give NaNs different bits, so every one that is stored becomes the same."""
    target.copy_(value).masked_fill_(value.isnan(), math.nan)


def step(row: Sequence[torch.Tensor], numbers: Constants) -> None:
    """The row has the parameter, its gradient, both moments, and for AMSGrad the maximum."""
    for weight, gradient, mean, square, *mosts in _pieces(row):
        gradient = _widened(gradient)
        new_mean = _widened(mean) * numbers.beta1 + gradient * numbers.share1
        new_square = _widened(square) * numbers.beta2 + (gradient * gradient) * numbers.share2
        _store(mean, new_mean)
        _store(square, new_square)
        for most in mosts:
            new_square = torch.where(_widened(most) > new_square, _widened(most), new_square)
            _store(most, new_square)
        # A library's root may be off by its last bit. Rounding to float32 mends that.
        root = new_square.double().sqrt().to(new_square.dtype)
        quotient = new_mean / (root * numbers.correction + numbers.eps)
        _store(weight, _widened(weight) * numbers.kept - quotient * numbers.rate)


def scale(tensor: torch.Tensor, factor: float) -> None:
    for (piece,) in _pieces([tensor]):
        _store(piece, _widened(piece) * factor)


def add_squares(sums: bins.Sums, tensor: torch.Tensor) -> None:
    for (piece,) in _pieces([tensor]):
        values = piece.float()
        largest = int((values.view(torch.int32) & 0x7FFFFFFF).max())
        if largest >= bins.INFINITY:
            sums[bins.TOPS, int(largest > bins.INFINITY)] += 1
            continue
        top, rest = (largest >> 27) + 2, values.double() * values.double()
        sums[bins.TOPS, top] += 1
        for place in range(top, top - bins.KEPT, -1):
            digits = (rest * math.ldexp(1, -bins.exponent_of(place))).round()
            rest -= digits * math.ldexp(1, bins.exponent_of(place))
            high, low = divmod(int(digits.long().sum()), 1 << bins.WIDTH)
            sums[bins.LOWS, place] += low
            sums[bins.HIGHS, place] += high
