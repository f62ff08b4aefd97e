"""The arguments of the job's `Sampler`. With two sets of them, a pass would take some items twice and miss others.

Each step submits them in a tensor's name, so members that differ get a mismatch. The state has those of the last step
that used a sampler, so a resumed program is compared too. See journal/bugs/samplers-differ.md.
"""

import weakref
from typing import Any, NamedTuple

import numpy as np

from .._errors import MismatchError, StateMismatch
from .._native import note_wrong_arguments
from .._replica import Update
from .._step import Step

_ARGUMENTS = "torch/sampler"
_HINT = "hint: give the sampler the same arguments on every worker and in every run, and don't add a rank to the seed"


class SamplerArguments(NamedTuple):
    size: int
    seed: int
    shuffle: bool

    def __str__(self) -> str:
        return f"Sampler(job, {self.size}, {f'seed={self.seed}' if self.shuffle else 'shuffle=False'})"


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

    def note_made(self, sampler: object, arguments: SamplerArguments) -> None:
        self._made.add(arguments)
        if self._is_group_closed:
            self._group, self._is_group_closed = [], False
        self._group.append((weakref.ref(sampler), arguments))

    def close_group(self) -> None:
        """A sampler that the program has replaced by now doesn't count."""
        if not self._is_group_closed:
            self._group[:-1] = [(sampler, each) for sampler, each in self._group[:-1] if sampler() is not None]
            self._is_group_closed = True

    def submit(self, step: Step, yielded_by: SamplerArguments | None) -> None:
        """A program may go on to another sampler if it has made the job's too, which shows that the change is meant."""
        self.close_group()
        in_use = sorted({each for _, each in self._group} | ({yielded_by} if yielded_by else set()))
        if not in_use:
            return
        if lacking := " and ".join(str(each) for each in self._of_job if each not in self._made):
            note_wrong_arguments()
            raise StateMismatch(
                f"this worker has {' and '.join(map(str, in_use))}, but the job has trained with {lacking}, so some "
                f"items would be trained twice and others never\n{_HINT}. "
                f"To change them on purpose, call {lacking} before you make the new sampler"
            )
        step.submit(_ARGUMENTS, np.array(in_use, np.int64).ravel(), "max")
        for arguments in in_use:
            step.submit(f"torch/{arguments}", np.empty(0, np.int64), "max")

    def apply(self, update: Update) -> None:
        if _ARGUMENTS in update:
            self._of_job = _from_numbers(update[_ARGUMENTS].tolist())

    def state_entries(self) -> dict[str, Any]:
        """A job that has used no sampler has no entry."""
        return {"sampler": [number for each in self._of_job for number in each]} if self._of_job else {}

    def load_entries(self, state: dict[str, Any]) -> None:
        self._of_job = _from_numbers(state.get("sampler", []))


def _from_numbers(numbers: list[Any]) -> list[SamplerArguments]:
    return list(map(SamplerArguments, numbers[::3], numbers[1::3], numbers[2::3]))


def handle_sampler_mismatch(error: MismatchError) -> None:
    """If the samplers differ, the error gets a hint, and a worker that it ends is not restarted."""
    if error.tensor.lower().startswith(_ARGUMENTS):
        note_wrong_arguments()
        error.args = (f"{error}\n{_HINT}", *error.args[1:])
