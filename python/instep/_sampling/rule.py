"""How a worker's statement changes the job's plan in one step. See journal/data-plan.md.

1. A statement that has the job's stage goes on, and its later stages enter when the job reaches them.
2. Any other takes over only if the program has made the job's data too, or if `begins_at` says so.
3. A known set goes on where it stopped, and a new one begins a pass.

The change depends on neither the worker's rank nor its reads. Those can only get it refused.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from .._state.data_orders import Source, offset_of_passes
from .._state.data_plan import ENDLESS, Change, JobStage, Name, Part, Plan
from . import refusals
from .board import made
from .schedules import Schedule, Span, Statement, Turn


@dataclass(frozen=True)
class Attempt:
    dealt: int
    """The first position that no earlier step has dealt."""
    end: int
    """The same after this one."""
    first_sample: int | None = None
    is_at_jobs_positions: bool = True
    """`False` if this worker's reads don't show that."""
    has_new_shuffle: bool = False
    """Whether an `instep.torch.Sampler` takes over, which shows that other data are meant."""
    may_be_in_mid_pass: bool = True
    """Whether the job's first data may have had steps already, before a checkpoint or under an earlier release."""


def stages_of(plan: Plan, statement: Statement, attempt: Attempt) -> list[JobStage]:
    """The stages that enter the job."""
    if not statement.main:
        return _pause(plan, attempt.dealt)
    present = _present(plan, statement, attempt)
    if present and present.end >= attempt.end:
        return []
    stages: list[JobStage] = []
    for span in statement.spans(present.end if present else attempt.dealt, attempt.end):
        takes_over = not (present or stages)
        if takes_over and plan.stage and not _may_take_over(plan, span, statement.turn, attempt):
            refusals.other_data(plan, span, attempt.dealt)
        stages.append(_entering(plan, span, statement, attempt, takes_over=takes_over))
        plan = plan.entering(stages[-1])
    return stages


def _pause(plan: Plan, position: int) -> list[JobStage]:
    stage = plan.stage
    if stage is None or stage.is_paused or stage.is_by_hand:
        return []
    parts = tuple(Part(name, 0, own) for name, own in stage.places_at(position).items())
    return [JobStage(stage.key, position, position, parts)]


def _present(plan: Plan, statement: Statement, attempt: Attempt) -> Span | None:
    """The statement's span that is the job's stage."""
    if (stage := plan.stage) is None:
        return None
    span = statement.at(position := max(attempt.dealt - 1, stage.since))
    if span is None or not span.is_the_jobs(stage) or (statement.turn and stage.is_by_hand and not span.digest):
        return None
    part = stage.only_part
    if part and attempt.is_at_jobs_positions and span.end > attempt.dealt:
        source = span.sources[part.name]
        if stage.is_by_hand and span.digest and span.end < ENDLESS:
            refusals.place_is_unknown(source, attempt.dealt)
        is_bare = not (span.digest or statement.turn or stage.is_by_hand)
        if is_bare and span.places_at(position)[part.name] != stage.places_at(position)[part.name]:
            refusals.in_mid_pass(source, attempt.dealt, is_known=True)
    return span


def _may_take_over(plan: Plan, span: Span, turn: Turn | None, attempt: Attempt) -> bool:
    assert plan.stage
    if turn and not span.digest and turn.begins_at is not None and turn.begins_at >= attempt.dealt:
        return True
    known = plan.places_at(attempt.dealt)
    others = [span.sources[name] for name in span.weighted if known.get(name) is None]
    if others and all(source.begins_at >= attempt.dealt for source in others):
        return True
    if attempt.has_new_shuffle and not (turn or attempt.is_at_jobs_positions):
        return True
    return _has_made(plan.stage.key, (plan.stage.since if plan.stage.is_paused else attempt.dealt) - 1)


def _has_made(key: int, position: int) -> bool:
    return any((data.at(position) or data.spans[0]).key == key for data in made().alone())


