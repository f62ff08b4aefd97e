"""The loop of a trainer on instep.

What a trainer does after step N (callbacks, logs, evaluation, saving) runs when step N+1 is offered. By then a joiner
is a member, so every member does the same, and all know who has rank 0. A job that resumes after step N does it again.
"""

import abc
import contextlib
import json
import os
import sys
import warnings
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch

from .._errors import Refused
from ..torch import Job, Step
from .loader import MicroBatch, StepLoader, unsupported
from .notes import Notes, Numbers, to_json

EXCUSE_SECONDS = 600
"""How long the others wait for a worker's callbacks, or for its next batch of a validation."""
KNOWN_LOCAL = ("_output_capturing_hooks_installed",)
"""A model of transformers sets this in the first forward pass that returns inner outputs, such as a router's."""


def is_first_on_host() -> bool:
    return int(os.environ.get("LOCAL_RANK", 0)) <= 0


class Run(abc.ABC):
    """One call of `train` or `fit`."""

    job: Job

    def __init__(self, loader: StepLoader, last_step: int | None, seed: int) -> None:
        self.loader = loader
        self.notes = Notes()
        self.is_writer = False
        """Whether this worker is the one that logs and saves."""
        self.is_between_steps = False
        self._last_step = last_step
        self._seed = seed
        self._ended: int | None = None
        """The last step that `end_step` was called for."""
        self._has_written = False
        self._members = 0
        self._is_advancing = False
        self._wants_to_stop = False

    @abc.abstractmethod
    def join(self) -> Job: ...

    @abc.abstractmethod
    def set_writer(self, is_writer: bool) -> None: ...

    @abc.abstractmethod
    def begin(self, step: int) -> None:
        """Calls the hooks of the beginning. The job is after this step."""

    @abc.abstractmethod
    def begin_writing(self) -> None:
        """This worker has begun without being the writer, and is that for the first time."""

    @abc.abstractmethod
    def compute(self, step: Step, batches: list[MicroBatch]) -> Numbers:
        """Computes the gradients. Returns numbers to be reduced over all members for `end_step`."""

    @abc.abstractmethod
    def end_step(self, step: int, sums: list[float], *, must_stop: bool) -> bool:
        """Does what follows the optimizer's step. Returns whether this worker wants to stop training."""

    @abc.abstractmethod
    def write_notes(self) -> tuple[dict[str, str], Sequence[object]]: ...

    @abc.abstractmethod
    def read_notes(self) -> None: ...

    def train(self) -> None:
        """Exits the program unless the job has finished, since a script would go on to publish the model."""
        with self.join() as self.job:
            self._take_steps()
            if self.job.outcome == "finished":
                self._between_steps(self.once("writer", lambda: self.job.worker) == self.job.worker)
        if self.job.outcome != "finished":
            print(f"instep: this worker is {self.job.outcome} after step {self.job.applied}", file=sys.stderr)
            raise SystemExit(0)

    def _take_steps(self) -> None:
        for step, batches in self.loader.steps(self.job, self._last_step):
            self._members = len(step.membership.members)
            if not self._between_steps(step.membership.rank == 0):
                break
            self.loader.check_has_whole_batches(step)
            if not step.samples:
                warnings.warn("this worker is idle, since global_batch has too few batches for all", stacklevel=1)
            try:
                sums, maxima = self.compute(step, batches or [])
            except Refused:
                continue
            numbers = Numbers([self._wants_to_stop, *sums], maxima)
            self.notes.submit(step, numbers, *(self.write_notes() if self.is_writer else (None, ())))
            self._is_advancing = True
            step.advance()
            self._is_advancing = False
        else:
            return
        # A loop that has reached its end finishes the job, which a `break` doesn't.
        next(self.job.steps(until=self.job.applied), None)

    def _between_steps(self, is_writer: bool) -> bool:
        step, goes_on = self.job.applied, True
        self.job.excuse(EXCUSE_SECONDS)
        self.is_writer, self.is_between_steps = is_writer, True
        self.set_writer(is_writer)
        if step and step != self._ended and (self.notes.is_complete or self._ended != step - 1):
            self.read_notes()
        if self._ended is None:
            self.begin(step)
        elif is_writer and not self._has_written:
            self.begin_writing()
        self._has_written |= is_writer
        if step and step != self._ended:
            must_stop, *sums = self.notes.sums.tolist()
            self._wants_to_stop = self.end_step(step, sums, must_stop=must_stop > 0)
            goes_on = not (must_stop or step == self._last_step or (self._wants_to_stop and self._do_all_stop()))
        self._ended, self.is_between_steps = step, False
        self.job.excuse(0)
        return goes_on

    def _do_all_stop(self) -> bool:
        """A callback may stop only one worker. The others go on, so the next step carries the wish to them."""
        return len(self.gather("stop", True)) == self._members

    def gather(self, name: str, own: object) -> list[Any]:
        """The values of all members that call this, as JSON.

        Each of them gets one item. Those of members that don't call it are dealt to the others.
        """
        texts = self.job.evaluate(lambda _: {to_json([self.job.worker, own]): 1}, max(1, self._members), name=name)
        return [json.loads(text)[1] for text in sorted(texts)]

    def once(self, name: str, work: Callable[[], object]) -> Any:
        """Has one worker do the work, usually the writer, and another if that is lost. All get its result as JSON."""
        (text,) = self.job.evaluate(lambda _: {to_json(work()): 1}, 1, name=name)
        return json.loads(text)

    def weights(self, batches: list[MicroBatch]) -> list[int]:
        """The stock trainers take the mean of the batches' losses. The parts of a split batch count by their sizes."""
        return [batch.size if self.loader.micro_batch == 1 else 1 for batch in batches]

    def seed_for(self, batch: MicroBatch, device: torch.device) -> None:
        """Dropout then depends on the batch, and not on the worker that has it or on when that was started."""
        seed = hash((self._seed, batch.position)) % 2**63
        if device.type == "cpu":
            torch.default_generator.manual_seed(seed)
        else:
            torch.manual_seed(seed)

    @contextlib.contextmanager
    def observing(self, hook: str, optimizer: torch.optim.Optimizer) -> Iterator[bool]:
        """For a user's hook inside the optimizer's step. Says whether to call it, which a replay doesn't."""

        def versions() -> list[object]:
            parameters = (each for group in optimizer.param_groups for each in group["params"])
            return [(it._version, id(it.grad), it.grad is not None and it.grad._version) for it in parameters]

        before = versions()
        yield self._is_advancing
        if versions() != before:
            raise unsupported(
                f"changing gradients or weights in {hook}",
                "a worker that catches up doesn't call it. Use the optimizer's register_step_pre_hook()",
            )
