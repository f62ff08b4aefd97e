"""Which parameters `on_apply` has frozen or thawed. A worker that loads a later snapshot never ran that call."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch


class Freezing:
    """Holds only the changes, so that a job can still be started again with other parameters frozen."""

    def __init__(self, parameters: dict[str, torch.nn.Parameter]) -> None:
        self._parameters = parameters
        self._initial = self._live()
        self._changes: dict[str, bool] = {}

    def _live(self) -> dict[str, bool]:
        return {name: parameter.requires_grad for name, parameter in self._parameters.items()}

    def _set(self, flags: dict[str, bool]) -> None:
        for name, flag in flags.items():
            self._parameters[name].requires_grad_(flag)

    def state_dict(self) -> dict[str, Any]:
        return dict(self._changes)

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._set({name: self._initial[name] for name in self._changes} | state)
        self._changes = dict(state)

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """The callback is shown the job's flags, since the loop's own differ on a worker that only replays."""
        loops, jobs = self._live(), self._initial | self._changes
        self._set(jobs)
        yield
        changed = {name: flag for name, flag in self._live().items() if flag != jobs[name]}
        self._changes = dict(sorted((self._changes | changed).items()))
        self._set(loops | changed)
