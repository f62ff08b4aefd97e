"""The arguments of the job's `Sampler`. With two sets of them, a pass would take some items twice and miss others.

Each step submits them in a tensor's name, so members that differ get a mismatch. The state has those of the last step
that used a sampler, so a resumed program is compared too. See journal/bugs/samplers-differ.md.
"""

import json
import weakref
from collections.abc import Iterable
from typing import Any

import numpy as np

from ..._errors import MismatchError, StateMismatch, wrong_program
from ..._native import note_wrong_arguments
from ..._replica import Replica, Update
from ..._sampling.board import Sampled, sampled_as
from ..._sampling.refusals import HARM, early_sampler, unseen_sampler
from ..._sampling.released import SamplersPlace
from ..._sampling.schedules import Turn
from ..._step import Step
from .claims import Claim
from .turns import OF_INSTEP_DATA, EpochOrder, Place, Places, SamplerArguments, Stated, Turns

_ARGUMENTS = "torch/sampler"
_TURNS = "torch/turns"
"""The end of the step's positions, and which samplers have yielded it. Steps of 0.2.0 lack it."""
_FIRST = "torch/first position"
_CONTENTS = "torch/sampler's data"
_STATED = "torch/sampler's beginnings"
_EPOCH = "torch/sampler's epoch"
_FROM_A_CHECKPOINT = "torch/samplers need beginnings"
_PLACES = "torch/samplers before start_step"
"""Only a first step that 594fb2cb has saved may have it."""
_NOT_STATED = -1, 0
_LEAVE_OUT = "To leave one out on purpose, call {} before you make the others"
_HINT = (
    "hint: give the sampler the same arguments on every worker and in every run, and don't add a rank to the seed. "
    "Sort any list of files"
)


