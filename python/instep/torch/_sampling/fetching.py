"""One iterator of a `DataLoader`, and the positions in each batch that it is working on."""

import threading
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple


class Order(NamedTuple):
    label: list[int]
    items: list[Any]


Guess = Callable[[int], Order]
"""Returns this worker's batch so many steps after the present one."""


class Orders(Iterator[list[Any]]):
    """What the loader iterates over. It may do so in a thread of its own, and at any moment.

    The job may be read only while the loop waits in `fetch`, so that leaves some orders for such a thread.
    """

    def __init__(self, padding: int) -> None:
        """`padding` is any index that the data set has."""
        self._padding = padding
        self._lock = threading.Lock()
        self._given: deque[list[int]] = deque()
        self._awaited: tuple[list[int], Guess] | None = None
        self._spares: deque[Order] = deque()
        self._asked_meanwhile = self._most_asked = 0
        self.is_closed = False

    def __next__(self) -> list[Any]:
        with self._lock:
            if self.is_closed:
                raise StopIteration
            if self._awaited is None:
                self._asked_meanwhile += 1
                order = self._spares.popleft() if self._spares else Order([], [])
            else:
                label, guess = self._awaited
                order = guess(len(self._given) - self._given.index(label) if label in self._given else 0)
            self._given.append(order.label)
        # A loader can't collate nothing, so an empty batch is padded with an item that nobody sees.
        return order.items or [self._padding]

    def fetch(self, label: list[int], guess: Guess, next_batch: Callable[[], Any]) -> Any:
        """Returns the batch with this label, and drops those before it."""
        with self._lock:
            self._awaited = label, guess
            self._most_asked, self._asked_meanwhile = max(self._most_asked, self._asked_meanwhile), 0
        while True:
            try:
                batch = next_batch()
            except BaseException:
                # Nothing says whether the loader has used an order up.
                self.is_closed = True
                raise
            with self._lock:
                if self._given.popleft() == label:
                    first = len(self._given) + 1
                    self._awaited, self._spares = None, deque(map(guess, range(first, first + self._most_asked)))
                    return batch
