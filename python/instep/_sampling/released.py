"""Where a job of an earlier release stands in its data. Those saved orders and the samplers' places, but no stage."""

from collections.abc import Mapping
from typing import NamedTuple

from .._state.data_orders import Source
from .._state.data_plan import JobStage, Name, Part, Plan
from .board import board, made
from .refusals import HARM, described, refuse
from .schedules import Schedule, Span, Statement


class SamplersPlace(NamedTuple):
    """Where a set's sampler stood under an earlier release."""

    own: int
    end: int
    """The position after the last that any sampler had had."""
    had_last_step: bool


def stage_of(plan: Plan, statement: Statement, dealt: int, samplers: Mapping[Name, SamplersPlace]) -> JobStage | None:
    """The stage of position `dealt - 1`. If the program lacks that, it has no parts, and only its key is known."""
    last, own = dealt - 1, statement.at(dealt - 1)
    name = own.weighted[0] if own and len(own.weighted) == 1 else None
    place = samplers.get(name) if own and name and (own.digest or statement.turn) else None
    # 0.3.0 took a mix to deal the positions for as long as a process lived that had once read it.
    has_followed = own and name and ((place and place.had_last_step) or (not own.digest and own.start))
    if not has_followed and (stage := _of_a_mix(plan, statement, dealt)):
        return stage
    orders = [order for order in plan.orders.all if not order.is_of_a_mix]
    in_use = [order.identity for order in orders if order.is_in_use]
    unmade = [identity for identity in in_use if all(row.identity != identity for row in made().all)]
    if name and place and (name.identity in in_use or not in_use):
        return JobStage(name.identity, dealt, last, (Part(name, 1, place.own + dealt - place.end),))
    if own and name and own.key == name.identity and own.key in plan.orders.by_identity:
        further = {each.identity for data in statement.beside for each in data.sources}
        if not unmade or (own.key in in_use and further <= plan.orders.by_identity.keys()):
            source = own.sources[name]
            if own.digest and source.begins_at < 0 and len(orders) > 1:
                refuse(
                    f"the job has read several data sets under 0.3.0, which did not save where it stands in "
                    f"{described(source)}\nhint: take one step with the job's own program, and then add the mix"
                )
            return _as_the_job_has_it(Schedule.of_set(source).spans[0], last)
    return JobStage((unmade or in_use)[-1], last, last, ()) if in_use else None


def _of_a_mix(plan: Plan, statement: Statement, dealt: int) -> JobStage | None:
    """`None` if the job's mixes are only evaluated."""
    last, own = dealt - 1, statement.at(dealt - 1)
    dealing = {order.identity for order in plan.orders.all if order.is_of_a_mix and order.passes >= dealt}
    mixes = [span for data in made().all.values() if (span := data.at(last)) and span.digest in dealing]
    stated = {name for data in statement.main for name in data.sources}
    for span in filter(None, [own, *mixes]):
        if span.digest in dealing and not stated.isdisjoint(span.sources):
            return _as_the_job_has_it(span, last)
    lacking = dealing - {span.digest for span in mixes}
    return JobStage(min(lacking), last, last, ()) if lacking else None


def has_shuffled(plan: Plan, mix: Schedule) -> bool:
    """Whether 0.3.0 may have begun the job with this mix under a shuffle. Such a job goes on as it began."""
    if mix.spans[0].digest not in plan.orders.by_identity:
        return False
    return plan.stage is None or plan.stage.is_by_hand or any(span.key in plan.beside for span in mix.spans)


def _as_the_job_has_it(span: Span, position: int) -> JobStage:
    places = zip(span.places_at(span.start).items(), span.weights, span.drawn, strict=True)
    parts = tuple(Part(name, weight, own) for (name, own), weight, drawn in places if weight or drawn)
    return JobStage(span.key, span.start, position, parts)


def check_is_read_as_ever(source: Source, position: int) -> None:
    """A state of 0.2.0 doesn't say how its data were read, and two ways of reading gave other items then."""
    row = board().row(board().index_of(source))
    if shards := row["shards_before_joining"]:
        refuse(
            f"this stream's {shards} short shards would be joined, but the job began under 0.2.0, which did not join "
            f"them, {HARM}\nhint: pass shards={shards} to from_huggingface to keep the job's items. For a stream that "
            "the job has not read yet, pass a smaller number"
        )
    if row["has_numpy_positions"] and source.begins_at < position:
        refuse(
            "this program gives NumPy integers to a data set with a window. The job began under 0.2.0, where those "
            f"had another order, {HARM}\nhint: pass begins_at={position} to the data set, in this run and all later "
            "ones. It then begins a pass with this step"
        )
