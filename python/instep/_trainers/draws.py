"""The orders that a sampler of the program's own gives, with one draw for each epoch."""

import hashlib
import itertools
import random
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch

from .._errors import unsupported

FIRST_PIECE = 1 << 20
"""An epoch's indices that are drawn at its start. Few epochs have more, but one may be practically endless."""
_LATER_PIECE = 1 << 12
_KEPT_INDICES = 1 << 20
"""Short epochs are kept up to this many indices in all, since the job may go back by several of them."""


def digest_of(numbers: Any, size: int = 4) -> int:
    digest = hashlib.blake2b(np.asarray(numbers, np.int64).tobytes(), digest_size=size).digest()
    return int.from_bytes(digest, "little")


def fingerprint_of(order: Any) -> int:
    return digest_of(order[:4096])


def _exchange_generators(python: Any, numpy: Any, pytorch: torch.Tensor) -> tuple[Any, Any, torch.Tensor]:
    before = random.getstate(), np.random.get_state(), torch.get_rng_state()
    random.setstate(python)
    np.random.set_state(numpy)
    torch.set_rng_state(pytorch)
    return before


class Draw:
    """One epoch's indices. The sampler sees global generators of its own, whatever has run between two pieces."""

    def __init__(self, indices: Iterator[int], seed: int, most: int) -> None:
        self._indices = indices
        self._most = most
        self._generators = (
            random.Random(seed).getstate(),
            np.random.RandomState(seed % 2**32).get_state(),
            torch.Generator().manual_seed(seed).get_state(),
        )
        self._count = 0
        self._later: list[Any] = []
        self.first = self._draw(FIRST_PIECE)

    def _draw(self, count: int) -> Any:
        before = _exchange_generators(*self._generators)
        try:
            piece = np.fromiter(itertools.islice(self._indices, min(count, self._most - self._count)), np.int64)
        finally:
            self._generators = _exchange_generators(*before)
        self._count += len(piece)
        if len(piece) < count:
            self._most = self._count
        return piece

    def count_up_to(self, count: int) -> int:
        """How many of the first so many indices exist."""
        while self._count < min(count, self._most):
            self._later.append(self._draw(_LATER_PIECE))
        return min(count, self._count)

    def __getitem__(self, place: int) -> int:
        if place < len(self.first):
            return int(self.first[place])
        piece, index = divmod(place - len(self.first), _LATER_PIECE)
        return int(self._later[piece][index])


class Draws:
    """An order depends on nothing but its epoch, whichever epochs this process has seen."""

    def __init__(self, loader: Any, batch_size: int, most: int, seed: int) -> None:
        """An epoch ends after `most` indices."""
        self._most = most
        self._loader = loader
        self._batch_size = batch_size
        self._seed = seed
        self._generator_seed: int | None = None
        self._kept: dict[int, Draw] = {}
        self._digests: list[int] = []
        """Of each epoch that this process has drawn."""

    def of(self, epoch: int, *, least: int = 0) -> Draw:
        """A sampler that keeps state between epochs must draw once for each epoch that this process has missed.

        With `least`, the draw goes on beyond the epoch's end, up to that many indices.
        """
        if epoch not in self._kept:
            for each in range(min(len(self._digests), epoch), epoch + 1):
                self._begin(each, least)
        return self._kept[epoch]

    def digest(self, epoch: int) -> int:
        if epoch >= len(self._digests):
            self.of(epoch)
        return self._digests[epoch]

    def _begin(self, epoch: int, least: int) -> None:
        most = self._most
        if earlier := self._kept.get(epoch - 1):
            earlier.count_up_to(most)
        batches = self._loader.batch_sampler
        sampler = getattr(batches, "sampler", None)
        for part in self._loader, batches, sampler:
            getattr(part, "set_epoch", int)(epoch)
        if isinstance(own := getattr(sampler, "generator", None), torch.Generator):
            self._generator_seed = own.initial_seed() if self._generator_seed is None else self._generator_seed
            own.manual_seed(self._generator_seed + epoch)
        draw = Draw(self._indices(batches), self._seed + epoch, max(most, least))
        digest = digest_of(draw.first[:most])
        if epoch == len(self._digests):
            self._digests.append(digest)
        elif self._digests[epoch] != digest:
            raise unsupported(
                f"going back to epoch {epoch} with a sampler that can't repeat its order",
                "seed its generator in a set_epoch method",
            )
        self._kept[epoch] = draw
        for oldest in list(self._kept)[: -2 - _KEPT_INDICES // most]:
            del self._kept[oldest]

    def _indices(self, batches: Iterable[Any]) -> Iterator[int]:
        was_short = False
        for batch in batches:
            if was_short or len(batch) > self._batch_size:
                raise unsupported("a batch_sampler whose batches differ in size", "only the last may be short")
            was_short = len(batch) < self._batch_size
            yield from batch
