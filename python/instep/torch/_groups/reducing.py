"""The weighted mean of the gradients of replicated parameters, of which each of a group's processes submits a Kth.

The processes must start the same collectives in the same order, although one may have no samples, or other gradients.
So only what the job's state decides is reduced during the backward pass: the parameters that had a gradient in the last
step, from the model's last to its first. The processes agree on the rest at the step's end.
"""

import itertools
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch

from ..._step import Step
from .._program.wire import gradient_type
from .fsdp import check_weight_is_unchanged, weight_in_group
from .processes import process, processes, refusal

_BUCKET_ELEMENTS = 8 << 20
_WEIGHTS = 1e-12, 1e12
"""Gradients are multiplied by the weight before they are added, and must stay within the range of float32."""

Send = Callable[[int, torch.Tensor, range], None]
"""Takes a parameter's index, some elements of the group's gradient, and their range in the whole."""


class Piece(NamedTuple):
    """What one process has of one tensor."""

    elements: range
    """In the tensor."""
    place: slice
    """In the process's part of the bucket."""


class Bucket:
    """Tensors of one type and device, laid end to end and cut into one equal part for each process."""

    def __init__(self, indices: list[int], sizes: list[int]) -> None:
        self.indices = indices
        self.starts = list(itertools.accumulate(sizes, initial=0))
        self.part_size = -(-self.starts[-1] // processes())

    def pieces(self, of_process: int) -> list[Piece]:
        first = of_process * self.part_size

        def piece(start: int, end: int) -> Piece:
            low, high = (min(max(edge, start), end) for edge in (first, first + self.part_size))
            return Piece(range(low - start, high - start), slice(low - first, high - first) if low < high else slice(0))

        return list(itertools.starmap(piece, itertools.pairwise(self.starts)))


def buckets_of(indices: Sequence[int], tensors: Sequence[torch.Tensor]) -> list[Bucket]:
    """Buckets of those with these indices, in the order in which they fill up."""
    full: list[list[int]] = []
    open_ones: dict[object, tuple[list[int], int]] = {}
    for index in indices:
        tensor = tensors[index]
        key = tensor.device, gradient_type(tensor)
        members, size = open_ones.pop(key, ([], 0))
        members.append(index)
        if (size := size + tensor.numel()) >= _BUCKET_ELEMENTS:
            full.append(members)
        else:
            open_ones[key] = members, size
    lists = [*full, *(members for members, _ in open_ones.values())]
    return [Bucket(members, [tensors[index].numel() for index in members]) for members in lists]


class _Started(NamedTuple):
    bucket: Bucket
    sums: torch.Tensor
    """This process's part of the weighted sums, and then the sum of the weights."""
    work: Any


class Reducer:
    def __init__(self, parameters: Sequence[torch.Tensor], send: Send) -> None:
        self._parameters, self._send = parameters, send
        # The program's own collectives may come in any order relative to these.
        self._group = torch.distributed.new_group()
        self._plan: tuple[list[int], list[Bucket]] = [], []
        self._waiting: deque[Bucket] = deque()
        self._started: deque[_Started] = deque()
        self._ready: set[int] = set()
        self._step: Step | None = None
        self._weight: float | None = None

    def begin_attempt(self, step: Step, planned: list[int]) -> None:
        """`planned` must be the same in every process."""
        if planned != self._plan[0]:
            self._plan = planned, buckets_of(planned, self._parameters)
        self._step, self._waiting = step, deque(self._plan[1])

    def add(self, index: int) -> None:
        """Called when a gradient is final."""
        self._ready.add(index)
        while self._waiting and self._ready.issuperset(self._waiting[0].indices):
            self._started.append(self._start(self._waiting.popleft()))
            while self._started and self._started[0].work.is_completed():
                self._submit(self._started.popleft())

    def start_planned(self) -> None:
        while self._waiting:
            self._started.append(self._start(self._waiting.popleft()))

    def finish(self, due: list[int]) -> None:
        """Reduces and submits all that is left of these gradients. They must be the same in every process."""
        planned = set(self._plan[0])
        self._waiting += buckets_of([index for index in due if index not in planned], self._parameters)
        while self._waiting or self._started:
            if self._waiting:
                self._started.append(self._start(self._waiting.popleft()))
            # A second copy of all gradients might not fit.
            while len(self._started) > bool(self._waiting):
                self._submit(self._started.popleft())
        if self._step is not None and self._weight is not None:
            check_weight_is_unchanged(self._step, self._weight)

    def discard(self) -> None:
        """Another process may have started any of the planned collectives. To wait for them could be a deadlock."""
        self._step, self._weight = None, 0
        self.start_planned()
        self._started.clear()
        self._ready.clear()
        self._weight = None

    def _own_weight(self) -> float:
        if self._weight is None:
            assert self._step is not None
            self._weight = weight_in_group(self._step)
            if self._weight and not _WEIGHTS[0] <= self._weight <= _WEIGHTS[1]:
                raise refusal(f"step.weight is {self._weight}, but in a group it must be 0, or from 1e-12 to 1e12")
        return self._weight

    @torch.no_grad()
    def _start(self, bucket: Bucket) -> _Started:
        weight, first = self._own_weight(), self._parameters[bucket.indices[0]]
        dtype = torch.promote_types(gradient_type(first), torch.float32)
        rows = torch.empty(processes(), bucket.part_size + 1, dtype=dtype, device=first.device)
        gradients = [self._parameters[index].grad if weight else None for index in bucket.indices]
        flats = [None if each is None else each.to_dense().reshape(-1) for each in gradients]
        for number, row in enumerate(rows):
            for flat, (elements, place) in zip(flats, bucket.pieces(number), strict=True):
                if elements and flat is None:
                    row[place].zero_()
                elif elements and flat is not None:
                    torch.mul(flat[elements.start : elements.stop].to(dtype), weight, out=row[place])
        rows[:, -1] = weight
        sums = torch.empty_like(rows[0])
        return _Started(bucket, sums, _reduce_scatter(sums, rows.view(-1), group=self._group, async_op=True))

    def _submit(self, started: _Started) -> None:
        bucket, sums, work = started
        work.wait()
        # If the weights add up to zero, so do the gradients.
        sums.div_(sums[-1].clamp(min=_WEIGHTS[0] / 2))
        for index, (elements, place) in zip(bucket.indices, bucket.pieces(process()), strict=True):
            self._send(index, sums[place], elements)


def _reduce_scatter(*args: Any, **options: Any) -> Any:
    """PyTorch has renamed it, and warns of the old name."""
    distributed = torch.distributed
    return getattr(distributed, "reduce_scatter_single", distributed.reduce_scatter_tensor)(*args, **options)
