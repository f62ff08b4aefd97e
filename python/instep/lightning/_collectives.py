"""The strategy's collectives while a batch is computed.

Under DDP all ranks make such a call at once. A worker computes several ranks' batches in turn, so it can't wait for
them. It gets its own value back, which is right if all have the same, and the step is refused if they have not, or if
it is a sum. What follows a backward pass can't change the gradients, so there the workers do exchange their values.
"""

import collections
from collections.abc import Callable
from typing import Any

from .._trainers import pickles
from .._trainers.loader import unsupported
from .._trainers.members import call_site

SUM = "sum"
"""The method's name for a `reduce` that adds."""


class BatchCollectives:
    def __init__(self) -> None:
        self._digests: dict[str, list[str]] = {}
        """Of the values that this worker's batches have given to each call of the attempt."""
        self._calls: collections.Counter[str] = collections.Counter()
        self._turn = 0

    def has_calls(self) -> bool:
        return bool(self._digests)

    def begin_attempt(self) -> None:
        self._digests = {}

    def begin_batch(self, turn: int) -> None:
        """The ranks of DDP would compute the batches of one `turn` together."""
        self._turn = turn
        self._calls.clear()

    def note(self, method: str, value: object) -> None:
        self._calls[site := call_site()] += 1
        name = f"{method} {self._turn} {self._calls[site]} {site}"
        self._digests.setdefault(name, []).append((pickles.digest(value) or b"").hex())

    def check(self, gather: Callable[[object], list[Any]]) -> None:
        parts = gather(self._digests) if self._digests else []
        for name in self._digests:
            digests = [digest for part in parts for digest in part.get(name, ())]
            if name.startswith(SUM) and len(digests) > 1:
                raise unsupported(
                    "strategy.reduce with a sum over a step's batches",
                    "a worker computes several ranks' batches in turn, so none can wait for the others. A step has "
                    "global_batch samples. Log a sum with self.log(..., reduce_fx='sum')",
                )
            if len(set(digests)) > 1:
                raise unsupported(
                    f"strategy.{name.split()[0]} of values that differ among a step's batches",
                    "a worker computes several ranks' batches in turn, so none can wait for the others. Divide a loss "
                    "by its own batch's count, derive a shared choice from global_step, and log with self.log",
                )
