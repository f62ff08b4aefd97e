"""Batches as a trainer counts them under DDP, where each rank counts only its own.

A rank has the script's accumulation in each step, however many batches all workers have in it.
"""

import copy
from typing import Any, NamedTuple

from .loader import batch_size_of


class RankCounts(NamedTuple):
    global_batch: int
    of_all: int
    """All workers' batches in a step."""
    of_rank: int
    """One rank's."""

    @classmethod
    def of(cls, loader: Any, global_batch: int | None, accumulation: int) -> "RankCounts":
        size = batch_size_of(loader)
        global_batch = global_batch or size * accumulation
        of_all = max(1, global_batch // size)
        return cls(global_batch, of_all, min(accumulation, of_all))

    def index_on_rank(self, index: int) -> int:
        return index * self.of_rank // self.of_all

    def count_on_rank(self, count: int) -> int:
        return -(-count * self.of_rank // self.of_all)

    def ranks(self, count: int) -> float:
        """Over how many DDP takes its mean in a step of so many batches."""
        return count / self.count_on_rank(count) if count else 1

    def count_on_all(self, count: int) -> int:
        return count * self.of_all // self.of_rank

    def with_ranks_length(self, loader: Any) -> Any:
        """A copy of the loader. Lightning derives the epoch, its limit and the times of validation from its length."""
        length, shortened = self.count_on_rank(len(loader)), copy.copy(loader)
        shortened.__class__ = type(type(loader).__name__, (type(loader),), {"__len__": lambda _: length})
        return shortened
