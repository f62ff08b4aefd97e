"""Takes a worker's statements of its data, and compares them with the job's plan before a step can be agreed."""

import contextlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace

import numpy as np

from .. import _native
from .._arrays.tensors import Array
from .._errors import MismatchError, Refused, UnsupportedType, UsageError
from .._process.group import gather
from .._state import released_reports
from .._state.data_plan import Change, JobStage, Name, Plan
from .._state.structure import Structure
from . import refusals, released, rule
from .board import Moment, Sampled, begin_job, made, sampled_as
from .headers import CHANGE, HEADER, REACH, Dispute, Header, Kind
from .reads import Loop, Reads, schedule_of, with_successors
from .refusals import HARM, described, refuse
from .released import SamplersPlace
from .schedules import Schedule, Statement, Turn


def plan_after(plan: Plan, tensors: Mapping[str, bytes]) -> Plan:
    """`tensors` are an agreed step's."""
    if (report := tensors.get(released_reports.REPORT)) is not None:
        orders = released_reports.orders_after(plan.orders, report, tensors.get(released_reports.FURTHER, b""))
        return plan if orders is plan.orders else Plan(orders)
    if REACH not in tensors:
        return plan
    end, is_by_hand, has_stated, has_a_sampler = np.frombuffer(tensors[REACH], np.int64).tolist()
    change, has_a_sampler = Change.decoded(tensors.get(CHANGE, b"")), bool(has_a_sampler) if has_stated else None
    return plan.after(change, end, is_by_hand=bool(is_by_hand), has_a_sampler=has_a_sampler)


