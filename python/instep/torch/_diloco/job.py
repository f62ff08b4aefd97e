"""DiLoCo: each worker takes steps of its own, and the job's step averages how far the weights moved.

The job's state is an outer copy of the model, and the outer optimizer. The program's model, optimizers and schedulers
are each worker's own. The loop sees local steps. See journal/diloco.md.
"""

import contextlib
import itertools
import math
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch

from ..._checks.rank import DealtSamples, are_ignored, ignored_samples_error
from ..._errors import StateMismatch, UsageError, whole_number
from ..._evaluation import Evaluator, Sums
from ..._job import Steps
from ..._native import note_wrong_arguments
from ..._records import Receipt
from ..._replica import Update
from ..._step import Op
from .._checks.check import Taken
from .._checks.skips import check_may_finish
from .._job import Job, Step, guarded, join, leaving_if_wrong
from .._program.optimizers import parameters_of
from .._program.wire import INNER_SETTINGS, LOCAL_STEPS, SCHEDULE_ORIGIN, statement
from .local_sums import LocalSums, copy_as_tensor
from .local_training import LocalTraining

_PATIENCE = 10, 5.0
"""A worker's next local step may take this many times as long as its last, and at least this many seconds."""
_LONGEST_ASIDE_S = 86_400


class _Planned(NamedTuple):
    number: int
    samples: list[int]


class LocalStep:
    """What the loop gets in place of a `Step`. Its `number` counts local steps."""

    def __init__(self, job: "LocalJob", outer: Step, number: int, samples: list[int], *, is_last: bool) -> None:
        self.number = number
        self.samples = job._samples.watched(list(samples))
        self.weight: Any = len(samples)
        self.outer_number = outer.number
        """The job's step that this one is a part of."""
        self._job = job
        self._outer = outer
        self._own_samples = samples
        self._is_last = is_last
        self._is_taken = False
        self._submissions: list[tuple[str, Any, Op]] = []
        self._sampler: Any = None
        self._is_aborted = False
        self._is_void = False

    def __getattr__(self, name: str) -> Any:
        if name in ("all_gather", "barrier", "broadcast", "buffer"):
            raise UsageError(f"step.{name} can't be used with local_steps=, since workers don't meet in a local step")
        return getattr(self._outer, name)

    def submit(self, name: str, tensor: Any, op: Op = "mean") -> None:
        """The update has the result over all members and all local steps. There is none to wait for before that."""
        if self._is_taken:
            raise UsageError(f'"{name}" was submitted after advance() or commit(), so it would be dropped')
        self._submissions.append((name, copy_as_tensor(name, tensor), op))

    def submit_group(self, tensors: Mapping[str, Any], op: Op = "mean") -> None:
        for name, tensor in tensors.items():
            self.submit(name, tensor, op)

    def abort(self) -> None:
        """Gives up the job's step, and with it this worker's local steps since the last average."""
        self._outer.abort()
        self._is_aborted = True
        self._job._local.guard.check()
        self._job._begin_anew(0)

    def advance(self) -> bool:
        """Takes the local step, and after the last of them the job's. `False` if this number comes again."""
        self._take()
        if self._is_void:
            return False
        return self._outer.advance() if self._is_last else self.number % self._job.local_steps != 0

    def commit(self) -> Receipt | None:
        """Only the job's step has a receipt."""
        self._take()
        return self._outer.commit() if self._is_last and not self._is_void else None

    def _take(self) -> None:
        job = self._job
        if self._is_taken:
            return
        if self._is_aborted or self._outer.refusal is not None or job._number != self.outer_number:
            self._is_void = True
            job._local.loop.discard_step()
            return
        if are_ignored(self.samples):
            raise ignored_samples_error()
        self._is_taken, weight = True, float(self.weight)
        if not 0 <= weight < math.inf:
            raise UsageError(f"step.weight must be finite and not negative, and it is {weight}")
        with leaving_if_wrong(self._outer._job):
            job._sampling.check_local_step(self._sampler)
        job._local.step(self._outer, self.number, len(self._own_samples), weight)
        if job._local.is_outdated:
            self._is_void, job._ahead = True, job._plan(self._outer)
            return
        job._taken.append(_Planned(self.number, self._own_samples))
        job._sums.add(weight, self._submissions)
        job._sampler = self._sampler
        job._sampling.note_local_step(self._sampler)
        self._outer._step._data.end_step(self._outer._step)
        if self._is_last:
            job._hand_over(self._outer)


