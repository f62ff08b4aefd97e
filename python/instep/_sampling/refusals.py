"""The errors for data that are not the job's, each with the way to go on."""

from typing import NoReturn

from .. import _native
from .._errors import Error, StateMismatch, UsageError
from .._state.data_orders import DataOrder, Source
from .._state.data_plan import Plan
from .schedules import Schedule, Span

HARM = "so some items would be trained twice and others never"
_SAME_EVERYWHERE = "hint: give every worker the same data and options, and don't add a rank to the seed"
_KEEP_THE_MIX = (
    "hint: keep the job's sets in their places, and its weights under their positions. Add new sets at the end, with a "
    "weight of 0 so far, and new weights under position {position} or later, as in weights={{0: [3, 1, 0], {position}: "
    "[1, 1, 1]}}. If the job has read only the first set so far, begin with {{0: [1, 0]}}"
)


def refuse(message: str, kind: type[Error] = StateMismatch) -> NoReturn:
    _native.note_wrong_arguments()
    raise kind(message)


def described(data: Source | DataOrder | Schedule) -> str:
    if isinstance(data, Schedule):
        sets = list(data.sources.values())
        return f"a mix of {len(sets)} sets, the first being {described(sets[0])}" if data.is_mix else described(sets[0])
    beginning = f", begins_at={data.begins_at}" if data.begins_at >= 0 else ""
    return f"the data set {data.identity & 0xFFFFFFFF:08x} ({data.size} items{beginning})"


def _jobs(plan: Plan, key: int) -> str:
    orders = plan.orders.by_identity.get(key, [])
    return described(orders[0]) if orders and not orders[0].is_of_a_mix else "a mix"


def other_data(plan: Plan, span: Span, position: int) -> NoReturn:
    assert plan.stage
    if span.digest:
        refuse(
            f"this worker's mix has other sets or weights before position {position} than the job, which has trained "
            f"on {_jobs(plan, plan.stage.key)}, {HARM}\n{_KEEP_THE_MIX.format(position=position)}"
        )
    ((name, source),) = span.sources.items()
    if _jobs(plan, plan.stage.key) == "a mix" and name.identity in plan.orders.by_identity:
        refuse(
            f"the job reads its data through a mix, and this worker reads one of its sets alone, {HARM}\n"
            f"hint: keep the mix. To go on with one set, give the others a weight of 0 from position {position} on"
            + ("" if plan.stage.parts else ". If 0.3.0 has only evaluated that mix, also keep it in a global variable")
        )
    refuse(
        f"this worker reads {described(source)}, but the job has trained on {_jobs(plan, plan.stage.key)}. Their "
        f"shards, seeds or windows differ, {HARM}\n"
        "hint: give every worker and every run the same data, and sort any list of files. To change the data on "
        f"purpose, pass begins_at={position} to the new data set, in this run and all later ones. It then begins a "
        "pass with this step, and takes the job's positions. If the program goes from one to the other by itself, as "
        "with a set for each file, make them all before its loop, and begin each step with step.use(*sets). With a "
        "sampler for each, it is enough to make the sets of finished epochs too"
    )


def other_items(source: Source, position: int) -> NoReturn:
    refuse(
        f"this worker's copy of {described(source)} has other items than the job's, or has them in another order, "
        f"{HARM}\nhint: give every worker and every run the same files. To change the data on purpose, pass "
        f"begins_at={position} to the new data set, in this run and all later ones"
    )


def place_of_another(source: Source) -> NoReturn:
    refuse(
        f"{described(source)} would go on in the middle of a pass over other items, whose set has the same lengths and "
        f"options, {HARM}\nhint: give this set a seed of its own, in this run and all later ones. If it is in the "
        "job's mix, keep the sets in their places instead"
    )


def lacks_further_data(plan: Plan, key: int) -> NoReturn:
    refuse(
        f"the job's steps also read {_jobs(plan, key)}, which this worker has not made, {HARM}\n"
        "hint: give every worker and every run the same data. To leave those out on purpose, make them all the same, "
        "and leave them out of step.use()"
    )


def in_mid_pass(source: Source, position: int, *, is_known: bool) -> NoReturn:
    if is_known:
        refuse(
            f"the job stands elsewhere in {described(source)} than at position {position}, {HARM}\n"
            "hint: read it through data.sampler(job) or as mix([data]), which go on where it stopped, and call "
            "step.use(data) before a step reads a mix"
        )
    refuse(
        f"the job would begin {described(source)} at position {position}, in the middle of a pass, {HARM}\n"
        f"hint: pass begins_at={position} to the new data set, in this run and all later ones"
    )


