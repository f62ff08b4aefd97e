"""Each module's `training`, dropout rate and momentum, which a loop may set once and a worker may therefore miss.

A step submits the settings that were not as the code outside the loops had left them when it began. The loop has then
changed them and not put them back. A worker that has missed steps takes those values. No other worker is touched.

A first change is known only with the next step, since the loop may still put the old value back after `advance`. So is
a change after `advance`. A worker that has come back just then follows those that made the change, one step later.
Other attributes are left alone, because modules also keep caches and each worker's statistics in them.
"""

import contextlib
import math
import zlib
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

from .._tensors import Array

_NAMES = "training p momentum dropout dropout_p dropout_rate drop_prob drop_rate attention_dropout".split()
_NOTHING = -math.inf
"""Submitted for a setting that the loop has left alone. The maximum over the workers is taken."""
_PUT_BACK = -1e300
"""Submitted for one that the loop has changed, and that has its value from outside the loops again."""


class Settings:
    def __init__(self, model: torch.nn.Module) -> None:
        found = {
            f"{path}.{name}": (module, name)
            for path, module in sorted(model.named_modules(), key=lambda item: item[0])
            for name in _NAMES
            if isinstance(vars(module).get(name), int | float)
        }
        self._places = list(found.values())
        self._own_layout = len(found), zlib.crc32("\n".join(found).encode())
        self._layout = self._own_layout
        """The job's. A worker whose model has other modules takes no part."""
        self._jobs: dict[int, float] = {}
        """By index, each setting that any step has submitted, with what the last step submitted."""
        self._outside = self._read()
        """The values that the code outside the loops has set. Every worker runs that code, however late it joins."""
        self._after_loop = self._found = self._outside
        self._used: Array | None = None
        self._is_own = np.zeros(len(found), bool)
        """Whether this worker's loop has changed the setting since it last caught up."""
        self._from_callback: dict[int, float] = {}
        """What the last call of `on_apply` has changed, which is newer than what its step submitted."""
        self._last_step = 0
        self._has_missed_steps = False
        self._is_in_loop = False
        """Whether it has begun a step since the code outside the loops last ran."""

    def state_dict(self) -> dict[str, Any]:
        return {"layout": self._layout, "values": dict(sorted(self._jobs.items()))}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._layout, self._jobs = tuple(state["layout"]), dict(state["values"])
        self._from_callback = {}

    def begin_loop(self) -> None:
        live, self._is_in_loop = self._read(), False
        self._outside = np.where(live != self._after_loop, live, self._outside)
        self._is_own &= live == self._after_loop

    def end_loop(self, applied: int | None = None) -> None:
        """With `applied`, the loop has ended at that step, and the code after it must find the job's values."""
        if applied is not None and applied != self._last_step:
            self._catch_up()
            self._last_step = applied
        self._after_loop = self._read()

    def begin_step(self, step: int) -> None:
        if step not in (self._last_step, self._last_step + 1):
            self._catch_up()
        elif self._is_in_loop:
            self._is_own |= self._read() != self._found
            if self._has_missed_steps and step != self._last_step:
                self._follow(~self._is_own & (self._trained_with() == self._found))
        self._last_step, self._is_in_loop = step, True
        self._found, self._used = self._read(), None

    def note_gradient(self) -> None:
        """The step submits the values that it has trained with, and not those of an evaluation that follows."""
        if self._used is None:
            self._used = self._read()

    def to_submit(self) -> Array:
        """Two rows. The first counts before the second, and has what this worker's own loop has changed."""
        if self._layout != self._own_layout:
            return np.full((2, self._layout[0]), _NOTHING)
        values = np.where(self._found != self._outside, self._trained_with(), _NOTHING)
        return np.stack([np.where(self._is_own, np.maximum(values, _PUT_BACK), _NOTHING), values])

    def apply(self, rows: Array) -> None:
        values = np.where(rows[0] == _NOTHING, rows[1], rows[0])
        values[values == _PUT_BACK] = _NOTHING
        indices = {*self._jobs, *np.flatnonzero(values != _NOTHING).tolist()}
        self._jobs = {index: float(values[index]) for index in indices}

    @contextlib.contextmanager
    def watching(self, step: int) -> Iterator[None]:
        """Notes what `on_apply` changes in a step that this worker has missed. It is shown that step's values."""
        if step == self._last_step or self._layout != self._own_layout:
            yield
            return
        own = self._read()
        self._write(self._jobs)
        before = self._read()
        yield
        after = self._read()
        self._from_callback = {index: after[index] for index in np.flatnonzero(after != before).tolist()}
        self._write(dict(enumerate(own)))

    def _catch_up(self) -> None:
        self._has_missed_steps = True
        self._is_own[:] = False
        self._follow(~self._is_own)
        self._write(self._from_callback)
        self._from_callback = {}

    def _follow(self, which: Array) -> None:
        if self._layout == self._own_layout:
            jobs = {index: value for index, value in self._jobs.items() if which[index]}
            self._write({index: self._outside[index] if it == _NOTHING else it for index, it in jobs.items()})

    def _trained_with(self) -> Array:
        return self._found if self._used is None else self._used

    def _read(self) -> Array:
        values = (vars(module).get(name) for module, name in self._places)
        numbers = np.array([each if isinstance(each, int | float) else _NOTHING for each in values], np.float64)
        return np.where(np.isfinite(numbers), numbers, _NOTHING)

    def _write(self, values: dict[int, float]) -> None:
        for index, value in values.items():
            module, name = self._places[index]
            old = vars(module).get(name)
            if value != _NOTHING and isinstance(old, int | float) and old != value:
                vars(module)[name] = bool(value) if isinstance(old, bool) else float(value)
