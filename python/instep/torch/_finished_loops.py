"""Where the samplers stood when a checkpoint was saved, worked out from the loops that end before `start_step`.

See journal/bugs/3103-checkpoint-in-a-second-samplers-pass.md.
"""

import json
import zlib
from typing import Any

import numpy as np

from .._beginning import BeginningFields
from .._replica import Update
from .._step import Step
from ._turns import Places, SamplerArguments, Turns

_PLACES = "torch/samplers before start_step"


class FinishedLoops:
    def __init__(self, beginning: BeginningFields) -> None:
        self.start_step, fresh, _, skipped = beginning
        self._skipped = sorted(skipped)
        self._dealt = fresh - sum(max(0, min(stop, fresh) - start) for start, stop in skipped)
        self.places = Places()
        self.in_use: list[SamplerArguments] = []

    def note(self, until: int, in_use: list[SamplerArguments], yielder: SamplerArguments | None) -> None:
        # If the steps were not of one size, nothing says where a loop has ended.
        if not (in_use and 0 < until <= self.start_step) or self._dealt % self.start_step:
            return
        if (end := self._position_after(until)) > self.places.end:
            turns = Turns()
            turns.note(yielder)
            self.places.apply(turns, end, in_use, self.in_use)
            self.in_use = in_use

    def _position_after(self, step: int) -> int:
        position = step * self._dealt // self.start_step
        for start, stop in self._skipped:
            if start < position:
                position += stop - start
        return position

    def submit(self, step: Step) -> None:
        """The first step takes them into the log. Members that have run other loops get a mismatch."""
        text = json.dumps([self.in_use, *self.places.to_state(), self.places.past.rows.tolist()]).encode()
        step.submit(_PLACES, np.frombuffer(text, np.uint8).astype(np.int32), "max")
        step.submit(f"{_PLACES} {zlib.crc32(text):08x}", np.empty(0, np.int64), "max")


def submitted_places(update: Update) -> tuple[Places, list[SamplerArguments]] | None:
    if _PLACES not in update:
        return None
    parts: list[Any] = json.loads(update[_PLACES].astype(np.uint8).tobytes())
    return Places(*parts[1:]), [SamplerArguments(*each) for each in parts[0]]
