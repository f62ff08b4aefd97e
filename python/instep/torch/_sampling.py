"""The arguments of the job's `Sampler`. With two sets of them, a pass would take some items twice and miss others.

Each step submits them in a tensor's name, so members that differ get a mismatch. The state has those of the last step
that used a sampler, so a resumed program is compared too. See journal/bugs/samplers-differ.md.
"""

import weakref
from typing import Any

import numpy as np

from .._beginning import BeginningFields
from .._errors import MismatchError, StateMismatch
from .._native import note_wrong_arguments
from .._replica import Update
from .._step import Step
from ._finished_loops import FinishedLoops, submitted_places
from ._turns import Places, SamplerArguments, Turns

_ARGUMENTS = "torch/sampler"
_TURNS = "torch/turns"
"""The end of the step's positions, and which samplers have yielded it. Steps of 0.2.0 lack it."""
_CONTENTS = "torch/sampler's data"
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
        self._of_job: list[SamplerArguments] = []
        self._made: set[SamplerArguments] = set()
        self._group: list[tuple[weakref.ref[Any], SamplerArguments]] = []
        self._is_group_closed = False
        self._places = Places()
        self.turns = Turns()
        self.next_loops_sampler: SamplerArguments | None = None
        self._finished_loops = FinishedLoops((0, 0, [], []))
        self._is_first_step = False

    def begin_at(self, beginning: BeginningFields) -> None:
        self._finished_loops = FinishedLoops(beginning)

    def begin_loop(self, until: int | None) -> None:
        self.close_group()
        yielder, self.next_loops_sampler = self.next_loops_sampler, None
        if until is not None:
            self._finished_loops.note(until, self._in_use(yielder), yielder)

    def begin_step(self, number: int, *, has_trained: bool) -> None:
        """A job that exists ignores `start_step`, even if that is the number of its last step."""
        self._is_first_step = not has_trained and number == self._finished_loops.start_step + 1

    def _follows_finished_loops(self) -> bool:
        return bool(self._is_first_step and self._finished_loops.places.end and not self._places.end)

    def _in_use(self, yielder: SamplerArguments | None) -> list[SamplerArguments]:
        return sorted({each for _, each in self._group} | ({yielder} if yielder else set()))

    def begin_local_steps(self, count: int, batch: int, *, is_at_zero: bool) -> None:
        self.turns = Turns(count, batch if is_at_zero or self._places.end else 0)

    def own_position(self, arguments: SamplerArguments, position: int, *, is_yielding: bool) -> int:
        """Turns a position of the job's into one of the sampler's, of which every `size` are a pass."""
        is_yielding = is_yielding or arguments in self.turns.yielders
        places, in_use = self._places, self._of_job
        if self._follows_finished_loops():
            places, in_use = self._finished_loops.places, self._finished_loops.in_use
        if is_yielding or any(each == arguments for _, each in self._group):
            place = places.next(arguments, self.turns, is_yielding=is_yielding, was_in_use=arguments in in_use)
            if position >= place.start:
                return place.own_position(position, arguments.size)
        return places.at(arguments, position).own_position(position, arguments.size)

    def note_made(self, sampler: object, arguments: SamplerArguments) -> None:
        self._made.add(arguments)
        if self._is_group_closed:
            self._group, self._is_group_closed = [], False
            self.turns.group_began = len(self.turns.yielders)
        self._group.append((weakref.ref(sampler), arguments))

    def close_group(self) -> None:
        """A sampler that the program has replaced by now doesn't count."""
        if not self._is_group_closed:
            self._group[:-1] = [(sampler, each) for sampler, each in self._group[:-1] if sampler() is not None]
            self._is_group_closed = True

    def submit(self, step: Step, yielded_by: SamplerArguments | None) -> None:
        """A program may go on to another sampler if it has made the job's too, which shows that the change is meant."""
        self.close_group()
        in_use = self._in_use(yielded_by)
        if not in_use:
            return
        if lacking := [each for each in self._of_job if not any(map(each.may_be, self._made))]:
            note_wrong_arguments()
            raise StateMismatch(
                f"this worker has {' and '.join(map(str, in_use))}, but the job has trained with "
                f"{' and '.join(map(str, lacking))}, so some items would be trained twice and others never\n{_HINT}. "
                f"To change them on purpose, call {' and '.join(each.call() for each in lacking)} before you make "
                "the new sampler"
            )
        step.submit(_ARGUMENTS, np.array(_to_numbers(in_use), np.int64), "max")
        if any(contents := [each.content for each in in_use]):
            step.submit(_CONTENTS, np.array(contents, np.int64), "max")
        for arguments in in_use:
            step.submit(f"torch/{arguments}", np.empty(0, np.int64), "max")
        if self._follows_finished_loops():
            self._finished_loops.submit(step)
        turns = self.turns if self.turns.count > 1 else Turns()
        turns.note(yielded_by)
        step.submit(_TURNS, turns.to_array(max(step.samples, default=-1) + 1), "max")

    def apply(self, update: Update) -> None:
        if _ARGUMENTS not in update:
            return
        contents = update[_CONTENTS].tolist() if _CONTENTS in update else []
        in_use = _from_numbers(update[_ARGUMENTS].tolist(), contents)
        self._places, self._of_job = submitted_places(update) or (self._places, self._of_job)
        if _TURNS in update:
            self._places.apply(*Turns.from_array(update[_TURNS]), in_use, self._of_job)
        self.turns = Turns(self.turns.count)
        self._of_job = in_use

    def state_entries(self) -> dict[str, Any]:
        """A job that has used no sampler has no entry."""
        lists = {"sampler": _to_numbers(self._of_job), "sampler_data": [each.content for each in self._of_job]}
        entries: dict[str, Any] = {name: numbers for name, numbers in lists.items() if any(numbers)}
        if self._places.end:
            entries["places"] = self._places.to_state()
        if len(self._places.past.rows):
            entries["past_turns"] = self._places.past.rows
        return entries

    def load_entries(self, state: dict[str, Any]) -> None:
        self._of_job = _from_numbers(state.get("sampler", []), state.get("sampler_data", []))
        end, rows = state.get("places", (0, ()))
        self._places = Places(end, rows, state.get("past_turns", ()))


def _to_numbers(samplers: list[SamplerArguments]) -> list[int]:
    return [number for each in samplers for number in (each.size, each.seed, each.shuffle)]


def _from_numbers(numbers: list[Any], contents: list[int]) -> list[SamplerArguments]:
    return list(map(SamplerArguments, numbers[::3], numbers[1::3], numbers[2::3], contents or [0] * len(numbers)))


def handle_sampler_mismatch(error: MismatchError) -> None:
    """If the samplers differ, the error gets a hint, and a worker that it ends is not restarted."""
    if error.tensor.lower().startswith(_ARGUMENTS):
        note_wrong_arguments()
        error.args = (f"{error}\n{_HINT}", *error.args[1:])
