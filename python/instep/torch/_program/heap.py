"""Lists the process's objects, without reading the old ones again and again.

A process that has imported PyTorch has about a million objects, and to list them takes tenths of a second. So after one
full listing they are moved out of sight with `gc.freeze`, and later listings see only the newer ones. They come back
just before the next full collection, so the garbage collector frees exactly what it would have freed.
"""

import atexit
import gc
import itertools
import operator
import sys
from typing import Any, NamedTuple

_OLDEST_GENERATION = 2


class Listing(NamedTuple):
    objects: list[Any]
    is_full: bool
    """Otherwise it has those that were made since the last full listing, and perhaps some more."""


class Heap:
    _hiding: "Heap | None" = None
    """The one that has frozen the process's objects."""

    def __init__(self, oldest: object) -> None:
        """If the program has frozen objects itself, only those no older than `oldest` are sure to be seen."""
        self._oldest = oldest
        self._marker: list[None] | None = None
        """It is made after a full listing. While it can be seen, nothing newer has been frozen."""

    def list_objects(self) -> Listing:
        if Heap._hiding is not None and Heap._hiding is not self:
            Heap._hiding.close()
        objects = _visible_objects()
        if self._marker is not None and _has(objects, self._marker):
            return Listing(objects, is_full=False)
        if _has(objects, sys.modules):
            gc.freeze()
            Heap._hiding = self
            if _before_collection not in gc.callbacks:
                gc.callbacks.append(_before_collection)
        elif not _has(objects, self._oldest):
            # The program has frozen them, for good. Garbage among them would never be freed.
            Heap._hiding = None
            gc.unfreeze()
            gc.collect()
            objects = _visible_objects()
            gc.freeze()
        self._marker = []
        return Listing(objects, is_full=True)

    def close(self) -> None:
        self._reveal()
        if Heap._hiding is None and _before_collection in gc.callbacks:
            gc.callbacks.remove(_before_collection)

    def _reveal(self) -> None:
        if Heap._hiding is self:
            gc.unfreeze()
            Heap._hiding, self._marker = None, None


def _before_collection(phase: str, details: dict[str, int]) -> None:
    if details["generation"] == _OLDEST_GENERATION and Heap._hiding is not None:
        Heap._hiding._reveal()


@atexit.register
def _at_exit() -> None:
    """A job may never be closed, and a frozen object would not be finalized."""
    if Heap._hiding is not None:
        Heap._hiding.close()


def _visible_objects() -> list[Any]:
    """All that are not frozen, but for tuples.

    Another thread may still be building a tuple, and Python raises `SystemError` there if anything else refers to it.
    So the collector's list is made, read and dropped within one call of `list`, which runs no bytecode and therefore
    lets no other thread run.
    """
    objects: list[Any] = []
    # All three are lazy. The first and the last yield one `None` each.
    filling = map(objects.extend, itertools.starmap(gc.get_objects, [()]))
    wanted = itertools.compress(objects, map(operator.is_not, map(type, objects), itertools.repeat(tuple)))
    clearing = itertools.starmap(objects.clear, [()])
    found = list(itertools.chain(filling, wanted, clearing))
    # It has found itself too, and that cycle would keep every object alive.
    for position in list(itertools.compress(itertools.count(), map(operator.is_, found, itertools.repeat(found)))):
        found[position] = None
    return found


def _has(objects: list[Any], wanted: object) -> bool:
    return any(map(operator.is_, objects, itertools.repeat(wanted)))
