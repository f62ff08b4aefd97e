"""DiLoCo: each worker takes steps of its own, and the job's step averages how far the weights moved.

The job's state is an outer copy of the model, and the outer optimizer. The program's model, optimizers and schedulers
are each worker's own. The loop sees local steps. See journal/diloco.md.
"""

import contextlib
import copy
import time
from collections.abc import Callable, Generator, Iterator, Mapping
from typing import Any

import torch

from .._errors import UsageError, whole_number
from .._evaluation import Evaluator, Sums
from .._job import Steps
from .._records import Receipt
from .._replica import Update
from .._step import Op
from ._job import Job, Step, join
from ._local_training import LocalSums, LocalTraining
from ._optimizers import parameters_of

_PATIENCE = 10, 5.0
"""A worker's next local step may take this many times as long as its last, and at least this many seconds."""


class LocalStep:
    """What the loop gets in place of a `Step`. Its `number` counts local steps."""

    def __init__(self, job: "LocalJob", outer: Step, number: int, samples: list[int], *, is_last: bool) -> None:
        self.number = number
        self.samples = list(samples)
        self.weight: Any = len(samples)
        self.outer_number = outer.number
        """The job's step that this one is a part of."""
        self._job = job
        self._outer = outer
        self._own_samples = samples
        self._is_last = is_last
        self._is_taken = False
        self._submissions: list[tuple[str, Any, Op]] = []
        self._sampler = None

    def __getattr__(self, name: str) -> Any:
        if name in ("all_gather", "barrier", "broadcast", "buffer"):
            raise UsageError(f"step.{name} can't be used with local_steps=, since workers don't meet in a local step")
        return getattr(self._outer, name)

    def submit(self, name: str, tensor: Any, op: Op = "mean") -> None:
        """The update has the result over all members and all local steps. There is none to wait for before that."""
        self._submissions.append((name, tensor.detach().clone() if torch.is_tensor(tensor) else copy.copy(tensor), op))

    def submit_group(self, tensors: Mapping[str, Any], op: Op = "mean") -> None:
        for name, tensor in tensors.items():
            self.submit(name, tensor, op)

    def abort(self) -> None:
        """Gives up the job's step, and with it this worker's local steps since the last average."""
        self._outer.abort()
        self._job._begin_anew(0)

    def advance(self) -> bool:
        """Takes the local step, and after the last of them the job's. `False` if this number comes again."""
        self._take()
        return self._outer.advance() if self._is_last else self.number % self._job.local_steps != 0

    def commit(self) -> Receipt | None:
        """Only the job's step has a receipt."""
        self._take()
        return self._outer.commit() if self._is_last else None

    def _take(self) -> None:
        if self._is_taken or self._outer.refusal is not None:
            return
        self._is_taken, job = True, self._job
        job._local.step()
        job._trained += self._own_samples
        job._sums.add(float(self.weight), self._submissions)
        if self._is_last:
            self._outer._sampler = self._sampler
            job._hand_over(self._outer)


