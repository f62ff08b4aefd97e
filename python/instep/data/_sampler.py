"""A `Sampler` for data that has an order of its own."""

from collections.abc import Callable
from typing import Any

from ..torch import Job, Sampler


class KeyedSampler(Sampler):
    """The job compares samplers by their sizes and seeds, so a fingerprint of the order stands in for the seed."""

    def __init__(self, job: Job, size: int, fingerprint: int, key: Callable[[int], Any]) -> None:
        super().__init__(job, size, seed=fingerprint)
        self._key = key

    def index(self, position: int) -> Any:
        return self._key(position)