def place_is_unknown(source: Source, position: int) -> NoReturn:
    refuse(
        f"the program has read {described(source)} at positions of its own, or has left it under 0.3.0, so a mix "
        "can't go on where that stopped\n"
        f"hint: pass begins_at={position} to that set and to any new one with a weight at that position, in this run "
        "and all later ones, and call step.use(data) before a step reads the mix. Each then begins a pass"
    )


def mixes_part(source: Source, position: int) -> NoReturn:
    refuse(
        f"the first mix goes on where the job stands in {described(source)}, and the mix beside it counts from "
        "position 0, so equal positions would not be equal rows\n"
        f"hint: pass begins_at={position} to the sets of both mixes, in this run and all later ones. Read both at "
        "step.samples, without a sampler"
    )


def early_in_a_mix(source: Source, position: int) -> NoReturn:
    refuse(
        f"the mix gives {described(source)} a weight at position {position}, before it begins\n"
        f"hint: give it a weight of 0 until position {source.begins_at}",
        UsageError,
    )


def stale(dealt: int, end: int) -> NoReturn:
    refuse(
        f"other members have new weights or data for the positions from {dealt} to {end - 1}, and this worker lacks "
        f"them, {HARM}\nhint: start this host with the program that the others have. Make a set with begins_at before "
        "the step that reaches it"
    )


def members_differ(own: Schedule | None, mismatch: Error, *, in_sizes: bool) -> NoReturn:
    if in_sizes:
        refuse(f"the members give their data set different batch sizes for its next pass, {HARM}\n{_SAME_EVERYWHERE}")
    refuse(
        f"this worker reads {described(own) if own else 'no instep.data'}, and another reads the data set or mix of "
        f"another program, or has other batch sizes, {HARM}\n{_SAME_EVERYWHERE}. Sort any list of files\n{mismatch}"
    )


def not_stated(data: Schedule | None) -> NoReturn:
    refuse(
        f"this step reads {described(data) if data else 'a mix that only a child process has made'}, and the loop has "
        "not said whether the job trains on it\n"
        "hint: begin each step with step.use(data), for the data set or mix that has the job's positions. Name any "
        "others that the loop trains on too, as in step.use(first, second), alike on every worker. Leave out those "
        "that are only evaluated, and call step.use() if that leaves none. Under a trainer, "
        "keep the data sets as attributes of the one that it is given",
        UsageError,
    )


def false_statement(data: Schedule) -> NoReturn:
    refuse(
        f"this step reads its samples from {described(data)}, and none from the data that step.use() names\n"
        "hint: name the data that it trains on. If these are only evaluated, read them between two steps",
        UsageError,
    )


def shuffled_mix() -> NoReturn:
    refuse(
        "the weights of this mix change at some position, but it is read at other positions than the job's, so the "
        "steps would not have its weights\n"
        "hint: read it at step.samples, or through data.sampler(job). Give a trainer the mix itself, with no sampler "
        "that picks its items, and change the items in the collate function",
        UsageError,
    )


def unseen_sampler(sampler: object) -> NoReturn:
    refuse(
        f"the job began with start_step, so it has not seen where {sampler} stands in its pass\n"
        "hint: give every sampler begins_at=, the position at which its first pass began. That is 0 for a "
        'program\'s first sampler, and "next" for one that has had no step yet. If others have had turns '
        "since, give the number of their samples as missed=",
        UsageError,
    )


def unseen_mix(source: Source, position: int) -> NoReturn:
    refuse(
        f"the job has not seen where {described(source)} stood when its mix took over, {HARM}\n"
        "hint: begin the job with `instep fork`, which keeps the places, and not with start_step. Or pass "
        f"begins_at={position} to each set of the mix, which then begins a pass. If the weights say what the job has "
        "read from position 0 on, or the mix began under 0.3.0, pass begins_at=0 to its sampler",
        UsageError,
    )


def early_sampler(sampler: object, stated: int, reached: int) -> NoReturn:
    refuse(
        f"{sampler} is to go on at position {stated}, but it has a step at {reached}, "
        f"{HARM}\nhint: correct its begins_at=, or go on with the job's sampler until then",
        UsageError,
    )


def keep_sizes(plan: Plan, source: Source, reason: str) -> NoReturn:
    jobs = sorted({order.stages[-1].sizes for order in plan.orders.by_identity[source.identity]})
    sizes = " and ".join("global_batch={}, micro_batch={}".format(*each) for each in jobs)
    refuse(
        f"this worker has other batch sizes for {described(source)}, and {reason}, {HARM}\n"
        f"hint: leave these data sets their sizes, which are {sizes}. Those of join() may change all the same"
    )


def twins_differ(source: Source) -> NoReturn:
    refuse(
        f"this step begins a pass of two sets that look like {described(source)}. They share one order in the job, "
        f"{HARM}\nhint: give them the same global_batch and micro_batch"
    )