class DataWatch:
    def __init__(self) -> None:
        self.board = begin_job()
        self.loads = 0
        """During a load and its replay, a loader's processes follow earlier plans."""
        self.released_place: Callable[[Sampled], SamplersPlace | None] = lambda _: None
        self.has_a_shuffle = self.has_new_shuffle = False
        """Whether an `instep.torch.Sampler` has this step, and whether one takes over in it."""
        self._structure: Structure
        self._followed: Plan | None = None
        self._known = Plan()
        """The job's plan, with the places that an earlier release has saved for the stated sets."""
        self._released: dict[Name, SamplersPlace] = {}
        self._looked_up: set[Schedule] = set()
        self._loop = self._last_loop = Loop()
        self._step: object = None
        self._number = self._dealt = 0
        self._samples: list[int] = []
        """The worker's first and last in this attempt, if it has any."""
        self._reads: Reads
        self._stated_turn: Schedule | None = None
        """The data whose sampler has this attempt."""
        self._has_stepped_without_data = False
        self._own = Header()
        self._submitted: set[str] = set()
        self._borrowed: Header | None = None
        """Another member's, for a worker that reads nothing in this step."""
        self._has_retried = self._is_judged = False

    @property
    def plan(self) -> Plan:
        """What the reads follow. If a sampler or a mix takes over in this step, it has that already."""
        return self.board.plan()

    def follow(self, structure: Structure) -> None:
        """Gives the job's plan to every process of this worker."""
        self._structure = structure
        if structure.data is not self._followed:
            self._followed = structure.data
            self._publish()

    def note_load(self) -> None:
        self.loads += 1
        self.board.rows()["reach"] = 0
        self._released, self._looked_up, self._has_stepped_without_data = {}, set(), False
        self._loop.at_jobs_positions = set()

    def _publish(self) -> None:
        plan = self._structure.data
        known = plan.places_at(plan.stage.since) if plan.stage and self._released else {}
        further = {name: place.own for name, place in self._released.items() if name not in known}
        self._known = replace(plan, waiting={**further, **plan.waiting}) if further else plan
        self.board.publish(self._known)

    def begin_step(self, step: object, loop: Loop, number: int, samples: list[int], dealt: int) -> None:
        if not self._number:
            self.board.rows()["reach"] = 0
        elif number != self._number and self._structure.data.stage is None:
            self._has_stepped_without_data = self._last_loop.statement is None and bool(self._samples)
        if not (is_retry := number == self._number):
            self._borrowed, self._has_retried = None, False
        self._step, self._loop, self._number, self._dealt = step, loop, number, dealt
        self._samples = samples[:1] + samples[-1:]
        self._stated_turn, self._own, self._submitted = None, Header(), set()
        self.has_a_shuffle = self.has_new_shuffle = self._is_judged = False
        self._reads = Reads(self.board, dealt, samples, is_retry=is_retry)
        loop.first_clock = loop.first_clock or int(self.board.header["clock"])
        self.board.header["moment"] = Moment.IN_A_STEP

    def end_step(self, step: object) -> None:
        """A loop that was left may be closed only after another has begun a step."""
        if step is self._step and self.board.header["moment"] == Moment.IN_A_STEP:
            self.board.header["moment"] = Moment.BETWEEN_STEPS

    def resume_step(self, step: object) -> None:
        """For one that consists of several of the loop's."""
        if step is self._step:
            self.board.header["moment"] = Moment.IN_A_STEP

    def check_may_shuffle(self, data: Schedule) -> None:
        if len(data.spans) > 1 and not released.has_shuffled(self._structure.data, data):
            refusals.shuffled_mix()

    def note_shuffle(self) -> None:
        self._reads.is_shuffled = True

    def use(self, step: object, data: Sequence[object]) -> None:
        if step is not self._step or self._submitted:
            raise UsageError("step.use() was called after the step had ended\nhint: call it first in the loop's body")
        schedules = []
        for each in data:
            if not isinstance(schedule := getattr(each, "_schedule", None), Schedule):
                raise UnsupportedType(
                    f"step.use() takes data sets and mixes of instep.data, not a {type(each).__name__}\n"
                    "hint: pass those that it reads, each as an argument of its own"
                )
            schedules.append(schedule)
        loop = self._loop
        loop.named = tuple(dict.fromkeys(schedules))
        if loop.statement and loop.statement.turn:
            self.take_turn(loop.statement.main[0], loop.statement.turn)
        else:
            self.state(Statement.of(loop.named))

    def take_turn(self, data: Schedule, turn: Turn) -> None:
        """A sampler states its data."""
        if self._stated_turn and self._stated_turn.row != data.row:
            raise UsageError(
                f"this step takes items from the samplers of two data sets, and only one can have its positions\n"
                f"hint: read {described(data)} at step.samples, and name both with step.use(first, second)"
            )
        self._stated_turn = data
        self.state(Statement((data,), tuple(it for it in self._loop.named or () if it.row != data.row), turn))

    def state_for_trainer(self, statement: Statement) -> None:
        """What its loader lacks is only evaluated."""
        self._loop.named = ()
        self.state(statement)

    def is_for_another_turn(self, data: Schedule, position: int) -> bool:
        """Whether the open step has this position, and no sampler of these data yet."""
        if not self._samples or (self._stated_turn and self._stated_turn.row == data.row):
            return False
        return self.board.header["moment"] == Moment.IN_A_STEP and self._samples[0] <= position <= self._samples[1]

    def state(self, statement: Statement) -> None:
        self._loop.statement, self._loop.is_default = statement, False
        self._prepare(statement)

    def _prepare(self, statement: Statement) -> None:
        """A sampler or a mix that takes over has its positions from the job, so its reads must have them at once."""
        data = statement.data_at(self._dealt) or next(iter(statement.main), None)
        if data is None or not (data.is_mix or statement.turn) or statement.is_by_hand:
            return
        before = data.shifts(self.plan)
        self._look_up(statement)
        attempt = replace(self._attempt(self._dealt), is_at_jobs_positions=not self._reads.is_shuffled)
        plan = self._known
        for stage in self._converted(statement):
            plan = plan.entering(stage)
        for stage in rule.stages_of(plan, statement, replace(attempt, end=self._dealt + 1)):
            plan = plan.entering(stage)
        self.board.publish(plan)
        has_read = self._reads.has_read(data) or self._reads.has_read_ahead(data)
        if has_read and not statement.turn and data.shifts(plan) != before:
            refuse(
                f"this step has read {described(data)} before it knew where the job stands in those sets, {HARM}\n"
                "hint: call step.use(data) before a step reads it. To fetch ahead, use data.sampler(job)",
                UsageError,
            )

    def _look_up(self, statement: Statement) -> None:
        for data in set(statement.main) - self._looked_up:
            self._looked_up = {*statement.main}
            places = {name: self.released_place(it) for name, it in sampled_as(data, self._structure.data).items()}
            if found := {name: place for name, place in places.items() if place and name not in self._released}:
                self._released |= found
                self._publish()

    def _converted(self, statement: Statement) -> list[JobStage]:
        plan = self._structure.data
        if plan.stage or not statement.main or not (plan.orders.all or self._released):
            return []
        return list(filter(None, [released.stage_of(plan, statement, self._dealt, self._released)]))

    def _attempt(self, end: int) -> rule.Attempt:
        turn = self._loop.statement and self._loop.statement.turn
        return rule.Attempt(
            self._dealt,
            end,
            first_sample=self._samples[0] if self._samples else None,
            is_at_jobs_positions=False,
            has_new_shuffle=self.has_new_shuffle,
            may_be_in_mid_pass=turn.is_first if turn else not self._has_stepped_without_data,
        )

    def _default(self, busy: int | None) -> Statement | None:
        """`busy` is how many processes of a group have samples. Those tell the others."""
        default = None
        if self._samples:
            earlier = self._last_loop.statement
            data = earlier.data_at(self._samples[-1]) if earlier and not earlier.turn else None
            default = earlier if data and self._reads.are_at_jobs_positions(data) else self._reads.default()
            if default and self._loop.has_read_nothing and not self._is_the_jobs(default.main[-1]):
                self._reads.check_are_its_own()
                default = None
        if busy and busy < _native.place_in_group()[1]:
            rows = max(gather("the data of a loop", [each.row for each in default.main] if default else []), key=len)
            default = default or (Statement.of(list(map(schedule_of, rows))) if rows else None)
        return default

    def _stated(self, end: int, *, has_samples: bool) -> Statement | None:
        """What the loop has stated for this step, if anything. `has_samples` is about the whole worker."""
        loop, stage = self._loop, self._known.stage
        if loop.statement and loop.is_default:
            loop.statement = with_successors(loop.statement, min([self._dealt, *self._samples]), end)
        if loop.statement or has_samples or not stage:
            return loop.statement
        # A worker without samples has read nothing, but may be the only one with the next weights.
        jobs = list(filter(self._is_the_jobs, made().alone()))
        return with_successors(Statement.of(jobs), self._dealt, end) if len(jobs) == 1 else None

    def _is_the_jobs(self, data: Schedule) -> bool:
        if stage := self._known.stage:
            return (span := data.at(stage.since)) is not None and span.is_the_jobs(stage)
        is_known = any(name.identity in self._known.orders.by_identity for name in data.sources)
        return is_known and self._reads.are_at_jobs_positions(data)

    def _has_samples(self, job: _native.Job) -> bool:
        return bool(self._samples or job.busy_processes())

    def _settle(self, job: _native.Job, end: int) -> tuple[Statement | None, bool]:
        """The step's statement, and whether its reads are at the job's positions. `None` leaves the plan as it is."""
        loop = self._loop
        if loop.statement is None and (default := self._default(job.busy_processes())):
            loop.statement = default
            self._prepare(default)
        elif loop.statement and loop.is_default and self._samples and not loop.statement.data_at(self._samples[0]):
            # A lost worker has owed positions from before the data that the loop has begun with.
            earlier = self._reads.default() or Statement()
            loop.statement = replace(loop.statement, main=Statement.of([*loop.statement.main, *earlier.main]).main)
        self._last_loop = loop
        if (statement := self._stated(end, has_samples=self._has_samples(job))) is None:
            loop.has_read_nothing |= self._has_samples(job)
            # A loop that reads by position may skip a step. Any other that reads nothing has other data.
            stage = self._known.stage
            has_other_data = self.has_a_shuffle or (stage and stage.has_a_sampler) or not made().all
            return Statement() if has_other_data and self._has_samples(job) else None, False
        reads = self._reads
        data = statement.data_at(self._samples[-1]) if self._samples else None
        if statement.is_by_hand or not self._samples:
            return statement, False
        before = loop.at_jobs_positions
        mixes = [each for each in statement.beside if len(each.spans) > 1]
        loop.at_jobs_positions = {
            each.row
            for each in filter(None, [data, *mixes])
            if (each is data and statement.turn)
            or reads.are_at_jobs_positions(each, as_before=each.row in before)
            or reads.are_only_samples(each)
        }
        is_there = data is not None and data.row in loop.at_jobs_positions
        if loop.named is None:
            reads.check_are_stated(statement)
        elif loop.named and not is_there:
            reads.check_is_true(statement)
        for each in filter(None, [data, *mixes]):
            if each.row not in loop.at_jobs_positions and reads.has_read(each):
                self.check_may_shuffle(each)
        if data and not is_there and not reads.has_read(data) and loop.is_default and data.row in before:
            reads.check_none_is_ahead(data, loop)
        return statement, is_there

    def _change(self, statement: Statement | None, attempt: rule.Attempt) -> tuple[Header, bytes]:
        if statement is None:
            return Header(), b""
        self._look_up(statement)
        converted = self._converted(statement)
        change = rule.change_of(self._known, statement, attempt, converted)
        if self._structure.began_earlier:
            for source in change.sources:
                if source.identity not in self._known.orders.by_identity:
                    released.check_is_read_as_ever(source, attempt.dealt)
        starts = [stage.start for stage in change.stages[len(converted) :] if not stage.is_paused]
        starts += [statement.turn.begins_at or 0] if starts and statement.turn else []
        if any(start >= max(attempt.dealt, 1) for start in starts):
            kind = Kind.NAMED_POSITION
        else:
            kind = Kind.OTHER_DATA if change._replace(sources=()) != Change() else Kind.BATCH_SIZES
        return Header.of(kind, text := change.encoded()), text

    def submit(self, step: object, job: _native.Job, ticket: int) -> None:
        """After a timeout it may be called again."""
        if step is not self._step or REACH in self._submitted:
            return
        if not (len(self.board.rows()) or self._known.stage or self._borrowed):
            return
        end = job.fresh_positions()[1]
        statement, is_there = self._settle(job, end)
        attempt = replace(self._attempt(end), is_at_jobs_positions=is_there)
        self._own, change = self._change(statement, attempt)
        if change:
            # This ties the step, since a resize may move its end.
            with contextlib.suppress(Refused):
                job.membership(ticket)
            if (end := job.fresh_positions()[1]) != attempt.end:
                self._own, change = self._change(statement, replace(attempt, end=end))
        borrowed = self._borrowed if statement is None or not self._has_samples(job) else None
        header = borrowed or self._own
        if not (header.length or self._known.stage):
            return
        numbers = np.zeros(header.length, np.int32) if borrowed else np.frombuffer(change, np.int32)
        reach = [self._samples[-1] + 1 if self._samples else 0, self._is_by_hand(statement, is_there=is_there)]
        reach += [bool(statement and statement.main and self._samples), bool(statement and statement.turn)]
        tensors: dict[str, Array] = {
            HEADER: np.empty(header.shape, np.int32),
            CHANGE: numbers,
            REACH: np.array(reach, np.int64),
        }
        for name, tensor in tensors.items():
            if name not in self._submitted and (name != CHANGE or header.length):
                job.submit(ticket, name, tensor, "max", 0)
                self._submitted.add(name)

    def _is_by_hand(self, statement: Statement | None, *, is_there: bool) -> bool:
        """Data that the step has not read at all show nothing, unless it has read others in their place."""
        if is_there or statement is None or not self._samples:
            return False
        data = statement.data_at(self._samples[-1])
        if data is None or not (statement.is_by_hand or statement.beside or self._reads.has_read(data)):
            return False
        rule.check_sizes_by_hand(self._known, data.sources)
        return True

    def judge(self, job: _native.Job, refusal: BaseException | None, *, is_named: bool) -> bool:
        """Whether the members' changes have differed, and this worker may try the step again."""
        if self._is_judged or not (isinstance(refusal, MismatchError) and refusal.tensor == HEADER):
            return False
        self._is_judged = True
        end, has_samples = job.fresh_positions()[1], self._has_samples(job)
        statement = self._stated(end, has_samples=has_samples)
        # It may have been late for the attempt, or have carried its header from one with another end.
        own = self._change(statement, self._attempt(end))[0] if statement else self._own
        dispute = Dispute(refusal)
        if not (has_samples and statement) and own.kind == Kind.NO_CHANGE:
            self._borrowed = None if dispute.leading in (self._borrowed, own) else dispute.leading
            return not refusal.raised_on_all
        if dispute.is_stale(own):
            refusals.stale(self._dealt, end)
        if not is_named:
            return True
        if not refusal.raised_on_all and (own != self._own or dispute.may_stay(own, has_retried=self._has_retried)):
            self._has_retried = True
            return True
        refusals.members_differ(statement.data_at(end) if statement else None, refusal, in_sizes=dispute.is_about_sizes)
