"""Where a job of an earlier release stands in its data. Those saved orders and the samplers' places, but no stage."""

from collections.abc import Mapping

from .._state.data_orders import Source
from .._state.data_plan import JobStage, Name, Part, Plan
from .board import board, made
from .refusals import HARM, refuse
from .schedules import Span, Statement


def stage_of(plan: Plan, statement: Statement, dealt: int, samplers: Mapping[Name, int]) -> JobStage | None:
    """The stage of position `dealt - 1`. `samplers` has the own position at `dealt` of each set that has had one.

    If the program lacks that stage, it has no parts, and only its key is known.
    """
    last, own = dealt - 1, statement.at(dealt - 1)
    dealing = {order.identity for order in plan.orders.all if order.is_of_a_mix and order.passes >= dealt}
    mixes = [span for data in made().all.values() if (span := data.at(last)) and span.digest in dealing]
    stated = {name for data in statement.main for name in data.sources}
    if own and own.digest in dealing:
        return _as_the_job_has_it(own, last)
    for span in mixes:
        if not stated.isdisjoint(span.sources):
            return _as_the_job_has_it(span, last)
    if lacking := dealing - {span.digest for span in mixes}:
        return JobStage(min(lacking), last, last, ())
    in_use = [order.identity for order in plan.orders.all if order.is_in_use and not order.is_of_a_mix]
    unmade = [identity for identity in in_use if all(row.identity != identity for row in made().all)]
    if own and len(own.weighted) == 1:
        (name,) = own.weighted
        is_bare = not (own.digest or statement.turn)
        if name in samplers and not is_bare and (name.identity in in_use or not in_use):
            return JobStage(name.identity, dealt, last, (Part(name, 1, samplers[name]),))
        further = {name.identity for data in statement.beside for name in data.sources}
        is_the_jobs = own.key in in_use and further <= plan.orders.by_identity.keys()
        if is_the_jobs or (own.key in plan.orders.by_identity and not unmade):
            return _as_the_job_has_it(own, last)
    return JobStage((unmade or in_use)[-1], last, last, ()) if in_use else None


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
