"""What a batch may do to the model's buffers. The result must not depend on how many batches a worker has."""

import contextlib
from collections import defaultdict
from collections.abc import Container, Iterator

import torch

from ..torch import Job
from .loader import MicroBatch
from .refusals import refusal


class BatchBuffers:
    def __init__(self, job: Job, accumulation: str | None) -> None:
        """`accumulation` names the setting by which a rank has several batches in a step, if it has."""
        self._buffers = job._training.buffers
        self._accumulation = accumulation
        self._noted: dict[str, torch.Tensor] = {}
        self._at_first_attempt: dict[str, torch.Tensor] = {}

    def begin_attempt(self, *, is_retry: bool) -> None:
        """A retry begins with the values that the hooks before the step's first attempt have left."""
        if is_retry:
            self._buffers._write(self._at_first_attempt)
        else:
            self._at_first_attempt = self._changed_since(self._buffers._shadows)

    def side_by_side(self, batches: list[MicroBatch]) -> Iterator[MicroBatch]:
        """Yields each batch with the buffers that the step began with, as if it had a worker of its own.

        Afterwards the buffers are combined as the job combines the workers'. An accumulation's batches would have to
        follow each other, which they can't on several workers. So they may move only the statistics of normalisation.
        """
        if len(batches) < 2 and not self._accumulation:
            yield from batches
            return
        first = self._present(self._buffers._statistics if self._accumulation else ())
        results: dict[str, list[torch.Tensor]] = defaultdict(list)
        self._noted = {}
        for batch in batches:
            yield batch
            changed = self._changed_since(first)
            if changed and self._accumulation:
                raise refusal(
                    f"changing the buffer {min(changed)} in a batch of an accumulation",
                    f"the batches run side by side. Set {self._accumulation}=1, and pass the step's size as "
                    "global_batch. The buffer then moves once in each step",
                )
            for name, value in changed.items():
                results[name].append(value)
            self._buffers._write({name: first[name] for name in changed})
        self._buffers._write({name: _combined(first[name], values, len(batches)) for name, values in results.items()})

    @contextlib.contextmanager
    def noting(self) -> Iterator[None]:
        """For a hook that each rank calls once in a step, and so a worker only in its first batch."""
        before = self._present()
        yield
        self._noted = self._changed_since(before)

    def repeat_noted(self) -> None:
        """Stands in for that hook in a later batch."""
        self._buffers._write(self._noted)

    @contextlib.contextmanager
    def unchanged_by(self, hook: str, hint: str) -> Iterator[None]:
        before = self._present()
        yield
        if changed := self._changed_since(before):
            raise refusal(f"changing the buffer {min(changed)} in {hook}", hint)

    def _present(self, left_out: Container[str] = ()) -> dict[str, torch.Tensor]:
        """The buffers' values. Only those that differ from the job's need a copy."""
        jobs = {name: shadow for name, shadow in self._buffers._shadows.items() if name not in left_out}
        return jobs | self._changed_since(jobs)

    def _changed_since(self, values: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
        if not values:
            return {}
        self._buffers.check_step()
        lives = self._buffers._lives()
        return {name: lives[name].detach().clone() for name in self._buffers._differing(values)}


def _combined(first: torch.Tensor, changed: list[torch.Tensor], batches: int) -> torch.Tensor:
    if first.is_floating_point() or first.is_complex():
        return torch.stack(changed + [first] * (batches - len(changed))).mean(0)
    return torch.stack(changed).amax(0)
