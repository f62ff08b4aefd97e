"""Finds out whether the program's own `state_dict` saves a change: it does if undoing that changes what it returns."""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from .._state.places import Path, is_array
from .changes import Change
from .contents import checksum_of, samples_of

_Leaves = dict[Path, object]
_FAILED: Path = ("state_dict() has raised an error",)


def unsaved(changes: list[Change], saved: Callable[[], Any] | None) -> Iterator[Change]:
    """`saved` calls `state_dict`, if the program has one. Arrays are read in full only if samples show nothing."""
    if saved is None:
        yield from changes
        return
    sampled = _Probe(saved, samples_of)
    whole = _Probe(saved, lambda arrays: map(checksum_of, arrays))
    proved = _prove_together(changes, sampled)
    for index, change in enumerate(changes):
        if index not in proved and not sampled.effect_of([change]) and not whole.effect_of([change]):
            yield change


def _prove_together(changes: list[Change], probe: "_Probe") -> set[int]:
    """The indices of the changes on which alone some leaf depends. For 400 arrays this takes 18 calls, and not 400.

    For each bit of the indices, it undoes the changes that have the bit, and then those that lack it. A leaf that
    differs in just one of the two, for every bit, spells the index of its change.
    """
    bits = [1 << place for place in range((len(changes) - 1).bit_length())]
    if len(changes) <= 2 * len(bits) or not bits:
        return set()
    halves = []
    for bit in bits:
        with_bit = probe.effect_of(change for index, change in enumerate(changes) if index & bit)
        without = probe.effect_of(change for index, change in enumerate(changes) if not index & bit)
        halves.append((bit, with_bit, with_bit ^ without))
    leaves = set.intersection(*(in_just_one for _, _, in_just_one in halves))
    return {sum(bit for bit, with_bit, _ in halves if leaf in with_bit) for leaf in leaves}


class _Probe:
    def __init__(self, saved: Callable[[], Any], read_arrays: Callable[[Iterable[Any]], Iterable[object]]) -> None:
        self._saved, self._read_arrays = saved, read_arrays

    @functools.cached_property
    def _as_it_is(self) -> _Leaves:
        return self._read()

    def effect_of(self, changes: Iterable[Change]) -> set[Path]:
        """The leaves that differ while these changes are undone."""
        expected = self._as_it_is
        with contextlib.ExitStack() as stack:
            for change in changes:
                stack.enter_context(change.undone())
            try:
                found = self._read()
            except Exception:
                # It has read a part that now has a value which it can't use.
                return {_FAILED}
        return {path for path in expected.keys() | found.keys() if expected.get(path) != found.get(path)}

    def _read(self) -> _Leaves:
        leaves = dict(_leaves(self._saved(), ()))
        arrays = {path: value for path, value in leaves.items() if is_array(value)}
        digests = zip(arrays.items(), self._read_arrays(arrays.values()), strict=True)
        return leaves | {path: (tuple(value.shape), digest) for (path, value), digest in digests}


def _leaves(value: Any, path: Path) -> Iterator[tuple[Path, Any]]:
    if isinstance(value, dict | list | tuple):
        items = [(repr(key), item) for key, item in (value.items() if isinstance(value, dict) else enumerate(value))]
        yield path, [key for key, _ in items]
        for key, item in items:
            yield from _leaves(item, (*path, key))
    else:
        yield path, value if is_array(value) else repr(value)
