"""The stages of a data set or a mix, and a program's statement of which of those its steps read."""

import bisect
import hashlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from .._state.data_orders import Source
from .._state.data_plan import ENDLESS, JobStage, Name, Plan, shares


class Span(NamedTuple):
    """A stage as the program has it."""

    key: int
    """That of its `JobStage`."""
    digest: int
    """For a mix, it stands for this stage and all earlier ones. Otherwise it is 0."""
    start: int
    end: int
    sources: Mapping[Name, Source]
    weights: Sequence[int]
    drawn: Sequence[int]
    """How many items each set has given to the earlier stages."""

    def drawn_before(self, position: int) -> list[int]:
        counts = shares(self.weights, position - self.start)
        return [earlier + count for earlier, count in zip(self.drawn, counts, strict=True)]

    def places_at(self, position: int) -> dict[Name, int]:
        """Each set's own position, unless the job has another."""
        counts = zip(self.sources.items(), self.drawn_before(position), strict=True)
        return {name: source.origin + count for (name, source), count in counts}

    @property
    def weighted(self) -> list[Name]:
        return [name for name, weight in zip(self.sources, self.weights, strict=True) if weight]

    def is_the_jobs(self, stage: JobStage) -> bool:
        """A mix may spell out how the job has come to a set that it reads alone."""
        if stage.is_paused:
            return False
        if self.key == stage.key:
            return True
        part = stage.only_part
        return part is not None and self.weighted == [part.name] and self.start <= stage.since


class Schedule:
    """All that the job compares of one data set or mix."""

    def __init__(self, row: Source, spans: list[Span]) -> None:
        self.row = row
        """What names it on the board. That of a mix has only a digest."""
        self.spans = spans
        self._starts = [span.start for span in spans]
        self.sources = spans[0].sources
        self.is_mix = bool(spans[0].digest)
        self.begins_at = None if row.begins_at < 0 else row.begins_at
        self._shifts: tuple[Plan | None, tuple[int, ...]] = None, ()

    @staticmethod
    def of_set(source: Source) -> "Schedule":
        sources = {Name(source.identity, 0): source}
        return Schedule(source, [Span(source.identity, 0, max(source.begins_at, 0), ENDLESS, sources, (1,), (0,))])

    @staticmethod
    def of_mix(sets: Sequence[Source], weights: Mapping[int, tuple[int, ...]]) -> "Schedule":
        """`weights` are sorted by position."""
        sources = dict(zip(_names(sets, list(weights.values())), sets, strict=True))
        spans: list[Span] = []
        for start, end in zip(weights, [*list(weights)[1:], ENDLESS], strict=True):
            parts = [(at, sets[at].identity, weight) for at, weight in enumerate(weights[start]) if weight]
            digest = digest_of((spans[-1].digest if spans else 0, start, parts), 7)
            key = parts[0][1] if len(parts) == 1 and not spans else digest
            drawn = spans[-1].drawn_before(start) if spans else [0] * len(sets)
            spans.append(Span(key, digest, start, end, sources, weights[start], drawn))
        return Schedule(Source(digest_of((spans[-1].digest, sets), 7), 1, -1, 0, 0), spans)

    def at(self, position: int) -> Span | None:
        index = bisect.bisect_right(self._starts, position)
        return self.spans[index - 1] if index else None

    def shifts(self, plan: Plan) -> tuple[int, ...]:
        """For a mix, what the job's own position of each set is ahead of the one that the weights give."""
        if plan is not self._shifts[0]:
            shifts, stage = [0] * len(self.sources), plan.stage
            if stage and (span := self.at(stage.since)) and span.is_the_jobs(stage):
                jobs, own = plan.waiting | stage.places_at(stage.since), span.places_at(stage.since)
                shifts = [0 if (place := jobs.get(name)) is None else place - own[name] for name in own]
            self._shifts = plan, tuple(shifts)
        return self._shifts[1]

    def __getstate__(self) -> dict[str, object]:
        return vars(self) | {"_shifts": (None, ())}


def _names(sets: Sequence[Source], stages: list[tuple[int, ...]]) -> list[Name]:
    """Sets that look alike are numbered as they are first read, so later stages change no number."""

    def first_stage(at: int) -> int:
        return next((index for index, weights in enumerate(stages) if weights[at]), len(stages))

    names, counts = {}, dict.fromkeys((each.identity for each in sets), 0)
    for at in sorted(range(len(sets)), key=first_stage):
        names[at] = Name(identity := sets[at].identity, counts[identity])
        counts[identity] += 1
    return [names[at] for at in range(len(sets))]


def digest_of(value: object, size: int) -> int:
    return int.from_bytes(hashlib.blake2b(repr(value).encode(), digest_size=size).digest(), "little")


class Turn(NamedTuple):
    """What a data set's sampler says about where it stands."""

    begins_at: int | None = None
    missed: int = 0
    is_first: bool = True
    """Whether no sampler has had a step of the job."""
    lacks_beginning: bool = False
    """Whether it says nothing, although the job began from a checkpoint."""


@dataclass(frozen=True)
class Statement:
    main: tuple[Schedule, ...] = ()
    """They have the job's positions one after another, each from its `begins_at`."""
    beside: tuple[Schedule, ...] = ()
    turn: Turn | None = None
    """Only a sampler has one."""
    is_by_hand: bool = False
    """Whether a trainer has said that it deals the positions."""

    @staticmethod
    def of(data: Sequence[Schedule]) -> "Statement":
        """The first of those that begin at one position gets the job's positions from there."""
        main = {each.begins_at or 0: each for each in reversed(data)}
        beside = tuple(each for each in data if each is not main[each.begins_at or 0])
        return Statement(tuple(main[start] for start in sorted(main)), beside)

    def data_at(self, position: int) -> Schedule | None:
        return next((each for each in reversed(self.main) if (each.begins_at or 0) <= position), None)

    def at(self, position: int) -> Span | None:
        if (data := self.data_at(position)) is None or (span := data.at(position)) is None:
            return None
        later = [each.begins_at for each in self.main if each.begins_at and each.begins_at > position]
        return span._replace(end=min(span.end, *later)) if later else span

    def spans(self, first: int, end: int) -> Iterator[Span]:
        """The one with position `first`, and all that begin before `end`."""
        span = self.at(first) or (self.at(start) if (start := self.main[0].begins_at or 0) < end else None)
        while span:
            yield span
            span = self.at(span.end) if span.end < end else None
