# mypy: ignore-errors
"""The kernels for GPUs, with the bits of plain.py. One launch covers all of a table's tensors.

A table's row has a number of elements, the tensors' addresses, and the first of that row's blocks.
"""

import numpy as np
import torch
import triton
import triton.language as tl

from . import bins

_BLOCK = 2048
_BLOCK_OF_SQUARES = 8192
_COPIES = tl.constexpr(64)
"""The blocks take turns among so many copies of the sums, so that their atomic additions seldom meet."""
_OPTIONS = {"num_warps": 8, "enable_fp_fusion": False}
_TYPES = {torch.float32: tl.float32, torch.bfloat16: tl.bfloat16, torch.float16: tl.float16}
_BINS, _LOWEST_EXPONENT, _INFINITY = map(tl.constexpr, (bins.COUNT, bins.LOWEST_EXPONENT, bins.INFINITY))


@triton.jit
def _find_block(table, rows, COLUMNS: tl.constexpr, BLOCK: tl.constexpr):
    """This program's row, its first element, and whether it is a whole block that begins on a multiple of 16 bytes."""
    block, low, high = tl.program_id(0), 0, rows
    while high - low > 1:
        middle = (low + high) // 2
        is_later = tl.load(table + middle * COLUMNS + (COLUMNS - 1)) > block
        low, high = tl.where(is_later, low, middle), tl.where(is_later, middle, high)
    row = table + low * COLUMNS
    start = (block - tl.load(row + (COLUMNS - 1))) * BLOCK
    addresses = tl.load(row + 1)
    for column in tl.static_range(2, COLUMNS - 1):
        addresses |= tl.load(row + column)
    return row, start, (start + BLOCK <= tl.load(row)) & (addresses % 16 == 0)


@triton.jit
def _places(row, column, start, TYPE: tl.constexpr, BLOCK: tl.constexpr, IS_WHOLE: tl.constexpr):
    """The elements as integers, so that only this file converts them. Whole blocks get wide loads."""
    first = tl.load(row + column).to(tl.pointer_type(tl.int32 if TYPE == tl.float32 else tl.int16)) + start
    if IS_WHOLE:
        first = tl.multiple_of(first, 16)
    return first + tl.arange(0, BLOCK)


@triton.jit
def _load(row, column, start, TYPE: tl.constexpr, BLOCK: tl.constexpr, IS_WHOLE: tl.constexpr):
    places = _places(row, column, start, TYPE, BLOCK, IS_WHOLE)
    bits = tl.load(places) if IS_WHOLE else tl.load(places, start + tl.arange(0, BLOCK) < tl.load(row), 0)
    if TYPE == tl.bfloat16:
        value = (bits.to(tl.int32) << 16).to(tl.float32, bitcast=True)
    else:
        value = bits.to(TYPE, bitcast=True).to(tl.float32)
    return value


@triton.jit
def _store(value, row, column, start, TYPE: tl.constexpr, BLOCK: tl.constexpr, IS_WHOLE: tl.constexpr):
    bits = tl.where(value != value, 0x7FC00000, value.to(tl.int32, bitcast=True))
    if TYPE == tl.bfloat16:
        bits = ((bits + (0x7FFF + ((bits >> 16) & 1))) >> 16).to(tl.int16)
    elif TYPE == tl.float16:
        bits = tl.where(value != value, 0x7E00, value.to(tl.float16).to(tl.int16, bitcast=True)).to(tl.int16)
    places = _places(row, column, start, TYPE, BLOCK, IS_WHOLE)
    if IS_WHOLE:
        tl.store(places, bits)
    else:
        tl.store(places, bits, start + tl.arange(0, BLOCK) < tl.load(row))


@triton.jit
def _step_block(
    row,
    start,
    constants,
    TYPE: tl.constexpr,
    GRADIENT: tl.constexpr,
    AMSGRAD: tl.constexpr,
    BLOCK: tl.constexpr,
    IS_WHOLE: tl.constexpr,
):
    beta1, share1 = tl.load(constants), tl.load(constants + 1)
    beta2, share2 = tl.load(constants + 2), tl.load(constants + 3)
    eps, kept = tl.load(constants + 4), tl.load(constants + 5)
    rate, correction = tl.load(constants + 6), tl.load(constants + 7)
    weight = _load(row, 1, start, TYPE, BLOCK, IS_WHOLE)
    gradient = _load(row, 2, start, GRADIENT, BLOCK, IS_WHOLE)
    mean = beta1 * _load(row, 3, start, TYPE, BLOCK, IS_WHOLE) + share1 * gradient
    square = beta2 * _load(row, 4, start, TYPE, BLOCK, IS_WHOLE) + share2 * (gradient * gradient)
    _store(mean, row, 3, start, TYPE, BLOCK, IS_WHOLE)
    _store(square, row, 4, start, TYPE, BLOCK, IS_WHOLE)
    if AMSGRAD:
        most = _load(row, 5, start, TYPE, BLOCK, IS_WHOLE)
        square = tl.where(most > square, most, square)
        _store(square, row, 5, start, TYPE, BLOCK, IS_WHOLE)
    quotient = tl.div_rn(mean, tl.sqrt_rn(square) * correction + eps)
    _store(kept * weight - rate * quotient, row, 1, start, TYPE, BLOCK, IS_WHOLE)