class Sampling:
    """A step counts for the sampler that yields it, and for the newest group of samplers.

    A group is made with no step and no start of a loop in between. Its samplers count even if a worker doesn't use
    them in some step, since that may depend on the worker's samples.
    """

    def __init__(self) -> None:
        self.of_job: list[SamplerArguments] = []
        self._places = Places()
        self.order: EpochOrder | None = None
        self._needs_beginnings = False
        """Whether the job began from a checkpoint, and so has not seen where its samplers stood."""
        self._made: set[SamplerArguments] = set()
        self._unsettled: list[Claim] = []
        self._group: list[tuple[weakref.ref[Any], Claim]] = []
        self._is_group_closed = False
        self._turns = Turns()
        self._of_first_local_step: set[SamplerArguments] = set()
        self._asked: set[SamplerArguments] = set()
        """Those that have named an item of the present step."""
        self._checkpoints_step = 0
        self._first_data: int | None = None
        """That of the first local step's sampler."""
        self._dealt = 0
        self._replica: Replica
        self._is_first_step = self._adopts = False

    def join(self, replica: Replica, *, checkpoints_step: int) -> None:
        """`checkpoints_step` is the program's `start_step`, unless it has begun the data anew."""
        self._replica, self._checkpoints_step = replica, checkpoints_step
        replica.data.released_place = self._released_place

    def begin_step(self, step: Step, *, has_trained: bool, adopts: bool) -> None:
        """A job that exists ignores `start_step`, even if that is the number of its last step."""
        self._is_first_step = not (has_trained or self.of_job) and 0 < self._checkpoints_step == step.number - 1
        self._adopts = adopts
        self._dealt = self._turns.first = 0 if self._counts_from_zero else step._job.fresh_positions()[0]
        self._settle()

    @property
    def _counts_from_zero(self) -> bool:
        """The samplers of 0.2.0 did, and it saved no places."""
        return self._replica.began_earlier and not self._places.end

    def turn_of(self, claim: Claim) -> Turn:
        """What the sampler of a data set tells the job's plan."""
        begins_at, missed = claim.stated or (0 if self._counts_from_zero else None, 0)
        lacks_beginning = (self._needs_beginnings or self._is_first_step) and not claim.has_beginning
        return Turn(begins_at, missed, is_first=not self._places.end, lacks_beginning=lacks_beginning)

    def _released_place(self, data: Sampled) -> SamplersPlace | None:
        place = self._places.last(_arguments_of(data))
        end = self._places.end
        return place and SamplersPlace(place.own_position(place.end, data.size), end, place.end == end >= self._dealt)

    def released_position(self, data: Sampled, position: int) -> int | None:
        """A set's own position in a turn that its sampler has had under an earlier release."""
        arguments = _arguments_of(data)
        return self._places.last(arguments) and self._places.at(arguments, position).own_position(position, data.size)

    def _settle(self) -> None:
        """Earlier releases knew a data set's sampler by arguments that depend on the job's state."""
        for claim in self._unsettled:
            self._made.add(claim.arguments)
            if claim.data and any(each != claim.arguments for each in self.of_job):
                self._made.update(map(_arguments_of, sampled_as(claim.data, self._replica.data.plan).values()))
        self._unsettled.clear()

    def _in_use(self, yielder: Claim | None) -> dict[SamplerArguments, Claim]:
        """Of equal samplers, the one that yields counts, or else the last."""
        claims = {each.arguments: each for each in (*(claim for _, claim in self._group), *filter(None, [yielder]))}
        return dict(sorted(claims.items()))

    def begin_local_steps(self, count: int, batch: int) -> None:
        self._turns = Turns(count, 0 if self._counts_from_zero else batch, first=self._dealt)
        self._asked.clear()

    def check_local_step(self, yielder: Claim | None) -> None:
        """Each worker cuts its own share into local steps, so those before a change would have scattered positions."""
        data = yielder.data.row.identity if yielder and yielder.data else None
        if not self._turns.yielders:
            self._of_first_local_step, self._first_data = set(self._in_use(yielder)), data
        is_other_yielder = yielder is not None and (
            self._turns.yielders[:1] not in ([], [yielder.arguments]) or data != self._first_data
        )
        if is_other_yielder or self._asked - self._of_first_local_step:
            raise wrong_program(
                f"the loop has changed its sampler inside one of the job's steps, {HARM}\n"
                f"hint: change it only after a multiple of {self._turns.count} local steps, as `until` does"
            )

    def note_local_step(self, yielder: Claim | None) -> None:
        self._turns.note(yielder.arguments if yielder else None)

    def place(self, claim: Claim, position: int, *, is_yielding: bool) -> Place:
        """The sampler's place in the turn that has this position of the job's."""
        arguments = claim.arguments
        is_yielding = is_yielding or arguments in self._turns.yielders
        if is_yielding or any(each.arguments == arguments for _, each in self._group):
            was_in_use = arguments in self.of_job
            place = self._places.next(
                arguments, self._turns, claim.stated, is_yielding=is_yielding, was_in_use=was_in_use
            )
            if position >= place.start:
                if self._turns.yielders:
                    self._asked.add(arguments)
                return place
        return self._places.at(arguments, position)

    def note_made(self, sampler: object, claim: Claim) -> None:
        self._unsettled.append(claim)
        if self._is_group_closed:
            self._group, self._is_group_closed = [], False
            self._turns.group_began = len(self._turns.yielders)
        self._group.append((weakref.ref(sampler), claim))

    def close_group(self) -> None:
        """A sampler that the program has replaced by now doesn't count."""
        if not self._is_group_closed:
            self._group[:-1] = [(sampler, each) for sampler, each in self._group[:-1] if sampler() is not None]
            self._is_group_closed = True

    def submit(self, step: Step, yielder: Claim | None) -> None:
        self.close_group()
        self._settle()
        in_use = self._in_use(yielder)
        if in_use:
            self._check_is_the_jobs(in_use, step)
            self._check_beginnings(in_use, yielder, step)
            step._data.has_a_shuffle = yielder is not None and yielder.data is None
            step._data.has_new_shuffle = bool(self.of_job) and not set(in_use) <= set(self.of_job)
        if self._is_first_step:
            step.submit(_FROM_A_CHECKPOINT, np.empty(0, np.int64), "max")
        if not in_use:
            return
        step.submit(_ARGUMENTS, np.array(_to_numbers(list(in_use)), np.int64), "max")
        if any(contents := [each.content for each in in_use]):
            step.submit(_CONTENTS, np.array(contents, np.int64), "max")
        beginnings = {arguments: None if claim.data else claim.stated for arguments, claim in in_use.items()}
        if any(beginnings.values()):
            step.submit(_STATED, np.array([each or _NOT_STATED for each in beginnings.values()], np.int64), "max")
        for arguments, beginning in beginnings.items():
            stated = " with begins_at={}, missed={}".format(*beginning) if beginning else ""
            step.submit(f"torch/{arguments}{stated}", np.empty(0, np.int64), "max")
        if self._dealt > self._places.end:
            step.submit(_FIRST, np.array([self._dealt], np.int64), "max")
        if yielder and yielder.order:
            self._submit_order(step, yielder.order)
        turns = self._turns if self._turns.count > 1 else Turns()
        turns.note(yielder.arguments if yielder else None)
        step.submit(_TURNS, turns.to_array(max(step.samples, default=-1) + 1), "max")

    def _submit_order(self, step: Step, order: EpochOrder) -> None:
        if self.order and self.order.epoch == order.epoch and self.order != order and not self._adopts:
            note_wrong_arguments()
            raise StateMismatch(
                f"this worker's sampler gives epoch {order.epoch} another order than the job has begun it in, {HARM}\n"
                "hint: seed the sampler alike on every worker and in every run, and let its order depend only on the "
                "epoch. To finish this epoch in the new order all the same, use "
                f"`instep run --adopt-settings {step.number - 1}`"
            )
        step.submit(_EPOCH, np.array(order, np.int64), "max")
        step.submit(f"{_EPOCH} {order.epoch} in the order {order.digest:08x}", np.empty(0, np.int64), "max")

    def _check_is_the_jobs(self, in_use: dict[SamplerArguments, Claim], step: Step) -> None:
        """A change is meant if the program has made the job's samplers too, or says where the new ones begin."""
        lacking = [each for each in self.of_job if not any(map(each.may_be, self._made))]
        others = [claim for arguments, claim in in_use.items() if not any(map(arguments.may_be, self.of_job))]
        is_meant = others and all(
            claim.stated
            and claim.stated.first >= self._places.end
            and (claim.data or not self._places.has(claim.arguments))
            for claim in others
        )
        if lacking and not is_meant:
            note_wrong_arguments()
            position = step._job.fresh_positions()[0]
            remedy = others[0].remedy.format(position=position) if others else _LEAVE_OUT.format(lacking[0].call())
            raise StateMismatch(
                f"this worker has {_named(in_use)}, but the job has trained with {_named(lacking)}, {HARM}\n"
                f"{_HINT}. {remedy}"
            )

    def _check_beginnings(self, in_use: dict[SamplerArguments, Claim], yielder: Claim | None, step: Step) -> None:
        for arguments, claim in in_use.items():
            if claim.data or self._places.has(arguments):
                continue
            if (self._needs_beginnings or self._is_first_step) and not claim.has_beginning:
                unseen_sampler(arguments)
            reached = max(self._places.end, min(step.samples, default=0))
            if claim is yielder and claim.stated and step.samples and sum(claim.stated) > reached:
                early_sampler(arguments, sum(claim.stated), reached)

    def apply(self, update: Update) -> None:
        self._needs_beginnings |= _FROM_A_CHECKPOINT in update
        if _ARGUMENTS not in update:
            return
        contents = update[_CONTENTS].tolist() if _CONTENTS in update else []
        in_use = _from_numbers(update[_ARGUMENTS].tolist(), contents)
        self.order = EpochOrder(*update[_EPOCH].tolist()) if _EPOCH in update else None
        if _PLACES in update:
            before, *places = json.loads(update[_PLACES].astype(np.uint8).tobytes())
            self._places, self.of_job = Places(*places), [SamplerArguments(*each) for each in before]
        if _TURNS in update:
            rows = update[_STATED].tolist() if _STATED in update else [_NOT_STATED] * len(in_use)
            stated = {each: Stated(*row) if row[0] >= 0 else None for each, row in zip(in_use, rows, strict=True)}
            turns, end = Turns.from_array(update[_TURNS])
            turns.first = update[_FIRST].item() if _FIRST in update else 0
            self._places.apply(turns, end, stated, self.of_job)
        self._turns = Turns(self._turns.count)
        self.of_job = in_use

    def state_entries(self) -> dict[str, Any]:
        """A job that has used no sampler, and began at step 0, has no entry."""
        lists = {"sampler": _to_numbers(self.of_job), "sampler_data": [each.content for each in self.of_job]}
        entries: dict[str, Any] = {name: numbers for name, numbers in lists.items() if any(numbers)}
        if self._places.end:
            entries["places"] = self._places.to_state()
        if len(self._places.past.rows):
            entries["past_turns"] = self._places.past.rows
        if self.order:
            entries["sampler_epoch"] = list(self.order)
        if self._needs_beginnings:
            entries["samplers_need_beginnings"] = True
        return entries

    def load_entries(self, state: dict[str, Any]) -> None:
        self.of_job = _from_numbers(state.get("sampler", []), state.get("sampler_data", []))
        end, rows = state.get("places", (0, ()))
        self._places = Places(end, rows, state.get("past_turns", ()))
        self.order = EpochOrder(*state["sampler_epoch"]) if "sampler_epoch" in state else None
        self._needs_beginnings = state.get("samplers_need_beginnings", False)


def _named(samplers: Iterable[SamplerArguments]) -> str:
    return " and ".join("a sampler of instep.data" if each == OF_INSTEP_DATA else str(each) for each in samplers)


def _arguments_of(data: Sampled) -> SamplerArguments:
    return SamplerArguments(data.size, data.fingerprint, True, data.content)


def _to_numbers(samplers: list[SamplerArguments]) -> list[int]:
    return [number for each in samplers for number in (each.size, each.seed, each.shuffle)]


def _from_numbers(numbers: list[Any], contents: list[int]) -> list[SamplerArguments]:
    return list(map(SamplerArguments, numbers[::3], numbers[1::3], numbers[2::3], contents or [0] * len(numbers)))


def handle_sampler_mismatch(error: MismatchError) -> None:
    """If the samplers differ, the error gets a hint, and a worker that it ends is not restarted."""
    if error.tensor.lower().startswith(_ARGUMENTS):
        note_wrong_arguments()
        error.args = (f"{error}\n{_HINT}", *error.args[1:])
