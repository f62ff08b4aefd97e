"""Which `instep.data` sets have the job's positions, and where each stands. It is a part of the job's state.

A set counts its *own positions*, and every `size` of those are a pass. See journal/data-plan.md.
"""

import functools
import json
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

from .data_orders import DataOrder, DataOrders, Source, Stage
from .past_turns import PastTurns

ENDLESS = 2**64
"""More than any position of a job, or any number of a pass."""
_MOST_SETS = 256
"""A program may make a data set for each epoch. The oldest are forgotten, and begin a new pass if they return."""
_WORD = 2**62


def shares(weights: Sequence[int], count: int) -> list[int]:
    """Each set takes its rounded share of what the earlier sets leave, so one more position adds to one share."""
    counts, total = [], sum(weights)
    for weight in weights:
        counts.append((2 * count * weight + total) // (2 * total) if weight else 0)
        count, total = count - counts[-1], total - weight
    return counts


class Name(NamedTuple):
    identity: int
    twin: int
    """Tells apart the sets of one mix that look alike."""


class Part(NamedTuple):
    name: Name
    weight: int
    own: int
    """The set's own position at the stage's `start`."""


class JobStage(NamedTuple):
    """A run of positions with one list of weights. If all are 0, the job has gone on without `instep.data`."""

    key: int
    """The identity of a set that gives all items, or else a digest of a mix's stages up to this one."""
    start: int
    """From where the weights are counted."""
    since: int
    """From where it has had the job's positions."""
    parts: tuple[Part, ...]
    is_by_hand: bool = False
    """Whether the program reads at other positions than the job's, so that the own positions mean nothing."""
    has_a_sampler: bool = False
    """Whether one has had its last step. It then waits during steps that read nothing."""

    @property
    def is_paused(self) -> bool:
        return bool(self.parts) and not any(part.weight for part in self.parts)

    @property
    def only_part(self) -> Part | None:
        """`None` for a mix."""
        return next((part for part in self.parts if part.weight and part.name.identity == self.key), None)

    def places_at(self, position: int) -> dict[Name, int]:
        counts = shares([part.weight for part in self.parts], position - self.start)
        return {part.name: part.own + count for part, count in zip(self.parts, counts, strict=True)}


class Change(NamedTuple):
    """What one step does to the plan. All members must arrive at the same."""

    stages: tuple[JobStage, ...] = ()
    sources: tuple[Source, ...] = ()
    """Those that are new, or that begin a pass with new batch sizes."""
    beside: tuple[tuple[int, tuple[int, ...]], ...] | None = None
    """For each further data set or mix, its key and the identities of its sets. `None` if they stay."""
    items: tuple[tuple[int, int], ...] = ()
    """The identity and the `items` of each set for which the job lacks those."""
    paired: tuple[int, ...] = ()
    """The identities of the stage's sets that keep their batch sizes from now on, as the further data do."""
    holders: tuple[tuple[Name, int], ...] = ()
    """The `items` of each of the stage's sets, where the job has none or others for that place."""

    def encoded(self) -> bytes:
        """It fills whole words of four bytes."""
        text = b"" if self == Change() else json.dumps(self, separators=(",", ":")).encode()
        return text + b" " * (-len(text) % 4)

    @staticmethod
    def decoded(text: bytes) -> "Change":
        stages, sources, beside, items, paired, holders = json.loads(text) if text else Change()
        further = None if beside is None else tuple((key, tuple(sets)) for key, sets in beside)
        rest = further, _pairs(items), tuple(paired), tuple(_by_name(holders).items())
        return Change(tuple(map(_stage, stages)), tuple(map(Source._make, sources)), *rest)


@dataclass(frozen=True, eq=False)
class Plan:
    orders: DataOrders = field(default_factory=DataOrders)
    stage: JobStage | None = None
    """`None` until a step has stated data. A job of 0.3.0 has only orders."""
    waiting: dict[Name, int | None] = field(default_factory=dict)
    """The next own position of each set outside the stage, oldest first. `None` if it was read by hand."""
    beside: tuple[int, ...] = ()
    """The keys of the further data that the steps read by hand."""
    past: PastTurns = field(default_factory=lambda: PastTurns([]))
    items: tuple[tuple[int, int], ...] = ()
    holders: dict[Name, int] = field(default_factory=dict)
    """The `items` of the set that has each place. Sets that differ only in those have one name."""

    @functools.cached_property
    def json(self) -> str:
        """All but the orders."""
        fields = self.stage, list(self.waiting.items()), self.beside, self.past.rows.tolist(), self.items
        return json.dumps((*fields, list(self.holders.items())), separators=(",", ":"))

    @staticmethod
    def from_lists(orders: list[Any], fields: list[Any] | None) -> "Plan":
        stage, waiting, beside, past, items, holders = fields or (None, [], [], [], [], [])
        rest = _by_name(waiting), tuple(beside), PastTurns(past), _pairs(items), _by_name(holders)
        return Plan(DataOrders.from_lists(orders), stage and _stage(stage), *rest)

    def places_at(self, position: int) -> dict[Name, int | None]:
        """Each known set's next own position, if the stage goes on up to this one of the job's."""
        if self.stage is None:
            return self.waiting
        present = self.stage.places_at(position)
        return self.waiting | (dict.fromkeys(present) if self.stage.is_by_hand else present)

    def offset_at(self, identity: int, position: int) -> int | None:
        """What a set's own position is ahead of the job's, in its last turn that began at or before that position."""
        stage = self.stage
        if stage and stage.key == identity and stage.since <= position and (part := stage.only_part):
            return part.own - stage.start
        turn = self.past.find(str(identity), position)
        return None if turn is None else turn[0] * _WORD + turn[1]

    def entering(self, stage: JobStage) -> "Plan":
        plan = self._dealt_up_to(stage.since)
        names = {part.name for part in stage.parts}
        waiting = {name: own for name, own in plan.places_at(stage.since).items() if name not in names}
        past = PastTurns(plan.past.rows)
        if plan.stage and (part := plan.stage.only_part):
            past.add(str(plan.stage.key), *divmod(part.own - plan.stage.start, _WORD), plan.stage.since)
        return replace(plan, stage=stage, waiting=waiting, past=past)

    def after(self, change: Change, end: int, *, is_by_hand: bool = False, has_a_sampler: bool | None = None) -> "Plan":
        """`end` is the position after the step's last. `has_a_sampler` is `None` if the step has stated no data."""
        plan = self._with_sizes(change.sources) if change.sources else self
        plan = functools.reduce(Plan.entering, change.stages, plan)
        if change.beside is not None:
            identities = [identity for _, sets in change.beside for identity in sets]
            waiting = plan.waiting | {Name(identity, 0): None for identity in identities}
            plan = replace(plan, waiting=waiting, beside=tuple(key for key, _ in change.beside))
            plan = plan._with_passes(dict.fromkeys(identities, ENDLESS))
        plan = plan._with_passes(dict.fromkeys(change.paired, ENDLESS))
        if change.items:
            plan = replace(plan, items=plan.items + change.items)
        if change.holders:
            plan = replace(plan, holders=plan.holders | dict(change.holders))
        if plan.stage and has_a_sampler is not None and has_a_sampler != plan.stage.has_a_sampler:
            plan = replace(plan, stage=plan.stage._replace(has_a_sampler=has_a_sampler))
        if is_by_hand and plan.stage and not plan.stage.is_by_hand:
            plan = replace(plan, stage=plan.stage._replace(is_by_hand=True))
        return plan._dealt_up_to(end)._forgetting() if change.stages else plan._dealt_up_to(end)

    def _with_sizes(self, sources: Iterable[Source]) -> "Plan":
        orders = {order: order for order in self.orders.all}
        for source in sources:
            if order := self.orders.find(source.identity, source.sizes):
                orders[order] = order._replace(stages=order.stages_with(source.sizes))
            else:
                order = DataOrder(source.identity, source.size, source.begins_at, 0, (Stage(0, source.sizes),))
                orders[order] = order
        return replace(self, orders=DataOrders(tuple(orders.values())))

    def _dealt_up_to(self, end: int) -> "Plan":
        """Counts the passes that the stage has begun. Nobody knows where one ends that is read by hand."""
        if self.stage is None:
            return self
        passes: dict[int, int] = {}
        for name, own in self.stage.places_at(max(end, self.stage.since)).items():
            for order in self.orders.by_identity.get(name.identity, ()):
                count = ENDLESS if self.stage.is_by_hand else -(-own // order.size)
                if count > max(order.passes, passes.get(name.identity, 0)):
                    passes[name.identity] = count
        return self._with_passes(passes)

    def _with_passes(self, passes: dict[int, int]) -> "Plan":
        if not passes:
            return self
        orders = (each._replace(passes=max(each.passes, passes.get(each.identity, 0))) for each in self.orders.all)
        return replace(self, orders=DataOrders(tuple(orders)))

    def _forgetting(self) -> "Plan":
        """A mix may go on in any of its sets, so nothing is forgotten under one."""
        surplus = len(self.waiting) - _MOST_SETS
        if surplus <= 0 or self.beside or not (self.stage and self.stage.only_part):
            return self
        waiting = dict(list(self.waiting.items())[surplus:])
        kept = {name.identity for name in (*waiting, *(part.name for part in self.stage.parts))}
        orders = DataOrders(tuple(order for order in self.orders.all if order.identity in kept))
        items = tuple(it for it in self.items if it[0] in kept)
        holders = {name: it for name, it in self.holders.items() if name.identity in kept}
        return replace(self, orders=orders, waiting=waiting, items=items, holders=holders)


def _pairs(rows: Iterable[Sequence[int]]) -> tuple[tuple[int, int], ...]:
    return tuple((first, second) for first, second in rows)


def _by_name(rows: Iterable[Sequence[Any]]) -> dict[Name, Any]:
    return {Name(*name): value for name, value in rows}


def _stage(fields: Sequence[Any]) -> JobStage:
    key, start, since, parts, *ways = fields
    return JobStage(key, start, since, tuple(Part(Name(*name), *rest) for name, *rest in parts), *ways)
