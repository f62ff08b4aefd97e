"""A `Sampler` for data that has an order of its own."""

from collections.abc import Callable
from typing import Any

from ..torch import Job, Sampler


class KeyedSampler(Sampler):
    """The job compares samplers by their sizes and seeds, so a fingerprint of the order stands in for the seed."""

    def __init__(self, job: Job, size: int, fingerprint: int, key: Callable[[int], Any], content: int = 0) -> None:
        self._content = content
        super().__init__(job, size, seed=fingerprint)
        self._key = key

    def index(self, position: int) -> Any:
        return self._key(position)


class ShardsSampler(KeyedSampler):
    """It takes turns with other samplers. A trainer's does not, since its epochs follow the job's positions."""

    def index(self, position: int) -> Any:
        return super().index(self._own_position(position))