@triton.jit(do_not_specialize=["rows"])
def _step(
    table, rows, constants, TYPE: tl.constexpr, GRADIENT: tl.constexpr, AMSGRAD: tl.constexpr, BLOCK: tl.constexpr
):
    row, start, is_whole = _find_block(table, rows, 7, BLOCK)
    if is_whole:
        _step_block(row, start, constants, TYPE, GRADIENT, AMSGRAD, BLOCK, True)
    else:
        _step_block(row, start, constants, TYPE, GRADIENT, AMSGRAD, BLOCK, False)


@triton.jit(do_not_specialize=["rows"])
def _scale(table, rows, constants, TYPE: tl.constexpr, BLOCK: tl.constexpr):
    row, start, is_whole = _find_block(table, rows, 3, BLOCK)
    factor = tl.load(constants)
    if is_whole:
        _store(_load(row, 1, start, TYPE, BLOCK, True) * factor, row, 1, start, TYPE, BLOCK, True)
    else:
        _store(_load(row, 1, start, TYPE, BLOCK, False) * factor, row, 1, start, TYPE, BLOCK, False)


@triton.jit
def _add_block(values, sums):
    largest = tl.max(values.to(tl.int32, bitcast=True) & 0x7FFFFFFF, 0)
    if largest >= _INFINITY:
        tl.atomic_add(sums + (largest > _INFINITY).to(tl.int32), 1, sem="relaxed")
    else:
        top = (largest >> 27) + 2
        tl.atomic_add(sums + top, 1, sem="relaxed")
        rest = values.to(tl.float64) * values.to(tl.float64)
        for down in tl.static_range(3):
            # Adding it rounds to the bin's unit, and leaves the number of units in the sum's low bits.
            bits = ((32 * (top - down) + (_LOWEST_EXPONENT + 52 + 1023)).to(tl.int64) * 2 + 1) << 51
            rounder = bits.to(tl.float64, bitcast=True)
            rounded = rest + rounder
            rest -= rounded - rounder
            digits = tl.sum(rounded.to(tl.int64, bitcast=True) - bits, 0)
            high = digits >> 32
            tl.atomic_add(sums + (_BINS + top - down), digits - (high << 32), sem="relaxed")
            tl.atomic_add(sums + (2 * _BINS + top - down), high, sem="relaxed")


@triton.jit(do_not_specialize=["rows"])
def _add_squares(table, rows, copies, TYPE: tl.constexpr, BLOCK: tl.constexpr):
    row, start, is_whole = _find_block(table, rows, 3, BLOCK)
    sums = copies + tl.program_id(0) % _COPIES * (3 * _BINS)
    if is_whole:
        _add_block(_load(row, 1, start, TYPE, BLOCK, True), sums)
    else:
        _add_block(_load(row, 1, start, TYPE, BLOCK, False), sums)


def _upload(array: np.ndarray, device: torch.device) -> torch.Tensor:
    """It doesn't wait for the device. Triton's interpreter takes host memory."""
    tensor = torch.from_numpy(array)
    return tensor if device.type == "cpu" else tensor.pin_memory().to(device, non_blocking=True)


def _launch(kernel, table: np.ndarray, numbers: torch.Tensor, block: int, **types) -> None:
    blocks = -(-table[:, 0] // block)
    rows = _upload(np.column_stack([table, blocks.cumsum() - blocks]), numbers.device)
    with torch.cuda.device_of(numbers):
        kernel[(int(blocks.sum()),)](rows, len(table), numbers, BLOCK=block, **types, **_OPTIONS)


def takes(*types: torch.dtype) -> bool:
    return all(each in _TYPES for each in types)


def step(table: np.ndarray, device: torch.device, kind: torch.dtype, gradients: torch.dtype, constants) -> None:
    numbers = _upload(np.array(constants, np.float32), device)
    _launch(_step, table, numbers, _BLOCK, TYPE=_TYPES[kind], GRADIENT=_TYPES[gradients], AMSGRAD=bool(table[0, 5]))


def scale(table: np.ndarray, device: torch.device, kind: torch.dtype, factor: float) -> None:
    _launch(_scale, table, _upload(np.array([factor], np.float32), device), _BLOCK, TYPE=_TYPES[kind])


def squares(table: np.ndarray, device: torch.device, kind: torch.dtype) -> bins.Sums:
    copies = torch.zeros(_COPIES.value, 3, bins.COUNT, dtype=torch.int64, device=device)
    _launch(_add_squares, table, copies, _BLOCK_OF_SQUARES, TYPE=_TYPES[kind])
    return copies.cpu().numpy().sum(0)
