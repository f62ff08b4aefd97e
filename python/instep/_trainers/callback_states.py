"""The callbacks' state, which the writer submits with each step.

| a worker that | loads |
| --- | --- |
| has missed the step | all of it |
| has taken the step | only entries that the writer has changed and it has not, such as a count of uploads |
| has submitted it | nothing |

A callback expects `load_state_dict` only at its start, so any other load could spoil what it keeps.
"""

import base64
import warnings
from collections.abc import Callable, Iterable
from typing import Any

from . import pickles

States = dict[str, dict[Any, Any]]
"""Each callback's entries, by its name."""
_Digests = dict[tuple[str, object], bytes | None]


def _digests(states: States) -> _Digests:
    return {(name, key): pickles.digest(value) for name, state in states.items() for key, value in state.items()}


def _only(entries: Iterable[tuple[str, object]], states: States) -> States:
    chosen: States = {}
    for name, key in entries:
        chosen.setdefault(name, {})[key] = states[name][key]
    return chosen


class CallbackStates:
    def __init__(self, read: Callable[[], States], load: Callable[[States], None]) -> None:
        """`load` gets the entries that are to be replaced."""
        self._read = read
        self._load = load
        self._noted: _Digests = {}
        """This worker's entries in its last attempt."""
        self._own: _Digests = {}
        self._jobs: _Digests = {}
        """This worker's and the job's entries in the last step that it has followed."""
        self._jobs_text = ""
        self._dumped: _Digests | None = None
        self._text = ""
        self._caught_up: str | None = None
        """The text that it has just loaded whole."""

    def note(self) -> None:
        """Every member calls this when the writer calls `to_text`."""
        self._noted = _digests(self._read())

    def to_text(self) -> str:
        # Most steps change nothing, and `torch.save` is slow.
        if self._noted != self._dumped:
            self._text = base64.b64encode(pickles.dump(self._read())).decode()
            self._dumped = dict(self._noted)
        return self._text

    def follow(self, text: str, *, has_missed: bool) -> None:
        before, self._own = self._own, dict(self._noted)
        if not has_missed and text == self._text and self._dumped == self._own:
            self._jobs, self._jobs_text = dict(self._own), text
        if not has_missed and text == self._jobs_text:
            return
        unknown: list[str] = []
        states = pickles.load(base64.b64decode(text), unknown)
        if unknown:
            warnings.warn(f"a callback's saved {unknown[0]} can't be loaded, so that entry is left out", stacklevel=1)
        jobs = _digests(states)

        def is_due(entry: tuple[str, object]) -> bool:
            is_writers = self._jobs.get(entry) != jobs[entry] != self._own.get(entry) == before.get(entry)
            return jobs[entry] is not None and (has_missed or is_writers)

        due = _only(filter(is_due, jobs), states)
        self._jobs, self._jobs_text = jobs, text
        if has_missed:
            self._caught_up = text
            self._load(due)
        else:
            self._replace(due)

    def after_first_hooks(self) -> None:
        """Undoes what those of the training and the epoch have done after a catch-up, since the job has it already.

        Before them, a callback may have no state to read.
        """
        text, self._caught_up = self._caught_up, None
        if text:
            self._own = _digests(self._read())
        if text and (changed := [it for it, digest in self._jobs.items() if digest and digest != self._own.get(it)]):
            self._replace(_only(changed, pickles.load(base64.b64decode(text))))

    def _replace(self, due: States) -> None:
        if entries := list(_digests(due)):
            self._load(due)
            now = _digests(self._read())
            self._own |= {entry: now.get(entry) for entry in entries}
