"""The samplers' earlier turns, so that `index` still names the items that their positions have had."""

import hashlib

import numpy as np

from .._arrays.tensors import Array

_SAMPLER, _FIRST, _MISSED, _START, _MORE, _MISSED_STRIDE, _START_STRIDE = _COLUMNS = range(7)


class PastTurns:
    """A row is a turn, with the fields of its `Place`, and how many more have followed it at equal distances."""

    def __init__(self, rows: Array | list[list[int]]) -> None:
        self.rows = np.array(rows, np.int64).reshape(-1, len(_COLUMNS))

    def add(self, sampler: str, first: int, missed: int, start: int) -> None:
        key = _key(sampler)
        for index in np.flatnonzero(self.rows[:, _SAMPLER] == key)[-1:]:
            row = self.rows[index]
            distances = missed - row[_MISSED], start - row[_START]
            strides = row[_MISSED_STRIDE:] if row[_MORE] else np.array(distances)
            if row[_FIRST] == first and tuple(strides * (row[_MORE] + 1)) == distances:
                row[_MORE:] = row[_MORE] + 1, *strides
                return
        self.rows = np.vstack([self.rows, [key, first, missed, start, 0, 0, 0]])

    def find(self, sampler: str, position: int) -> tuple[int, int, int] | None:
        """`first`, `missed` and `start` of its last turn that began at or before the position."""
        rows = self.rows[(self.rows[:, _SAMPLER] == _key(sampler)) & (self.rows[:, _START] <= position)]
        if not len(rows):
            return None
        _, first, missed, start, more, missed_stride, start_stride = rows[-1].tolist()
        turn = min(more, (position - start) // max(start_stride, 1))
        return first, missed + turn * missed_stride, start + turn * start_stride


def _key(sampler: str) -> int:
    return int.from_bytes(hashlib.blake2b(sampler.encode(), digest_size=7).digest(), "little")
