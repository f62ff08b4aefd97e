"""Notices a loop that was written to step each optimizer after its own loss, as a GAN's is.

Here all optimizers are stepped at the end of the step. A generator's loss would then train the discriminator too, and a
`zero_grad` between the two losses would drop a gradient that the plain loop had used by then.

A generator's loss runs through the discriminator, so backward reaches the discriminator first or the generator last. A
pass that begins in a head and ends in a trunk is different: it is meant to train the trunk, which has other losses too.

The mistake shows only after several steps, so the state has a summary of them for a process that was not there.
"""

import functools
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import torch

from ..._arrays.tensors import Array
from ..._errors import UsageError, wrong_program

_MOST_PATTERNS = 16
"""A loop that freezes layers at random has a new pattern in every step."""
_MOST_OPTIMIZERS = 30
_ALL_BITS = (1 << _MOST_OPTIMIZERS + 1) - 1
"""A set of optimizers is submitted as this number less a bit for each, so that the maximum is a smallest set."""
_HINT = (
    "hint: every optimizer is stepped in advance(). If this is a GAN, freeze the discriminator with "
    "requires_grad_(False) while the generator's loss is computed, and take zero_grad() out of the loop. If it is "
    "meant, pass shared_losses=True to join()"
)


class _Pass(NamedTuple):
    """The optimizers that a backward pass has reached, and those of its first and its last gradient."""

    reached: frozenset[int]
    first: int
    last: int

    def leaks_into(self, own: frozenset[int]) -> bool:
        """Whether it runs through the optimizers that another pass has reached, on its way to further ones."""
        return own < self.reached and (self.first in own or self.last not in own)


@dataclass(slots=True)
class _Pattern:
    """What has been seen in the steps in which one set of parameters was frozen."""

    kinds: dict[int, set[_Pass]] = field(default_factory=lambda: defaultdict(set))
    """For each parameter, the passes that have added to its gradient."""
    has_returned: bool = False
    """Whether the loop has left this pattern and come back to it."""


class _Summary(NamedTuple):
    """What the members have submitted in the steps with one pattern."""

    thawed: list[int]
    narrowest: list[int]
    """For each parameter, a smallest set of optimizers that a pass through it has reached, or 0. See `_ALL_BITS`."""
    has_returned: bool


class History:
    """The job's narrowest passes. The wider ones are the mistake, and must not be held against a mended program."""

    def __init__(self) -> None:
        self._summaries: list[_Summary] = []
        """The newest last."""

    def record(self, rows: Array) -> None:
        """Takes the maximum of the members' `Passes.to_submit`."""
        if rows.any():
            old = self._find(rows[0].tolist())
            new = old._replace(narrowest=np.maximum(old.narrowest, rows[1]).tolist())
            others = [each for each in self._summaries if each.thawed != new.thawed]
            self._summaries = [*others, new][-_MOST_PATTERNS:]

    def narrowest(self, thawed: list[bool]) -> list[set[int]]:
        """For each parameter, the encoded sets that a step with these flags is to be compared with."""
        same = self._find(list(map(int, thawed)))
        recurring = [each for each in self._summaries if each.has_returned and same.has_returned]
        return [set(codes) - {0} for codes in zip(*(each.narrowest for each in (same, *recurring)), strict=True)]

    def _find(self, thawed: list[int]) -> _Summary:
        for each in self._summaries:
            if each.thawed == thawed:
                return each._replace(has_returned=each.has_returned or each is not self._summaries[-1])
        return _Summary(thawed, [0] * len(thawed), has_returned=False)

    def state_dict(self) -> Array:
        return np.array([[*each.thawed, *each.narrowest, each.has_returned] for each in self._summaries], np.int32)

    def load_state_dict(self, state: Array) -> None:
        half = state.shape[-1] // 2
        self._summaries = [_Summary(row[:half], row[half:-1], bool(row[-1])) for row in state.tolist()]


