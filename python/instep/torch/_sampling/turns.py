"""Where each of a job's samplers stands in its passes, when they take turns at the job's positions.

A sampler begins a pass with its first step, and after another's turn it goes on where it stopped.
See journal/bugs/2402-second-set-of-shards-begins-in-mid-pass.md.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from ..._arrays.tensors import Array
from ..._state.data_orders import offset_of_passes
from ..._state.past_turns import PastTurns

_MOST_PLACES = 256
"""A program may make a sampler for each epoch. One that is forgotten begins a new pass if it returns."""


class SamplerArguments(NamedTuple):
    size: int
    seed: int
    shuffle: bool
    content: int = 0
    """A digest of the data, or 0 if the sampler doesn't know them."""

    def __str__(self) -> str:
        return self.call() + (f" of the data {self.content:08x}" if self.content else "")

    def call(self) -> str:
        return f"Sampler(job, {self.size}, {f'seed={self.seed}' if self.shuffle else 'shuffle=False'})"

    def may_be(self, other: "SamplerArguments") -> bool:
        return self == other or (self.call() == other.call() and not (self.content and other.content))


class EpochOrder(NamedTuple):
    """What a trainer has drawn from a sampler of the program's own."""

    epoch: int
    digest: int


_NOBODY = SamplerArguments(0, 0, False)
OF_INSTEP_DATA = SamplerArguments(1, int.from_bytes(b"mix", "little"), True)
"""Stands for every sampler of `instep.data`, so that the others wait while one of those has its turn."""


@dataclass
class Turns:
    """Which samplers have had the local steps of one of the job's steps. A plain step is one local step."""

    count: int = 1
    stride: int = 0
    """The positions in each local step, or 0 if it is not known where the first begins."""
    yielders: list[SamplerArguments] = field(default_factory=list)
    group_began: int = 0
    """How many local steps came before the newest group of samplers."""
    first: int = 0
    """The first position that no earlier step has dealt. The steps of 0.3.0 lack it."""

    def note(self, yielder: SamplerArguments | None) -> None:
        """A survivor's further local steps are left out, since other members may not have them."""
        if len(self.yielders) < self.count:
            self.yielders.append(yielder or _NOBODY)

    def to_array(self, end: int) -> Array:
        """The members take the maximum, so one that has no samples submits zeros."""
        rows = np.zeros((1 + self.count, len(_NOBODY)), np.int64)
        if end:
            rows[: 1 + len(self.yielders)] = [(end, self.stride, self.group_began, 0), *self.yielders]
        return rows

    @staticmethod
    def from_array(rows: Array) -> tuple["Turns", int]:
        (end, stride, group_began, _), *yielders = rows.tolist()
        return Turns(len(yielders), stride, [SamplerArguments(*each) for each in yielders], group_began), end


class Place(NamedTuple):
    """All numbers are the job's positions."""

    first: int = 0
    """Where the sampler's first pass began."""
    missed: int = 0
    """How many have gone to other samplers since then."""
    start: int = 0
    """Where its last turn began."""
    end: int = 0
    has_yielded: bool = False

    def own_position(self, position: int, size: int) -> int:
        return position - self.missed + offset_of_passes(self.first, size)


class Stated(NamedTuple):
    """The `first` and `missed` with which a sampler enters the job, if the program has given them."""

    first: int
    missed: int


class Places:
    """A part of the job's state."""

    def __init__(self, end: int = 0, rows: Any = (), past: Any = ()) -> None:
        self.end = end
        """The position after the last that a step with a sampler has had. Steps of 0.2.0 don't count."""
        self._places = {SamplerArguments(*arguments): Place(*place) for arguments, place in rows}
        self.past = PastTurns(past)

    def to_state(self) -> list[Any]:
        return [self.end, [[list(arguments), list(place)] for arguments, place in self._places.items()]]

    def at(self, sampler: SamplerArguments, position: int) -> Place:
        """Its place in the last of its turns that began at or before the position."""
        place = self._places.get(sampler)
        return place if place and place.start <= position else Place(*self.past.find(str(sampler), position) or ())

    def last(self, sampler: SamplerArguments) -> Place | None:
        """Its place at the end of its last turn, unless its first step would begin it anew."""
        place = next((place for each, place in self._places.items() if each.may_be(sampler)), None)
        return place if place and (place.has_yielded or not self._has_any_yielded()) else None

    def has(self, sampler: SamplerArguments) -> bool:
        return sampler in self._places

    def next(
        self, sampler: SamplerArguments, turns: Turns, stated: Stated | None, *, is_yielding: bool, was_in_use: bool
    ) -> Place:
        """Its place in the next step, if that step counts for it."""
        place, begin = self._places.get(sampler), max(self.end, turns.first)
        if place is None or (is_yielding and not place.has_yielded and self._has_any_yielded()):
            before = [*turns.yielders, sampler].index(sampler) if is_yielding else turns.group_began
            first, missed = stated or (begin + before * turns.stride, 0)
            # Without a shuffle, any run of `size` positions is a pass.
            return Place(first if sampler.shuffle else 0, missed, self.end, begin, is_yielding)
        if place.end < begin and (is_yielding or not was_in_use):
            place = place._replace(missed=place.missed + begin - place.end, start=begin, end=begin)
        return place._replace(has_yielded=True) if is_yielding and not place.has_yielded else place

    def _has_any_yielded(self) -> bool:
        return any(place.has_yielded for place in self._places.values())

    def apply(
        self, turns: Turns, end: int, in_use: Mapping[SamplerArguments, Stated | None], before: list[SamplerArguments]
    ) -> None:
        if not end:
            return
        yielders = dict.fromkeys(each for each in turns.yielders if each != _NOBODY)
        places = {
            each: self.next(each, turns, in_use.get(each), is_yielding=each in yielders, was_in_use=each in before)
            for each in (*in_use, *yielders)
        }
        end = max(self.end, end)
        for sampler, place in places.items():
            is_waiting = place.end < self.end or (place.has_yielded and yielders and sampler not in yielders)
            old = self._places.pop(sampler, place)
            if (old.first, old.missed, old.start) != (place.first, place.missed, place.start):
                self._retire(sampler, old)
            self._places[sampler] = place if is_waiting else place._replace(end=end)
        for sampler in list(self._places)[: -max(_MOST_PLACES, len(places))]:
            self._retire(sampler, self._places.pop(sampler))
        self.end = end

    def _retire(self, sampler: SamplerArguments, place: Place) -> None:
        self.past.add(str(sampler), place.first, place.missed, place.start)
