"""From the job's sample positions to a `DataLoader`'s batches."""

import hashlib
from collections.abc import Generator, Iterator
from typing import Any

import torch.utils.data

from .._errors import UsageError, whole_number
from .._job import Steps
from ._job import Job, Step
from ._sampling.claims import Beginning, Claim
from ._sampling.fetching import Order, Orders
from ._sampling.turns import Place, SamplerArguments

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
    with others gets `StateMismatch`. A program may go on to another sampler once it has made the job's. That one
    begins a pass with its first step, and one that returns goes on where it stopped.

    Args:
        begins_at: The position at which its first pass begins, or has begun. "next" stands for its first step's. A job
            that began with `start_step` needs it for every sampler, and ignores it once it has seen that sampler.
        missed: How many positions have gone to other samplers between `begins_at` and its first step in this job.
    """

    def __init__(
        self, job: Job, size: int, *, seed: int = 0, shuffle: bool = True, begins_at: Beginning = None, missed: int = 0
    ) -> None:
        size = whole_number("size", size, 1)
        self._shuffle = Shuffle(size, seed) if shuffle else None
        arguments = SamplerArguments(size, whole_number("seed", seed) if shuffle else 0, bool(shuffle))
        self._join(job, Claim(arguments, begins_at, missed))

    def _join(self, job: Job, claim: Claim, lowest_index: int = 0) -> None:
        self._job = job
        self._lowest_index = lowest_index
        self._claim = claim
        self._size = claim.arguments.size
        self._data = job._job._replica.data
        job._training.sampling.note_made(self, claim)
        self._step: Step | None = None
        self._orders = Orders(lowest_index)
        self._is_opening = False
        """Whether `steps` is starting its iterator. Any other would take from `_orders`, and shift later batches."""

    def index(self, position: int) -> int:
        """The item of the data set at one of the job's sample positions."""
        own = self._own_position(position)
        return own % self._size if self._shuffle is None else self._shuffle(own)

    def _place(self, position: int) -> Place:
        return self._job._training.sampling.place(self._claim, int(position), is_yielding=self._step is not None)

    def _own_position(self, position: int) -> int:
        """Every `size` of these are a pass."""
        return self._place(position).own_position(int(position), self._size)

    def _label(self, positions: list[int]) -> list[int]:
        """What decides a batch's items. Another sampler's turn changes the item at a position."""
        return [*positions, *map(self._own_position, positions[-1:]), self._data.loads]

    def steps(self, loader: torch.utils.data.DataLoader[Any], until: int | None = None) -> Iterator[tuple[Step, Any]]:
        """Yields each of `job.steps(until)` with the batch of exactly its samples, or `None` if it has none."""
        return Steps(self._steps(loader, until))

    def _steps(
        self, loader: torch.utils.data.DataLoader[Any], until: int | None
    ) -> Generator[tuple[Step, Any], None, None]:
        if loader.batch_sampler is not self or not getattr(loader, "in_order", True):
            raise UsageError("make the DataLoader with batch_sampler= this sampler, and leave in_order=True")
        batches = None
        try:
            for step in self._job.steps(until):
                self._begin_step(step)
                batches, batch = self._fetch(step, loader, batches)
                yield step, batch
        finally:
            self._step, self._orders.is_closed = None, True

    def _begin_step(self, step: Step) -> None:
        self._step = step
        step._sampler = self._claim
        self._state_data(step)

    def _state_data(self, step: Step) -> None:
        """It doesn't know whether its items come from `instep.data`."""
        if any(self.index(position) != position for position in step.samples[-1:]):
            self._data.note_shuffle()

    def _fetch(
        self, step: Step, loader: torch.utils.data.DataLoader[Any], batches: Iterator[Any] | None
    ) -> tuple[Iterator[Any], Any]:
        """Returns the loader's iterator, which is a new one if `batches` is `None`, and the step's batch."""

        def guess(ahead: int) -> Order:
            positions = self._guess(step, ahead)
            return Order(self._label(positions), list(map(self.index, positions)))

        def next_batch() -> Any:
            nonlocal batches
            if batches is None:
                batches = iter(loader)
            return next(batches)

        if batches is None or self._orders.is_closed:
            batches, self._orders.is_closed = None, True
            self._orders, self._is_opening = Orders(self._lowest_index), True
        batch = self._orders.fetch(self._label(step.samples), guess, next_batch)
        assert batches is not None
        return batches, batch if step.samples else None

    def _guess(self, step: Step, ahead: int) -> list[int]:
        """This worker's samples so many steps after this one."""
        guesses = [step.samples, *self._job.upcoming(ahead)]
        return guesses[ahead] if ahead < len(guesses) else []

    def __iter__(self) -> Iterator[list[int]]:
        if not self._is_opening or self._step is None:
            raise UsageError(
                "iterate over sampler.steps(loader), not over the loader\n"
                "hint: to look at other batches, make a second DataLoader without this sampler"
            )
        self._is_opening = False
        yield from self._orders
