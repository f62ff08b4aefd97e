"""A trainer's own bookkeeping as a part of the job's state, so that a joiner has the same logs and counters.

Callbacks run in the loop, which a replay skips. So the worker of rank 0 submits what they have changed with each step.
"""

import json
import zlib
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from .._arrays.tensors import Array
from .._errors import UsageError
from .._replica import Update
from ..torch import Step

_CHANGES = "trainer/notes"
"""The length of the compressed changes, and then their bytes if they fit."""
_SUMS = "trainer/sums"
_MAXIMA = "trainer/maxima"
_LOSSES = "trainer/losses"
_FIRST_WORDS = 1024
_MOST_BYTES = 1 << 20


def to_json(value: object) -> str:
    return json.dumps(value, default=lambda other: other.tolist() if hasattr(other, "tolist") else str(other))


class Numbers(NamedTuple):
    """One member's part of what is reduced over all in a step."""

    sums: Sequence[float]
    maxima: Sequence[float] = ()
    losses: Sequence[float] = ()
    """Each batch's loss at its place in the step. They are added up too, but kept only if one is not finite."""


class Notes:
    def __init__(self) -> None:
        self.latest: dict[str, str] = {}
        self.sums: Array = np.zeros(0)
        """The last step's reduced `Numbers`: the sums, the maxima, and any losses that are kept."""
        self.grad_norm: float | None = None
        self.is_complete = True
        """Whether the last step had room for all changes. If not, the next has."""
        self._words = _FIRST_WORDS
        self._history = b""
        """One line of JSON for each entry."""
        self._entries = 0

    def history(self, start: int) -> list[Any]:
        """The entries from this index on."""
        count = self._entries - start
        return list(map(json.loads, self._history.rsplit(b"\n", count)[1:])) if count > 0 else []

    def __len__(self) -> int:
        return self._entries

    def submit(self, step: Step, numbers: Numbers, latest: Mapping[str, str] | None, history: Sequence[object]) -> None:
        """Exactly one member gives `latest` and `history`."""
        # A checkpoint changes most entries at once, and a job that resumes in the next step needs them.
        words = np.zeros(self._words + min(sum(map(len, self.latest.values())), _MOST_BYTES) // 4, np.int32)
        if latest is not None:
            changed = {name: text for name, text in latest.items() if self.latest.get(name) != text}
            data = zlib.compress(json.dumps([changed, list(map(to_json, history[self._entries :]))]).encode(), 1)
            if len(data) > _MOST_BYTES:
                raise UsageError(
                    "the callbacks' state and the new logs take more than a mebibyte, which no step can carry\n"
                    "hint: keep tensors out of a callback's state. An average of the weights needs instep.torch.join"
                )
            words[0] = len(data)
            if len(data) <= words[1:].nbytes:
                words[1:].view(np.uint8)[: len(data)] = np.frombuffer(data, np.uint8)
        step.submit(_CHANGES, words, "sum")
        step.submit(_SUMS, np.array(numbers.sums, np.float64), "sum")
        if numbers.maxima:
            step.submit(_MAXIMA, np.array(numbers.maxima, np.float64), "max")
        if numbers.losses:
            step.submit(_LOSSES, np.array(numbers.losses, np.float64), "sum")

    def apply(self, update: Update) -> None:
        words = update[_CHANGES]
        self.sums = np.concatenate([update[name] for name in (_SUMS, _MAXIMA) if name in update])
        if _LOSSES in update and not np.isfinite(update[_LOSSES]).all():
            self.sums = np.concatenate([self.sums, update[_LOSSES]])
        self.is_complete = int(words[0]) <= words[1:].nbytes
        if not self.is_complete:
            self._words = int(words[0]) // 2
            return
        changed, entries = json.loads(zlib.decompress(words[1:].tobytes()[: words[0]]))
        self.latest = self.latest | changed
        self._history += "".join(f"\n{entry}" for entry in entries).encode()
        self._entries += len(entries)

    def state_dict(self) -> dict[str, Any]:
        return dict(vars(self))

    def load_state_dict(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