def _entering(plan: Plan, span: Span, statement: Statement, attempt: Attempt, *, takes_over: bool) -> JobStage:
    since = max(span.start, attempt.dealt)
    known, at_since, at_start = plan.places_at(since), span.places_at(since), span.places_at(span.start)
    # A mix that 0.3.0 has read goes on at the positions that its weights give.
    is_released = span.digest in plan.orders.by_identity
    is_first = plan.stage is None and attempt.may_be_in_mid_pass
    data = statement.data_at(since)
    assert data
    # A mix beside this one counts from position 0, and may have the same rows. A sampler has fetched before `step.use`.
    mixes = [] if statement.turn else [each for each in statement.beside if each.is_mix]
    unmoved = {source.size for each in mixes for source in each.sources.values()}
    parts = []
    for (name, source), weight, drawn in zip(span.sources.items(), span.weights, span.drawn, strict=True):
        if not (weight or drawn):
            continue
        own, jobs = at_since[name], known.get(name)
        if not (span.digest or statement.turn):
            _check_bare(plan, source, own, jobs, attempt)
        elif jobs is not None:
            own = jobs
        elif statement.turn and not span.digest:
            own = _first_of_sampler(source, statement.turn, attempt)
        elif weight and source.begins_at > since:
            refusals.early_in_a_mix(source, since)
        elif weight and attempt.is_at_jobs_positions and (name in known or _was_left(plan, data, name, since)):
            refusals.place_is_unknown(source, attempt.dealt)
        elif is_released or source.size in unmoved:
            pass
        elif is_first:
            own -= _drawn_before_it_began(data, name, statement.turn, since)
        elif takes_over:
            own += -own % source.size
        parts.append(Part(name, weight, own - at_since[name] + at_start[name]))
    return JobStage(span.key, span.start, since, tuple(parts))


def _was_left(plan: Plan, mix: Schedule, name: Name, position: int) -> bool:
    """For a set without a place. Whether 0.3.0 has left it in mid-pass, and has not read it through this mix."""
    orders = plan.orders.by_identity
    if name.twin or all(order.is_finished or not order.passes for order in orders.get(name.identity, ())):
        return False
    return not any(span.start <= position and span.digest in orders and name in span.weighted for span in mix.spans)


def _drawn_before_it_began(mix: Schedule, name: Name, turn: Turn | None, position: int) -> int:
    """For a job's first data, which may go on from a checkpoint. A set has given nothing before its `begins_at`."""
    source = mix.sources[name]
    if source.begins_at < 0 and turn and 0 < (turn.begins_at or 0) < position:
        refusals.unseen_mix(source, position)
    span = mix.at(beginning := min(source.begins_at, position))
    return span.places_at(beginning)[name] - source.origin if span else 0


def _check_bare(plan: Plan, source: Source, own: int, jobs: int | None, attempt: Attempt) -> None:
    """A set that is indexed by the job's positions can't be moved, so it must be in the right place."""
    if not attempt.is_at_jobs_positions or own == jobs or (plan.stage is None and attempt.may_be_in_mid_pass):
        return
    if own % source.size or (jobs or 0) % source.size:
        refusals.in_mid_pass(source, attempt.dealt, is_known=jobs is not None)


def _first_of_sampler(source: Source, turn: Turn, attempt: Attempt) -> int:
    """The own position with which a set enters the job."""
    if turn.lacks_beginning:
        refusals.unseen_sampler(f"the sampler of {refusals.described(source)}")
    position = max(attempt.dealt, source.begins_at)
    first = position if turn.begins_at is None else turn.begins_at
    if attempt.first_sample is not None and first + turn.missed > (reached := max(attempt.dealt, attempt.first_sample)):
        refusals.early_sampler(f"the sampler of {refusals.described(source)}", first + turn.missed, reached)
    return position - turn.missed + offset_of_passes(first, source.size)


def change_of(plan: Plan, statement: Statement, attempt: Attempt, converted: Iterable[JobStage] = ()) -> Change:
    """`converted` is the stage that a job of 0.3.0 is in."""
    stages = list(converted)
    stages += stages_of(plan.entering(stages[0]) if stages else plan, statement, attempt)
    beside = _beside(plan, statement, attempt)
    stated = {name: source for data in statement.main for name, source in data.sources.items()}
    present = [*stages, *filter(None, [plan.stage])]
    main = {part.name: stated[part.name] for stage in present for part in stage.parts if part.name in stated}
    further = [source for data in statement.beside for source in data.sources.values()]
    sources = [*main.values(), *further]
    change = Change(tuple(stages), beside=beside, paired=_paired(plan, main.values(), further))
    sizes = _sizes(plan, after := plan.after(change, attempt.end), sources)
    _check_mixes_stay_together(after, statement, attempt)
    return change._replace(sources=sizes, items=_items(plan, sources, attempt), holders=_holders(plan, main, attempt))


