"""Which items each epoch of a stock `DataLoader` has, and whether that is the order which the job has trained in."""

import functools
import math
from collections.abc import Sized
from typing import Any, NamedTuple, NoReturn

import numpy as np
import torch
from torch.utils.data import BatchSampler, DistributedSampler, RandomSampler, SequentialSampler

from .._errors import StateMismatch, unsupported
from .._native import note_wrong_arguments
from ..data import Mix, Shards
from ..data._shards import InOrder
from ..torch._sampling.turns import EpochOrder, SamplerArguments
from .draws import FIRST_PIECE, Draws, digest_of, fingerprint_of

_OF_ALL_ITEMS = SequentialSampler, RandomSampler, DistributedSampler


def _is_accelerates(sampler: object) -> bool:
    """Accelerate puts a subclass in the place of a `RandomSampler`, only to seed it."""
    return isinstance(sampler, RandomSampler) and type(sampler).__module__.startswith("accelerate.")


class Adoption(NamedTuple):
    step: int
    """The job's last."""
    is_granted: bool
    """Whether `--adopt-settings` names it."""


class Epochs:
    """The program's sampler is not asked before an epoch's items are, which is after that epoch's first hooks."""

    def __init__(self, loader: Any, batch_size: int, batches: int, seed: int) -> None:
        self._loader = loader
        self._batch_size = batch_size
        self._seed = seed
        self._most = batches * batch_size
        is_stock = type(loader.batch_sampler) is BatchSampler
        self._sampler: Any = loader.batch_sampler.sampler if is_stock else None
        """`None` under a batch sampler of the program's own."""
        self._shards = loader.dataset if isinstance(loader.dataset, Shards | Mix) else None
        if self._shards is not None and self._shards.begins_at:
            raise unsupported("a data set with begins_at under a trainer", "other data take a new job")
        self.samples = min(len(loader.batch_sampler.sampler), self._most) if is_stock else self._most
        """In an epoch. Under a batch sampler of the program's own, the last batch counts as whole."""
        self._draws = Draws(loader, batch_size, self._most, seed)
        self._shuffled = functools.lru_cache(2)(self._shuffle)
        self._begins_passes = not isinstance(self._shards, Mix)
        """Whether an epoch that is cut begins with a pass. A mix has none, and its weights count positions."""

    def index(self, epoch: int, place: int) -> int | None:
        """`None` in the padding after an epoch's last item."""
        if (order := self._stock_order(epoch)) is not None:
            return int(order[place]) if place < len(order) else None
        draw = self._draws.of(epoch)
        count = draw.count_up_to(wanted := min(max(place + 1, FIRST_PIECE), self._most))
        if count < wanted and count <= self._most - self._batch_size:
            raise unsupported(
                f"an epoch that is shorter than its loader (epoch {epoch} has {count} samples, and not {self.samples})",
                "let the sampler repeat items until it has as many. The job then goes on from here",
            )
        return draw[place] if place < count else None

    def order_of(self, epoch: int) -> EpochOrder | None:
        """`None` if the arguments alone decide it."""
        return EpochOrder(epoch, self._draws.digest(epoch)) if self._is_drawn else None

    @functools.cached_property
    def _is_drawn(self) -> bool:
        return not (self.has_order_of_shards or type(self._sampler) is SequentialSampler or self._is_shuffle)

    @functools.cached_property
    def _is_shuffle(self) -> bool:
        sampler = self._sampler
        return type(sampler) is RandomSampler and not sampler.replacement and len(sampler) == len(self._loader.dataset)

    @functools.cached_property
    def _long_epoch(self) -> int | None:
        """The length of a `RandomSampler` that draws more than all items of `Shards`, which then take more passes."""
        sampler = self._sampler
        if self._shards is None or not (type(sampler) is RandomSampler or _is_accelerates(sampler)):
            return None
        return len(sampler) if len(sampler) > len(sampler.data_source) == len(self._shards) else None

    @functools.cached_property
    def has_order_of_shards(self) -> bool:
        """Shards are read in their own order, which is sequential, unless the sampler chooses among their items."""
        if self._shards is None:
            return False
        if self._long_epoch is not None or type(self._sampler) is InOrder:
            return True
        batches, size = self._loader.batch_sampler, len(self._shards)
        sampler = getattr(batches, "sampler", None)
        counts = size // self._batch_size, math.ceil(size / self._batch_size)
        if not (len(sampler) == size if isinstance(sampler, Sized) else len(batches) in counts):
            return False
        if type(self._sampler) in _OF_ALL_ITEMS or _is_accelerates(self._sampler):
            return True
        # A sampler that repeats no item in its first piece is taken to repeat none.
        first = self._draws.of(0, least=FIRST_PIECE).first
        return len(np.unique(first)) == len(first)

    def _stock_order(self, epoch: int) -> Any:
        """`None` if the program's sampler must be asked."""
        if self._is_drawn:
            return None
        size = len(self._loader.dataset)
        if self.has_order_of_shards:
            length = min(self._long_epoch or size, self._most)
            length = max(size, length) if self._begins_passes else length
            return range(epoch * length, (epoch + 1) * length)[: self._most]
        return self._shuffled(epoch) if self._is_shuffle else range(size)[: self._most]

    def _shuffle(self, epoch: int) -> Any:
        """The order of the `DistributedSampler` that would take a shuffle's place under DDP."""
        generator = torch.Generator().manual_seed(self._seed + epoch)
        return torch.randperm(len(self._loader.dataset), generator=generator).numpy()[: self._most]

    def arguments(
        self, jobs: SamplerArguments | None, step: int, *, is_compared: bool, is_early: bool, adoption: Adoption
    ) -> SamplerArguments:
        """What the job compares. It has a fingerprint of the first epoch.

        A later process draws that epoch after other hooks than the first did. So a sampler that is drawn takes the
        job's arguments where they fit, and each epoch is compared by `order_of`.

        Args:
            step: The samples in a step.
            is_compared: Whether the job has the order of an epoch.
            is_early: Whether the job began under 0.2.0.
        """
        shards = self._shards
        content = 0 if shards is None else digest_of([shards.content, shards.fingerprint], 8) & 0xFFFFFFFF or 1
        if isinstance(shards, Mix) and self.has_order_of_shards and self._most < len(shards):
            # A job of 0.3.0 goes on as it began.
            self._begins_passes = jobs is not None and jobs.content == content
            content = content if self._begins_passes else digest_of([content], 4) or 1
        first = self._stock_order(0)
        if first is None:
            first = self._draws.of(0).first[: self._most]
        own = SamplerArguments(self.samples if self._is_drawn else len(first), fingerprint_of(first), True, content)
        if jobs is None:
            return own
        if isinstance(shards, Shards) and not jobs.content and (self._is_drawn or not own.may_be(jobs)):
            _refuse(
                "the job began under 0.2.0, which took only the length of a sampler over an instep.data set",
                f"to go on in the job's order, make the loader with sampler=data.in_order({jobs.size})",
            )
        has_same_steps = math.ceil(jobs.size / step) == math.ceil(own.size / step)
        if not (self._is_drawn and has_same_steps and jobs.content == content):
            return own
        if is_compared or jobs.seed == own.seed:
            return jobs
        if is_early and (self._loader.num_workers or self._sampler is None):
            _refuse(
                "the sampler's first epoch is not the job's. The job began under 0.2.0, where Lightning opened the "
                "loader once before that epoch",
                "if the sampler is the same, call next(iter(loader)) once after you make the loader",
            )
        if jobs.seed in map(fingerprint_of, (range(jobs.size), self._shuffle(0))):
            return own
        if not adoption.is_granted:
            _refuse(
                "the sampler's first epoch is not the one that an earlier version has saved for the job",
                "give it the job's arguments and seed. If it has them, and only the program's hooks change its order, "
                f"say so once with `instep run --adopt-settings {adoption.step}`",
            )
        return jobs


def _refuse(what: str, hint: str) -> NoReturn:
    note_wrong_arguments()
    raise StateMismatch(f"{what}, so some items would be trained twice and others never\nhint: {hint}")
