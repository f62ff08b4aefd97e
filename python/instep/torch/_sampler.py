"""From the job's sample positions to a `DataLoader`'s batches."""

import hashlib
from collections import deque
from collections.abc import Generator, Iterator
from typing import Any

import torch.utils.data

from .._errors import UsageError, whole_number
from .._job import Steps
from ._job import Job, Step
from ._sampling import SamplerArguments

_FEISTEL_ROUNDS = 6


class Shuffle:
    """Maps a position to an index into a data set. Each `size` positions are one pass, in an order of its own.

    The order is computed one position at a time: a table would take gigabytes for a large data set, and building
    it at the start of a pass would make this worker late.
    """

    def __init__(self, size: int, seed: int = 0) -> None:
        self._size = whole_number("size", size, 1)
        self._seed = whole_number("seed", seed)
        self._half_bits = max(4, ((size - 1).bit_length() + 1) // 2)

    def __call__(self, position: int) -> int:
        lap, index = divmod(position, self._size)
        # The permutation is of a power of four. Following it until it comes back in range permutes the range.
        while (index := self._permute(index, lap)) >= self._size:
            pass
        return index

    def _permute(self, index: int, lap: int) -> int:
        half = 1 << self._half_bits
        left, right = divmod(index, half)
        for turn in range(_FEISTEL_ROUNDS):
            digest = hashlib.blake2b(b"%d %d %d %d" % (self._seed, lap, turn, right), digest_size=8).digest()
            left, right = right, left ^ (int.from_bytes(digest, "little") % half)
        return left * half + right


class Sampler(torch.utils.data.Sampler[list[int]]):
    """A `batch_sampler` that lets a `DataLoader` run ahead of the job. Iterate with `steps`, not over the loader.

    What is fetched ahead is a guess. Each batch is checked against its step's samples, and a wrong one is dropped.

    The arguments are the job's. Members whose arguments differ get `MismatchError`, and a program that joins or resumes
    with others gets `StateMismatch`. A program may go on to another sampler once it has made the job's.
    """

    def __init__(self, job: Job, size: int, *, seed: int = 0, shuffle: bool = True) -> None:
        self._job = job
        self._size = whole_number("size", size, 1)
        self._shuffle = Shuffle(size, seed) if shuffle else None
        self._arguments = SamplerArguments(self._size, whole_number("seed", seed) if shuffle else 0, bool(shuffle))
        job._training.sampling.note_made(self, self._arguments)
        self._step: Step | None = None
        self._ordered: deque[list[int]] = deque()
        """The positions in each batch that the loader is working on, from the current step's onwards."""

    def index(self, position: int) -> int:
        """The item of the data set at one of the job's sample positions."""
        return position % self._size if self._shuffle is None else self._shuffle(position)

    def steps(self, loader: torch.utils.data.DataLoader[Any], until: int | None = None) -> Iterator[tuple[Step, Any]]:
        """Yields each of `job.steps(until)` with the batch of exactly its samples, or `None` if it has none."""
        return Steps(self._steps(loader, until))

    def _steps(
        self, loader: torch.utils.data.DataLoader[Any], until: int | None
    ) -> Generator[tuple[Step, Any], None, None]:
        if loader.batch_sampler is not self or not getattr(loader, "in_order", True):
            raise UsageError("make the DataLoader with batch_sampler= this sampler, and leave in_order=True")
        batches = None
        self._ordered.clear()
        try:
            for step in self._job.steps(until):
                self._step = step
                step._sampler = self._arguments
                if batches is None:
                    batches = iter(loader)
                elif self._ordered and self._ordered[0] != step.samples:
                    wrong = len(self._ordered)
                    self._ordered.clear()
                    for _ in range(wrong):
                        next(batches)
                batch = next(batches)
                self._ordered.popleft()
                yield step, batch if step.samples else None
        finally:
            self._step = None

    def __iter__(self) -> Iterator[list[int]]:
        while self._step is not None:
            ahead = len(self._ordered)
            guesses = [self._step.samples, *self._job.upcoming(ahead)]
            self._ordered.append(guesses[ahead] if ahead < len(guesses) else [])
            # A loader can't collate nothing, so an empty batch is padded with an item that nobody sees.
            yield [self.index(position) for position in self._ordered[-1]] or [0]
        raise UsageError("iterate over sampler.steps(loader), not over the loader")
