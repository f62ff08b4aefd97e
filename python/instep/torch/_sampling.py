"""The arguments of the job's `Sampler`. With two sets of them, a pass would take some items twice and miss others.

Each step submits them in a tensor's name, so members that differ get a mismatch. The state has those of the last step
that used a sampler, so a resumed program is compared too. See journal/bugs/samplers-differ.md.
"""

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
    def __init__(self) -> None:
        self._of_job: SamplerArguments | None = None
        self._made: set[SamplerArguments] = set()
        self.default: SamplerArguments | None = None
        """For steps that no sampler yields: the newest sampler, unless one has begun a loop since it was made."""

    def note_made(self, arguments: SamplerArguments) -> None:
        self._made.add(arguments)
        self.default = arguments

    def submit(self, step: Step, arguments: SamplerArguments | None) -> None:
        """A program may go on to another sampler if it has made the job's too, which shows that the change is meant."""
        arguments = arguments or self.default
        if arguments is None:
            return
        if self._of_job is not None and self._of_job not in self._made:
            note_wrong_arguments()
            raise StateMismatch(
                f"this worker has {arguments}, but the job has trained with {self._of_job}, so some items would be "
                f"trained twice and others never\n{_HINT}. "
                f"To change them on purpose, call {self._of_job} before you make the new sampler"
            )
        step.submit(_ARGUMENTS, np.array(arguments, np.int64), "max")
        step.submit(f"torch/{arguments}", np.empty(0, np.int64), "max")

    def apply(self, update: Update) -> None:
        if _ARGUMENTS in update:
            self._of_job = SamplerArguments(*update[_ARGUMENTS].tolist())

    def state_entries(self) -> dict[str, Any]:
        """A job that has used no sampler has no entry."""
        return {} if self._of_job is None else {"sampler": list(self._of_job)}

    def load_entries(self, state: dict[str, Any]) -> None:
        self._of_job = SamplerArguments(*state["sampler"]) if "sampler" in state else None


def handle_sampler_mismatch(error: MismatchError) -> None:
    """If the samplers differ, the error gets a hint, and a worker that it ends is not restarted."""
    if error.tensor.lower().startswith(_ARGUMENTS):
        note_wrong_arguments()
        error.args = (f"{error}\n{_HINT}", *error.args[1:])