class Passes:
    """Which backward passes have reached which optimizers. Parameters and optimizers are known by their indices."""

    def __init__(self, owners: Sequence[int], history: History) -> None:
        self._history = history
        self._owners = owners
        self._reached: dict[int, list[int]] = defaultdict(list)
        """For each pass of this step, the optimizer of each gradient, in their order."""
        self._added: dict[int, set[int]] = defaultdict(set)
        """For each parameter, the passes that its gradient is the sum of."""
        self._patterns: dict[bytes, _Pattern] = {}
        """By the parameters' `requires_grad`, the newest last."""

    def end_step(self) -> None:
        self._reached.clear()
        self._added.clear()

    def note_gradient(self, parameter: int) -> None:
        """Called from a hook."""
        number = torch._C._current_graph_task_id()
        self._reached[number].append(self._owners[parameter])
        self._added[parameter].add(number)

    def note_cleared(self, parameter: int) -> None:
        self._added.pop(parameter, None)

    def check(self, thawed: list[bool]) -> None:
        """Raises `UsageError` if a pass was cleared away, or an optimizer has both a loss of its own and another's."""
        if self._added and self._reached.keys() - set().union(*self._added.values()):
            raise UsageError(f"the gradients of one backward() were cleared before any optimizer used them\n{_HINT}")
        pattern = self._enter(bytes(thawed))
        # After a thaw, the same loss reaches more optimizers. Only flags that go back and forth are a GAN's two steps.
        recurring = [each for each in self._patterns.values() if each.has_returned and pattern.has_returned]
        passes = {number: _Pass(frozenset(order), order[0], order[-1]) for number, order in self._reached.items()}
        narrowest = self._history.narrowest(thawed)
        for parameter, numbers in self._added.items():
            present = {passes[number] for number in numbers}
            pattern.kinds[parameter].update(present)
            kinds = pattern.kinds[parameter].union(*(each.kinds[parameter] for each in recurring))
            pairs = [(wide, own.reached) for wide in kinds for own in kinds]
            pairs += [(wide, _decoded(code)) for wide in present for code in narrowest[parameter]]
            if others := [wide.reached - own for wide, own in pairs if wide.leaks_into(own)]:
                raise wrong_program(
                    f"optimizer {self._owners[parameter]} has a loss of its own, and the backward() for optimizer "
                    f"{min(others[0])} has also added to its gradients\n{_HINT}"
                )

    def check_none_is_shared(self) -> None:
        """Raises `UsageError` if one pass has given gradients to several optimizers.

        A GAN that neither freezes nor detaches has the same passes as a model with an optimizer for each kind of layer.
        """
        trained: dict[int, set[int]] = defaultdict(set)
        for parameter, numbers in self._added.items():
            for number in numbers:
                trained[number].add(self._owners[parameter])
        for first, *others in map(sorted, trained.values()):
            if others:
                raise wrong_program(
                    f"one backward() has given gradients to optimizers {first} and {others[0]}, and all are stepped in "
                    "advance()\nhint: if they train parts of one model on the same losses, as Muon and AdamW do, pass "
                    "shared_losses=False to join(). If one also has a loss of its own, pass shared_losses=True. In a "
                    "GAN, detach the generator's output for the discriminator's loss, and freeze the discriminator "
                    "for the generator's"
                )

    def to_submit(self, thawed: list[bool]) -> Array:
        """Two rows with an entry for each parameter, as in `_Summary`. They are zeros if there has been no pass."""
        rows = np.zeros((2, len(thawed)), np.int32)
        if self._added and max(self._owners) < _MOST_OPTIMIZERS:
            codes = {number: _encoded(set(order)) for number, order in self._reached.items()}
            rows[0] = thawed
            for parameter, numbers in self._added.items():
                rows[1, parameter] = max(codes[number] for number in numbers)
        return rows

    def _enter(self, flags: bytes) -> _Pattern:
        is_current = next(reversed(self._patterns), None) == flags
        pattern = self._patterns.pop(flags, None)
        if pattern is None:
            pattern = _Pattern()
        elif not is_current:
            pattern.has_returned = True
        self._patterns[flags] = pattern
        if len(self._patterns) > _MOST_PATTERNS:
            del self._patterns[next(iter(self._patterns))]
        return pattern


def _encoded(optimizers: set[int]) -> int:
    return _ALL_BITS - sum(1 << each for each in optimizers)


@functools.cache
def _decoded(code: int) -> frozenset[int]:
    return frozenset(each for each in range(_MOST_OPTIMIZERS) if not code >> each & 1)
