"""A program's broadcasts after a step.

A worker that joins for a later attempt at the next step calls those hooks alone. The leader may have forgotten the
values by then, as when their writer was lost, so the members that have them offer them again.
"""

from collections.abc import Callable
from typing import Any

from . import pickles
from .members import Members

Offer = tuple[bool, Any]
"""Whether it is the writer's value, and that value."""


class Broadcasts:
    def __init__(self, members: Members) -> None:
        self._members = members
        self._step = 0
        self._epoch = 0
        """That of the membership."""
        self._received: list[tuple[str, bytes]] = []

    def begin_attempt(self, step: int, epoch: int) -> None:
        if step != self._step:
            self._received.clear()
        is_new_membership, self._step, self._epoch = epoch != self._epoch, step, epoch
        for name, offer in self._received if is_new_membership else ():
            self._exchange_again(name, lambda offer=offer: pickles.load(offer))  # type: ignore[misc]

    def exchange(self, name: str, offer: Callable[[], Offer]) -> Offer:
        received: Offer = self._members.broadcast(name, offer)
        if not received[0]:
            received = self._exchange_again(name, offer)
        self._received.append((name, pickles.dump(received)))
        return received

    def _exchange_again(self, name: str, offer: Callable[[], Offer]) -> Any:
        return self._members.broadcast(f"again in {self._epoch} {name}", offer)
