"""Notices a loop that was written to step each optimizer after its own loss, as a GAN's is.

Here all optimizers are stepped at the end of the step. A generator's loss would then train the discriminator too, and a
`zero_grad` between the two losses would drop a gradient that the plain loop had used by then.

A generator's loss runs through the discriminator, so backward reaches the discriminator first or the generator last. A
pass that begins in a head and ends in a trunk is different: it is meant to train the trunk, which has other losses too.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import torch

from .._errors import UsageError, wrong_program

_MOST_PATTERNS = 16
"""A loop that freezes layers at random has a new pattern in every step."""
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

    def leaks_into(self, own: "_Pass") -> bool:
        """Whether it runs through the optimizers of the other pass, on its way to further ones."""
        return own.reached < self.reached and (self.first in own.reached or self.last not in own.reached)


@dataclass(slots=True)
class _Pattern:
    """What has been seen in the steps in which one set of parameters was frozen."""

    kinds: dict[int, set[_Pass]] = field(default_factory=lambda: defaultdict(set))
    """For each parameter, the passes that have added to its gradient."""
    has_returned: bool = False
    """Whether the loop has left this pattern and come back to it."""


class Passes:
    """Which backward passes have reached which optimizers. Parameters and optimizers are known by their indices."""

    def __init__(self, owners: Sequence[int]) -> None:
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
        for parameter, numbers in self._added.items():
            pattern.kinds[parameter].update(passes[number] for number in numbers)
            kinds = pattern.kinds[parameter].union(*(each.kinds[parameter] for each in recurring))
            if others := [wide.reached - own.reached for wide in kinds for own in kinds if wide.leaks_into(own)]:
                raise wrong_program(
                    f"optimizer {self._owners[parameter]} has a loss of its own, and the backward() for optimizer "
                    f"{min(others[0])} has also added to its gradients\n{_HINT}"
                )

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