class LocalJob:
    """What `join` returns in place of a `Job`. `applied`, `committed` and receipts count the job's steps."""

    def __init__(
        self,
        job: Job,
        local: LocalTraining,
        local_steps: int,
        options: Mapping[str, Any],
        frozen: set[torch.Tensor] | None,
    ) -> None:
        """`options` are those with which `job` has joined, but with the program's own `on_apply`."""
        self._frozen = frozen
        self._has_on_apply = options["on_apply"] is not None
        self._start_step = options["start_step"]
        self._batch = (options["batch"] or options["global_batch"]) // local_steps
        self.local_steps = local_steps
        self._outer = job
        self._sampling = job._training.sampling
        self._local = local
        self._micro_batch = options["micro_batch"] // local_steps
        self._ahead: list[_Planned] = []
        """The local steps that are left of the present attempt."""
        self._offered: LocalStep | None = None
        self._samples = DealtSamples()
        self._left_step = 0
        """The last of the job's steps in whose middle this worker has stepped aside."""
        self._begin_anew(0)

    def __getattr__(self, name: str) -> Any:
        # In `on_apply`, every worker and every replay must get the same answer.
        is_own = name in ("grad_norm", "skipped") and not self._local.is_in_on_apply
        return getattr(self._local if is_own else self._outer, name)

    def _begin_anew(self, number: int) -> None:
        self._number = number
        self._taken: list[_Planned] = []
        """The local steps that the model has taken since it was the job's, before step `_number`."""
        self._planned: list[_Planned] = []
        """All local steps of that step's first attempt."""
        self._sampler: Any = None
        self._sampling.begin_local_steps(self.local_steps, self._batch)
        if self._outer._training.local_steps is not None:
            self._local.outer.unsaved_flags.clear()
        elif number > self._start_step + 1:
            self._ask_for_unsaved_flags()
        self._sums = LocalSums()
        self._local.begin_anew()

    def _ask_for_unsaved_flags(self) -> None:
        """For a job whose steps have not saved which parameters are frozen, as those of 0.2.0 did not."""
        training, outer = self._outer._training, self._local.outer
        if self._frozen is not None:
            outer.unsaved_flags = {own: own not in self._frozen for own in outer.parameters}
            return
        trained = set(itertools.compress(training.parameters.values(), training.usage.had_gradients_in(self.applied)))
        untold = (jobs for own, jobs in outer.parameters.items() if own not in outer.unsaved_flags)
        has_thawed = any(jobs in trained and not jobs.requires_grad for jobs in untold)
        has_replayed_all = self.applied - training.state.steps_since_load <= self._start_step
        if has_thawed or (self._has_on_apply and not has_replayed_all):
            note_wrong_arguments()
            raise StateMismatch(
                "the job has not saved which parameters are frozen, and its program may have changed that\n"
                f"hint: pass join() those that are frozen after the job's step {self.applied}, as in "
                "frozen=model.encoder.parameters(), or frozen=[] if none is. The next step saves them"
            )

    def steps(self, until: int | None = None) -> Iterator[LocalStep]:
        """Yields local steps. `until` counts those, and is rounded up to the end of one of the job's steps."""
        return Steps(self._steps(None if until is None else -(-whole_number("until", until) // self.local_steps)))

    def _steps(self, until: int | None) -> Generator[LocalStep, None, None]:
        local = self._local
        self._check_local_steps()
        self._outer._training.check_schedulers(local.optimizers, list(local.schedule.objects.at_join.values()))
        local.check_between_steps()
        local.check_schedule()
        local.loop.check_model()
        local.watch_averages(self._outer._training)
        local.loop.begin(is_in_a_step=self._offered is not None and not self._offered._is_taken)
        local.loop.is_open = True
        for outer in self._outer.steps(until):
            self._check_local_steps()
            self._ahead = self._plan(outer)
            if not self._ahead:
                self._hand_over(outer)
                outer.advance()
            while self._ahead and outer.refusal is None and self._number == outer.number:
                yield from self._offer(outer, self._ahead.pop(0))
            local.check_between_steps()
        self._check_local_steps()
        self._begin_anew(0)
        local.loop.end()
        if self._outer.outcome == "finished":
            check_may_finish(local.scaler)

    def _offer(self, outer: Step, planned: _Planned) -> Iterator[LocalStep]:
        (number, samples), began, local = planned, time.monotonic(), self._local
        scheduled = number - 1 - self._start_step * self.local_steps + self._missed_schedule_steps()
        local.begin_step(outer, number, len(samples), scheduled=scheduled)
        outer._step._data.resume_step(outer._step)
        step = self._offered = LocalStep(self, outer, number, samples, is_last=not self._ahead)
        try:
            yield step
        except GeneratorExit:
            local.loop.handle_break()
            raise
        local.check_schedule()
        local.loop.end_step(number, is_taken=step._is_taken, is_refused=step._is_aborted or outer.refusal is not None)
        self._offered = None
        if not step._is_taken:
            step.abort()
            return
        local.checks.after_step(Taken(number, number, local.skipped))
        if self._ahead:
            self.excuse(max(_PATIENCE[0] * (time.monotonic() - began), _PATIENCE[1]))

    def _missed_schedule_steps(self) -> int:
        """A checkpoint that was saved after a local step has the schedulers of that step, and so lacks one."""
        own, jobs = self._own_schedule_origin(), self._outer._training.schedule_origin
        missed = 0 if own is None or jobs is None else jobs - own
        if missed not in (0, 1):
            # The program may have forgotten `start_step`, or may have shifted its schedule to match.
            note_wrong_arguments()
            raise StateMismatch(
                f"this worker's schedule is {abs(missed)} local steps {'behind' if missed > 0 else 'ahead of'} the "
                f"job's, since it stands at {self._local.schedule.count_at_join} with start_step={self._start_step}\n"
                "hint: give join() the schedulers and the start_step with which the job began"
            )
        return missed

    def _own_schedule_origin(self) -> int | None:
        """The schedulers' count before local step 1, by this program."""
        count = self._local.schedule.count_at_join
        return None if count is None else count - self._start_step * self.local_steps

    def _check_local_steps(self) -> None:
        if (jobs := self._outer._training.local_steps) not in (None, self.local_steps):
            note_wrong_arguments()
            raise StateMismatch(
                f"this worker has local_steps={self.local_steps}, but the job has trained with {jobs}, so step.number, "
                f"`until` and the schedule would jump\nhint: pass local_steps={jobs}. Another number takes a new job, "
                "which may begin with an export"
            )

    def _hand_over(self, outer: Step) -> None:
        self.excuse(0)
        outer._sampler = self._sampler
        self._sums.submit(outer)
        outer.submit(LOCAL_STEPS, np.array([self.local_steps], np.int64), "max")
        if (origin := self._own_schedule_origin()) is not None:
            origin += self._missed_schedule_steps()
            outer.submit(SCHEDULE_ORIGIN, np.array([origin], np.int64), "max")
        outer.submit(INNER_SETTINGS, statement((origin, self._local.schedule.settings)), "max")
        # The local steps have unscaled their gradients, so the movement is not scaled.
        self._outer._gradients.scaling.begin_step(outer.number)
        self._local.hand_over(outer)

    def _plan(self, outer: Step) -> list[_Planned]:
        """A step that comes again, after a `break` or a loss, goes on with the local steps that are left.

        A survivor then takes further ones with its part of the lost samples.
        """
        trained, samples = {it for each in self._taken for it in each.samples}, set(outer.samples)
        if outer.number != self._number or self._local.is_outdated or not trained or not trained <= samples:
            self._begin_anew(outer.number)
            self._planned = self._split(outer.samples, outer.number)
            return list(self._planned)
        samples -= trained
        left = [it for it in self._planned if it.number > self._taken[-1].number and samples.issuperset(it.samples)]
        samples.difference_update(*(each.samples for each in left))
        rest = [sample for sample in outer.samples if sample in samples]
        size = max(len(each.samples) for each in self._planned)
        batches = [rest[start : start + size] for start in range(0, len(rest), size)]
        return left + [_Planned(outer.number * self.local_steps, batch) for batch in batches]

    def _split(self, samples: list[int], outer_number: int) -> list[_Planned]:
        """Local steps without samples are left out, except for the last."""
        steps, size = self.local_steps, self._micro_batch
        bounds = [-(-len(samples) // size) * index // steps * size for index in range(steps + 1)]
        parts = [(index, samples[bounds[index - 1] : bounds[index]]) for index in range(1, steps + 1)]
        return [_Planned((outer_number - 1) * steps + index, part) for index, part in parts if part or index == steps]

    def upcoming(self, k: int) -> list[list[int]]:
        self._samples.are_read = True
        later = self._outer.upcoming(-(-max(0, k - len(self._ahead)) // self.local_steps))
        planned = self._ahead + [each for samples in later for each in self._split(samples, 0)]
        return [samples for _, samples in planned[:k]]

    def evaluation(self) -> contextlib.AbstractContextManager[None]:
        return self._local.evaluation()

    def evaluate(self, fn: Evaluator, items: int, *, name: str | None = None) -> Sums:
        """The model has the job's weights meanwhile, also between two local steps."""
        with self._local.as_the_job():
            return self._outer.evaluate(fn, items, name=name)

    @contextlib.contextmanager
    def aside(self) -> Iterator[None]:
        """Leaving drops the local steps. If the job has not gone on since the last time, this worker stays instead."""
        if self._ahead and self._number == self._left_step:
            self.excuse(_LONGEST_ASIDE_S)
            try:
                with self._local.as_the_job(), self._local.collectives.allowed():
                    yield
            finally:
                self.excuse(_PATIENCE[1])
            return
        if self._ahead:
            self._left_step = self._number
        self._ahead = []
        if self._local.loop.is_open:
            self._local.loop.check_model()
            self._begin_anew(0)
        with self._outer.aside():
            self._local.guard.lend()
            yield

    def close(self) -> None:
        self.__exit__(None, None, None)

    def __enter__(self) -> "LocalJob":
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        with contextlib.closing(self._local):
            self._outer.__exit__(kind, error, traceback)
        if not self._local.has_jobs_weights:
            self._local.reset()


def join_with_local_steps(
    local: LocalTraining,
    local_steps: int,
    outer_optimizer: Any,
    frozen: Iterable[torch.Tensor] | None,
    options: dict[str, Any],
) -> LocalJob:
    """`options` are arguments of `join`, with the sizes of a local step."""
    frozen = None if frozen is None else set(frozen)
    if frozen and not frozen <= set(local.model.parameters()):
        raise UsageError("frozen= must hold parameters of the model, such as model.encoder.parameters()")
    micro_batch = whole_number("micro_batch", options["micro_batch"] or 1, 1)
    sizes = {name: size for name in ("batch", "global_batch") if (size := options[name]) is not None}
    options |= {name: whole_number(name, size, 1) * local_steps for name, size in sizes.items()}
    on_apply: Callable[[Update], object] | None = options["on_apply"]

    def after_outer_step(update: Update) -> None:
        local.apply(update, on_apply)

    options |= {"micro_batch": micro_batch * local_steps, "on_apply": after_outer_step}
    options["local"] = [*options["local"], *local.own_objects]
    if callable(options["on_commit"]):
        options["on_commit"] = guarded(options["on_commit"], local)
    job = join(local.outer.model, _on_outer_weights(outer_optimizer, local), local_edits=True, **options)
    job._training.collectives.close()
    job._training.collectives = local.collectives
    local.collectives.watch()
    local.jobs_objects = job._training.state.objects.at_join
    try:
        return LocalJob(job, local, local_steps, options | {"on_apply": on_apply}, frozen)
    except BaseException as error:
        job.__exit__(type(error), error, None)
        raise


def _on_outer_weights(optimizer: Any, local: LocalTraining) -> torch.optim.Optimizer:
    outer_of: dict[Any, Any] = local.outer.parameters
    if callable(optimizer):
        optimizer = optimizer(list(outer_of))
    if not isinstance(optimizer, torch.optim.Optimizer) or optimizer in local.optimizers:
        raise UsageError(
            "outer_optimizer must be an optimizer of its own, or a function that makes one from parameters"
        )
    ours = set(parameters_of(optimizer))
    if any(each.requires_grad for each in ours ^ set(outer_of)):
        raise UsageError("outer_optimizer must have the same parameters as the optimizer")
    for group in optimizer.param_groups:
        group["params"] = [outer_of[each] for each in group["params"] if each in outer_of]
    for parameter in list(optimizer.state):
        optimizer.state[outer_of[parameter]] = optimizer.state.pop(parameter)
    return optimizer
