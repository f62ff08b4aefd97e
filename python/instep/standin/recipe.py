"""Gradients and digests, as defined in crates/check/src/recipe.rs and digest.rs."""

import zlib
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .plan import Tensor

Array = NDArray[Any]

PERIOD = 1021
ROW_WORDS = 8 * 61
ROW_BYTES = 8 * ROW_WORDS
BLOCK_BYTES = 64 * ROW_BYTES
GOLDEN = 0x9E3779B97F4A7C15
_FACTORS = 0xBF58476D1CE4E5B9, 0x94D049BB133111EB
_WORD = 2**64 - 1
_SHIFTS = {"i32": 10, "i64": 32}


def numpy_dtype(dtype: str) -> np.dtype[Any]:
    if dtype == "bf16":
        import ml_dtypes

        return np.dtype(ml_dtypes.bfloat16)  # type: ignore[no-any-return]
    return np.dtype(f"{dtype[0]}{int(dtype[1:]) // 8}")


def mix(x: int) -> int:
    x = (x ^ x >> 30) * _FACTORS[0] & _WORD
    x = (x ^ x >> 27) * _FACTORS[1] & _WORD
    return x ^ x >> 31


def mix_all(x: Array) -> Array:
    """The same for each word of an array, in place."""
    x ^= x >> 30
    x *= np.uint64(_FACTORS[0])
    x ^= x >> 27
    x *= np.uint64(_FACTORS[1])
    x ^= x >> 31
    return x


def multiples_of_golden(first: int, count: int) -> Array:
    return np.arange(first, first + count, dtype=np.uint64) * np.uint64(GOLDEN)


class Digest:
    """The caller sums each block down its columns into a row of `columns`."""

    def __init__(self, blocks: int) -> None:
        self.columns = np.zeros((blocks, ROW_WORDS), np.uint64)
        self._positions = multiples_of_golden(1, self.columns.size)

    def finish(self) -> int:
        return int(mix_all(self.columns.reshape(-1) + self._positions).sum())

    @classmethod
    def of(cls, data: bytes) -> int:
        rows = np.frombuffer(data + bytes(-len(data) % ROW_BYTES), np.uint64).reshape(-1, ROW_WORDS)
        blocks = np.split(rows, range(BLOCK_BYTES // ROW_BYTES, len(rows), BLOCK_BYTES // ROW_BYTES))
        digest = cls(len(blocks))
        digest.columns[:] = [block.sum(axis=0) for block in blocks]
        return digest.finish()


def gradient(worker: str, samples: Sequence[range], state: int) -> int:
    """The number that stands for this worker's gradient on these samples, from the state with this digest."""
    number = mix(state ^ zlib.crc32(worker.encode()))
    for run in samples:
        number = mix(mix(number ^ run.start) ^ run.stop)
    return number


class Gradient:
    """One repeating buffer for each type, of which the tensors are views."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        periods: dict[str, int] = {}
        for tensor in tensors:
            periods[tensor.dtype] = max(periods.get(tensor.dtype, 0), (tensor.phase + tensor.elements) // PERIOD + 1)
        self._buffers = {dtype: np.empty((count, PERIOD), numpy_dtype(dtype)) for dtype, count in periods.items()}
        self._steps = np.arange(PERIOD, dtype=np.uint32) * np.uint32(0x9E3779B9)
        self.views = [self._buffers[t.dtype].reshape(-1)[t.phase : t.phase + t.elements] for t in tensors]

    def generate(self, number: int) -> None:
        self._repeat(self._pattern(number, 8))

    def generate_for_samples(self, samples: Sequence[range], state: int) -> None:
        """The gradient of an additive job."""
        pattern = np.zeros(PERIOD, np.int32)
        for run in samples:
            pattern += self._pattern(mix(mix(state) ^ run.stop), 4) - self._pattern(mix(mix(state) ^ run.start), 4)
        self._repeat(pattern)

    def _pattern(self, number: int, bits: int) -> Array:
        x = self._steps + np.uint32(number & 0xFFFFFFFF)
        x = (x ^ x >> 16) * np.uint32(0x7FEB352D) ^ np.uint32(number >> 32)
        x = (x ^ x >> 15) * np.uint32(0x846CA68B)
        return np.asarray(x.view(np.int32) >> 32 - bits)

    def _repeat(self, pattern: Array) -> None:
        for dtype, buffer in self._buffers.items():
            period = pattern.astype(buffer.dtype)
            buffer[:] = period << _SHIFTS[dtype] if dtype in _SHIFTS else period
