"""A stock `DataLoader`'s batches, dealt out by the job.

The job's positions stand for the loader's own order, epoch after epoch. An epoch is padded to whole steps, so its last
step is short, as it is without instep.
"""

import contextlib
import functools
import hashlib
import itertools
import math
import random
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils.data import BatchSampler, DataLoader, Dataset, IterableDataset, RandomSampler, SequentialSampler

from .._errors import UsageError, whole_number
from ..data import Shards
from ..data._sampler import KeyedSampler
from ..torch import Job, Step


class MicroBatch(NamedTuple):
    position: int
    """Of its first sample in the job."""
    size: int
    data: Any


def unsupported(what: str, hint: str) -> UsageError:
    return UsageError(f"{what} is not supported on instep\nhint: {hint}")


def batch_size_of(loader: Any) -> int:
    """Raises `UsageError` unless the job can deal this loader's samples."""
    if not isinstance(loader, DataLoader):
        raise unsupported(f"training on a {type(loader).__name__}", "train on one DataLoader")
    if isinstance(loader.dataset, IterableDataset):
        raise unsupported(
            "an IterableDataset",
            "it would start again after each restart. Wrap a stream in instep.data.from_huggingface or "
            "instep.data.Shards, which use each sample once",
        )
    size: int | None = getattr(loader.batch_sampler, "batch_size", None)
    if size is None:
        raise unsupported("a DataLoader without a batch_size", "give it one, or give one to its batch_sampler")
    return size


class StepLoader:
    def __init__(self, loader: Any, global_batch: int, seed: int, most_batches: int | None = None) -> None:
        self.batch_size = batch_size_of(loader)
        self.global_batch = whole_number("global_batch", global_batch, 1)
        if global_batch % self.batch_size:
            raise UsageError(f"global_batch={global_batch} is no multiple of the batch size, {self.batch_size}")
        self.is_accumulating = global_batch > self.batch_size
        self.micro_batch = self.batch_size if self.is_accumulating else 1
        """A step of a single batch is split among the workers. Otherwise they get whole batches."""
        self._loader = loader
        self._seed = seed
        self._most_samples = (len(loader) if most_batches is None else most_batches) * self.batch_size
        self._generator_seed: int | None = None
        self._order = functools.lru_cache(2)(self._draw_order)
        self.samples = len(self._order(0))
        """In an epoch."""
        if not self.samples:
            raise UsageError("the training data has no batch")
        self.steps_in_epoch = math.ceil(self.samples / global_batch)
        self.batches_in_epoch = math.ceil(self.samples / self.batch_size)

    def position_after(self, step: int) -> tuple[int, int]:
        """The step's epoch, and how many of that epoch's batches are done after it."""
        epoch, before = divmod(step - 1, self.steps_in_epoch) if step else (0, -1)
        return epoch, min((before + 1) * self.global_batch // self.batch_size, self.batches_in_epoch)

    def index_in_epoch(self, batch: MicroBatch) -> int:
        return batch.position % (self.steps_in_epoch * self.global_batch) // self.batch_size

    def batches_beside(self, batch: MicroBatch) -> int:
        """How many the loader's step with this batch has. A fork that skips samples reaches that step earlier."""
        in_step = self.global_batch // self.batch_size
        return min(in_step, self.batches_in_epoch - self.index_in_epoch(batch) // in_step * in_step)

    def check_has_whole_batches(self, step: Step) -> None:
        size = self.micro_batch
        if any(position % size != index % size for index, position in enumerate(step.samples)):
            raise unsupported(
                "skipping a part of a batch", f"fork again, with --skip-samples between multiples of {size}"
            )

    def steps(self, job: Job, until: int | None) -> Iterator[tuple[Step, list[MicroBatch] | None]]:
        first = np.asarray(self._order(0)[:4096], np.int64).tobytes()
        fingerprint = int.from_bytes(hashlib.blake2b(first, digest_size=4).digest(), "little")
        sampler, stock = KeyedSampler(job, self.samples, fingerprint, self._key), self._loader
        names = "num_workers pin_memory timeout worker_init_fn multiprocessing_context prefetch_factor".split()
        loader = DataLoader(
            _MicroBatches(stock.dataset, stock.collate_fn, self.batch_size if self.is_accumulating else None),
            batch_sampler=sampler,
            collate_fn=list,
            **{name: getattr(stock, name) for name in names},
        )
        return sampler.steps(loader, until)

    def _key(self, position: int) -> tuple[int, int] | None:
        epoch, place = divmod(position, self.steps_in_epoch * self.global_batch)
        return (position, int(self._order(epoch)[place])) if place < self.samples else None

    def _draw_order(self, epoch: int) -> Any:
        """The indices of an epoch's items. They depend on nothing but the epoch, whichever this process has seen."""
        loader, batches = self._loader, self._loader.batch_sampler
        sampler, size = getattr(batches, "sampler", None), len(loader.dataset)
        if isinstance(loader.dataset, Shards):
            return range(epoch * size, (epoch + 1) * size)[: self._most_samples]
        if type(batches) is BatchSampler and type(sampler) is SequentialSampler:
            return range(size)[: self._most_samples]
        is_shuffle = type(sampler) is RandomSampler and not sampler.replacement and len(sampler) == size
        if type(batches) is BatchSampler and is_shuffle:
            # The order of the `DistributedSampler` that would take its place under DDP.
            generator = torch.Generator().manual_seed(self._seed + epoch)
            return torch.randperm(size, generator=generator).numpy()[: self._most_samples]
        for part in loader, batches, sampler:
            getattr(part, "set_epoch", int)(epoch)
        if isinstance(own := getattr(sampler, "generator", None), torch.Generator):
            self._generator_seed = own.initial_seed() if self._generator_seed is None else self._generator_seed
            own.manual_seed(self._generator_seed + epoch)
        with _seeded(self._seed + epoch):
            return np.fromiter(itertools.islice(self._indices(), self._most_samples), np.int64)

    def _indices(self) -> Iterator[int]:
        was_short = False
        for batch in self._loader.batch_sampler:
            if was_short or len(batch) > self.batch_size:
                raise unsupported("a batch_sampler whose batches differ in size", "only the last may be short")
            was_short = len(batch) < self.batch_size
            yield from batch


@contextlib.contextmanager
def _seeded(seed: int) -> Iterator[None]:
    """For a sampler that draws from a global generator."""
    python, numpy = random.getstate(), np.random.get_state()
    with torch.random.fork_rng(devices=[]):
        random.seed(seed)
        np.random.seed(seed % 2**32)
        torch.default_generator.manual_seed(seed)
        try:
            yield
        finally:
            random.setstate(python)
            np.random.set_state(numpy)


class _MicroBatches(Dataset[Any]):
    """Fetches and collates one worker's samples of one step."""

    def __init__(self, dataset: Any, collate: Any, batch_size: int | None) -> None:
        """Without a `batch_size`, they are one batch."""
        self._dataset = dataset
        self._collate = collate
        self._batch_size = batch_size

    def __getitems__(self, keys: list[Any]) -> list[MicroBatch]:
        batches, size = [], self._batch_size
        for _, group in itertools.groupby(filter(None, keys), lambda key: size and key[0] // size):
            positions, indices = zip(*group, strict=True)
            fetch = getattr(self._dataset, "__getitems__", None)
            items = fetch(list(indices)) if fetch else [self._dataset[index] for index in indices]
            batches.append(MicroBatch(positions[0], len(indices), self._collate(items)))
        return batches