def _check_mixes_stay_together(plan: Plan, statement: Statement, attempt: Attempt) -> None:
    """The job can move the sets of the first mix, but not those of a mix beside it."""
    data, others = statement.data_at(attempt.end - 1), [each for each in statement.beside if each.is_mix]
    if not (others and data and data.is_mix):
        return
    shifts = dict[int, set[int]]()
    for other in others:
        for source, shift in zip(other.sources.values(), other.shifts(plan), strict=True):
            shifts.setdefault(source.size, set()).add(shift)
    for source, shift in zip(data.sources.values(), data.shifts(plan), strict=True):
        if shift not in shifts.get(source.size, {shift}):
            refusals.mixes_part(source, attempt.dealt)


def _holders(plan: Plan, main: Mapping[Name, Source], attempt: Attempt) -> tuple[tuple[Name, int], ...]:
    """A set may have the place of one that differs only in its items, but only once a pass of that has ended."""
    new = {name: source for name, source in main.items() if source.items != plan.holders.get(name, 0)}
    places = plan.places_at(attempt.dealt) if new and attempt.is_at_jobs_positions else {}
    for name, source in new.items():
        if name in plan.holders and (places.get(name) or 0) % source.size:
            refusals.place_of_another(source)
    return tuple((name, source.items) for name, source in new.items())


def _paired(plan: Plan, main: Iterable[Source], further: list[Source]) -> tuple[int, ...]:
    """Sets of one length may belong together row by row, so none may get another order alone."""
    lengths = {source.size for source in further}
    orders = {each.identity: plan.orders.find(each.identity, each.sizes) for each in main if each.size in lengths}
    return tuple(identity for identity, order in orders.items() if not order or order.passes < ENDLESS)


def _items(plan: Plan, sources: list[Source], attempt: Attempt) -> tuple[tuple[int, int], ...]:
    """A set with other items under an identity that the job knows is a further set only if the job's is made too."""
    jobs = set(plan.items)
    new = [source for source in sources if source.items and (source.identity, source.items) not in jobs]
    lacking = {identity for identity, _ in jobs - {(row.identity, row.items) for row in made().all}} if new else set()
    for source in new:
        if source.identity in lacking:
            refusals.other_items(source, attempt.dealt)
    return tuple(dict.fromkeys((source.identity, source.items) for source in new))


def _beside(plan: Plan, statement: Statement, attempt: Attempt) -> tuple[tuple[int, tuple[int, ...]], ...] | None:
    keys = tuple((data.at(attempt.end - 1) or data.spans[0]).key for data in statement.beside)
    if keys == plan.beside or not statement.main:
        return None
    for key in set(plan.beside) - set(keys):
        if not _has_made(key, attempt.dealt - 1):
            refusals.lacks_further_data(plan, key)
    return tuple(zip(keys, (tuple(name.identity for name in data.sources) for data in statement.beside), strict=True))


def _sizes(plan: Plan, after: Plan, sources: Iterable[Source]) -> tuple[Source, ...]:
    """The sets that are new, or that begin a pass with other batch sizes than the job's."""
    changed, by_identity = [], dict[int, list[Source]]()
    for source in sources:
        by_identity.setdefault(source.identity, []).append(source)
    for identity, twins in by_identity.items():
        orders = plan.orders.by_identity.get(identity, [])
        jobs, own = {order.stages[-1].sizes for order in orders}, {source.sizes for source in twins}
        if not orders:
            changed += twins
        elif len(orders) > 1:
            if not own <= jobs or len(own) < min(len(twins), len(jobs)):
                refusals.keep_sizes(plan, twins[0], "only their batch sizes say which of the job's sets that is")
        elif own != jobs and after.orders.by_identity[identity][0].passes > orders[0].passes:
            if after.orders.by_identity[identity][0].passes == ENDLESS:
                refusals.keep_sizes(plan, twins[0], "the job can't tell where its passes end")
            if len(own) > 1:
                refusals.twins_differ(twins[0])
            changed += twins
    return tuple(changed)


def check_sizes_by_hand(plan: Plan, sources: Mapping[Name, Source]) -> None:
    """For sets that the job has taken to be read at its positions, and that this worker reads at others."""
    for source in sources.values():
        order = plan.orders.find(source.identity, source.sizes)
        if order and order.passes < ENDLESS and order.stages[-1].sizes != source.sizes:
            refusals.keep_sizes(plan, source, "the job can't tell where its passes end")