class LocalJob:
    """What `join` returns in place of a `Job`. `applied`, `committed` and receipts count the job's steps."""

    def __init__(self, job: Job, local: LocalTraining, local_steps: int, micro_batch: int, start_step: int) -> None:
        self._start_step = start_step
        self.local_steps = local_steps
        self._outer = job
        self._local = local
        self._micro_batch = micro_batch
        self._ahead: list[tuple[int, list[int]]] = []
        """The numbers and samples of the local steps that are left of the present attempt."""
        self._begin_anew(0)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._local if name in ("grad_norm", "skipped", "evaluation") else self._outer, name)

    def _begin_anew(self, number: int) -> None:
        self._number = number
        self._trained: list[int] = []
        """The samples that the model has seen since it was the job's, before step `_number`."""
        self._sums = LocalSums()
        self._local.reset()

    def steps(self, until: int | None = None) -> Iterator[LocalStep]:
        """Yields local steps. `until` counts those, and is rounded up to the end of one of the job's steps."""
        return Steps(self._steps(None if until is None else -(-whole_number("until", until) // self.local_steps)))

    def _steps(self, until: int | None) -> Generator[LocalStep, None, None]:
        for outer in self._outer.steps(until):
            self._ahead = self._plan(outer)
            if not self._ahead:
                self._hand_over(outer)
                outer.advance()
            while self._ahead and outer.refusal is None:
                (number, samples), began = self._ahead.pop(0), time.monotonic()
                self._local.begin_step(number - self._start_step * self.local_steps)
                step = LocalStep(self, outer, number, samples, is_last=not self._ahead)
                yield step
                if not step._is_taken:
                    step.abort()
                elif self._ahead:
                    self.excuse(max(_PATIENCE[0] * (time.monotonic() - began), _PATIENCE[1]))
        self._begin_anew(0)

    def _hand_over(self, outer: Step) -> None:
        self.excuse(0)
        self._sums.submit(outer)
        self._local.hand_over()

    def _plan(self, outer: Step) -> list[tuple[int, list[int]]]:
        """After a loss, a survivor keeps its local steps, and takes further ones with its part of the lost samples."""
        trained = set(self._trained)
        is_same_step = outer.number == self._number and not self._local.is_outdated
        if not (is_same_step and trained and trained.issubset(outer.samples)):
            self._begin_anew(outer.number)
            return self._split(outer.samples, outer.number)
        rest = [sample for sample in outer.samples if sample not in trained]
        size = len(self._split(self._trained, outer.number)[-1][1])
        batches = [rest[start : start + size] for start in range(0, len(rest), size)]
        return [(outer.number * self.local_steps, batch) for batch in batches]

    def _split(self, samples: list[int], outer_number: int) -> list[tuple[int, list[int]]]:
        """Local steps without samples are left out, except for the last."""
        steps, size = self.local_steps, self._micro_batch
        bounds = [-(-len(samples) // size) * index // steps * size for index in range(steps + 1)]
        parts = [(index, samples[bounds[index - 1] : bounds[index]]) for index in range(1, steps + 1)]
        return [((outer_number - 1) * steps + index, part) for index, part in parts if part or index == steps]

    def upcoming(self, k: int) -> list[list[int]]:
        later = self._outer.upcoming(-(-max(0, k - len(self._ahead)) // self.local_steps))
        planned = self._ahead + [each for samples in later for each in self._split(samples, 0)]
        return [samples for _, samples in planned[:k]]

    def evaluate(self, fn: Evaluator, items: int, *, name: str | None = None) -> Sums:
        """The model has the job's weights meanwhile, also between two local steps."""
        with self._local.as_the_job():
            return self._outer.evaluate(fn, items, name=name)

    @contextlib.contextmanager
    def aside(self) -> Iterator[None]:
        self._ahead = []
        self._begin_anew(0)
        with self._outer.aside():
            yield

    def close(self) -> None:
        self.__exit__(None, None, None)

    def __enter__(self) -> "LocalJob":
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        self._local.close()
        self._outer.__exit__(kind, error, traceback)
        self._local.reset()


def join_with_local_steps(
    local: LocalTraining, local_steps: int, outer_optimizer: Any, options: dict[str, Any]
) -> LocalJob:
    """`options` are arguments of `join`, with the sizes of a local step."""
    micro_batch = whole_number("micro_batch", options["micro_batch"] or 1, 1)
    sizes = {name: size for name in ("batch", "global_batch") if (size := options[name]) is not None}
    options |= {name: whole_number(name, size, 1) * local_steps for name, size in sizes.items()}
    on_apply: Callable[[Update], object] | None = options["on_apply"]

    def after_outer_step(update: Update) -> None:
        local.reset()
        if on_apply is not None:
            on_apply(update)
            local.keep()

    options |= {"micro_batch": micro_batch * local_steps, "on_apply": after_outer_step}
    options["local"] = [*options["local"], local, local.model]
    job = join(local.outer, _on_outer_weights(outer_optimizer, local), local_edits=True, **options)
    return LocalJob(job, local, local_steps, micro_batch, options["start_step"])


def _on_outer_weights(optimizer: Any, local: LocalTraining) -> torch.optim.Optimizer:
    if callable(optimizer):
        optimizer = optimizer(list(local.outer_of))
    if not isinstance(optimizer, torch.optim.Optimizer) or optimizer in local.optimizers:
        raise UsageError(
            "outer_optimizer must be an optimizer of its own, or a function that makes one from parameters"
        )
    ours = set(parameters_of(optimizer))
    if any(each.requires_grad for each in ours ^ set(local.outer_of)):
        raise UsageError("outer_optimizer must have the same parameters as the optimizer")
    for group in optimizer.param_groups:
        group["params"] = [local.outer_of[each] for each in group["params"] if each in local.outer_of]
    for parameter in list(optimizer.state):
        optimizer.state[local.outer_of[parameter]] = optimizer.state.pop(parameter)
    return optimizer
