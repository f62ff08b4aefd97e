"""A dict or a list in several places of the state, read-only arrays, and types with padding survive a load."""

import copy
import functools
import json
import os

import numpy as np
import pytest

import instep
from harness import first_to, log
from replicas import check_exact, refusal_of
from test_exact_restore import describe


def untied(weights="weights", average="average"):
    """The average begins as the weights' own dict, to which the program refers by a name of its own."""
    own = {"layer": {"w": np.ones(3)}, "history": []}
    state = {weights: own, average: own}

    def apply(step):
        own["layer"]["w"] = own["layer"]["w"] + step
        own["history"].append(step)
        state[average] = {"layer": {"w": 0.5 * state[average]["layer"]["w"] + 0.5 * own["layer"]["w"]}}

    return state, apply


def untied_in_the_other_order():
    return untied("a", "b")


def untied_while_equal():
    own = {"loss": 9.0}
    state = {"latest": own, "best": own}

    def apply(step):
        if step == 2:
            state["best"] = copy.deepcopy(own)
        if step > 3:
            own["loss"] -= step

    return state, apply


def replaced_together():
    state = dict.fromkeys("ab", {"n": 0})  # noqa: RUF024

    def apply(step):
        if step == 3:
            state["a"] = state["b"] = {"n": 100}
        else:
            state["a"]["n"] += step

    return state, apply


def tied_later(at=1):
    stages = [{"n": 0}, {"n": 0}]
    state = {"active": {"n": 0}, "stages": stages}

    def apply(step):
        state["active"]["n"] += step
        if step == at:
            state["active"] = stages[1]

    return state, apply


def tied_just_before_the_snapshot():
    return tied_later(at=3)


SETTINGS = {"rates": [0.1, 0.2]}


def constant_in_many_places():
    state = {"log": [SETTINGS, SETTINGS]}
    return state, lambda step: state["log"].append({"step": step, "settings": SETTINGS})


ZEROS = np.zeros(2)


def constant_array_in_many_places():
    state = {"recent": []}
    return state, lambda step: state["recent"].append(ZEROS)


class Attributes:
    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, saved):
        vars(self).update(saved)


def tied_in_an_object():
    state = Attributes()
    state.encoder = state.decoder = {"w": np.ones(2)}
    return state, lambda step: state.encoder.update(w=state.encoder["w"] + step)


def made_for_two_places():
    """A new stage is listed and made the active one just before the snapshot."""
    state = {"stages": [], "active": {"n": 0}}

    def apply(step):
        state["active"]["n"] += step
        if step == 3:
            state["active"] = {"n": 0}
            state["stages"].append(state["active"])

    return state, apply


def tied_later_in_an_object(at=1):
    state = Attributes()
    state.active, state.stages = {"n": 0}, [{"n": 0}, {"n": 0}]
    return state, lambda step: advance(state, step, at)


def advance(holder, step, at):
    holder.active["n"] += step
    if step == at:
        holder.active = holder.stages[1]


def tied_in_an_object_just_before_the_snapshot():
    return tied_later_in_an_object(at=3)


class Copying(Attributes):
    def load_state_dict(self, saved):
        vars(self).update({name: copy.deepcopy(value) for name, value in saved.items()})


def tie_that_an_object_does_not_load():
    """The containers are never changed, so their ties don't matter."""
    state = Copying()

    def apply(step):
        if step == 2:
            state.best = state.latest = {"step": step}
        if step == 5:
            state.published = state.best
        state.log = [*getattr(state, "log", []), *[copy.deepcopy(SETTINGS)] * 2]

    return state, apply


PHASES = [{"rate": np.full(2, 0.1), "betas": [0.9]}, {"rate": np.full(2, 0.01), "betas": [0.5]}]


def constants_by_way_of_the_state():
    state = {"phase": None, "recent": []}

    def apply(step):
        if step % 2:
            state["phase"] = PHASES[step // 2 % 2]
        state["recent"] = [*state["recent"][-4:], state["phase"], PHASES[0]["rate"]]

    return state, apply


def constants_as_first_values():
    start, warmup = np.ones(2), {"rate": 0.1}
    state = {"w": start, "phase": warmup}

    def apply(step):
        state["w"] = state["w"] + step - state["phase"]["rate"] * (state["w"] - start)
        state["phase"] = warmup if step == 5 else {"rate": 0.5}

    return state, apply


def variables_that_follow_the_state():
    """`apply` goes on with its own names for entries that it replaces, so a load must refill their first objects."""
    params, view, flat = {"w": np.ones(2)}, np.ones(2), {"w": np.ones(2)}
    state = {"params": params, "view": view, "flat": flat}

    def apply(step):
        nonlocal params
        params = state["params"] = {"w": params["w"] + step}
        view[:] += step
        flat["w"] += step
        state["view"], state["flat"] = view.view(), dict(flat)

    return state, apply


def constant_that_is_made_late():
    settings = functools.cache(lambda: {"rates": [0.1, 0.2]})
    state = {"log": []}

    def apply(step):
        state["log"] += [settings(), settings(), *state["log"][:1]]

    return state, apply


def buffers_that_are_swapped():
    state, spare = {"weights": {"w": np.ones(3)}}, {"w": np.empty(3)}

    def apply(step):
        nonlocal spare
        spare["w"][:] = step
        spare["w"] += state["weights"]["w"]
        state["weights"], spare = spare, state["weights"]

    return state, apply


def stored_and_changed_by_its_own_name():
    state, total = {}, np.zeros(2)

    def apply(step):
        total[:] += step
        state["total"] = total

    return state, apply


def read_only():
    """The program locks its weights against the loop. A locked constant is the first value of another entry."""
    w, zero = np.ones(3), np.zeros(3)
    w.flags.writeable = zero.flags.writeable = False
    state = {"w": w, "sum": zero}

    def apply(step):
        assert not w.flags.writeable
        w.flags.writeable = True
        w[:] += step
        w.flags.writeable = False
        state["sum"] = (zero if step == 5 else state["sum"]) + w

    return state, apply


def padding():
    """Whatever was in the memory before stays in the padding."""
    record = np.dtype([("flag", "i1"), ("pair", [("a", "i1"), ("b", "g")], 2), ("z", "G")], align=True)
    state = {}

    def apply(step):
        for name, dtype in ("records", record), ("long", np.dtype(np.longdouble)):
            memory = np.frombuffer(bytearray(os.urandom(2 * dtype.itemsize)), dtype)
            np.add(step, 0, out=memory if name == "long" else memory["z"], casting="unsafe")
            state[name] = memory
        state["records"]["flag"] = state["records"]["pair"]["a"] = state["records"]["pair"]["b"] = step

    return state, apply


def tied_long_after_it_was_made():
    state = {"stages": [], "active": {"n": 0}}

    def apply(step):
        state["active"]["n"] += step
        state["stages"].append({"n": 0})
        if step == 3:
            state["active"] = state["stages"][0]

    return state, apply


def constant_array_that_is_made_late():
    zeros = functools.cache(lambda: np.zeros(2))
    state = {"recent": []}
    return state, lambda step: state["recent"].append(zeros())


def first_value_from_a_cache():
    zeros = functools.cache(lambda: np.zeros(2))
    state = {"sum": zeros()}
    return state, lambda step: state.update(sum=(zeros() if step == 5 else state["sum"]) + step)


def copies_of_constants():
    """This is the upgrade of the programs that store a constant itself."""
    start, warmup, zeros = np.ones(2), {"rate": 0.1}, functools.cache(lambda: np.zeros(2))
    state = {"w": start, "phase": warmup, "recent": []}

    def apply(step):
        state["w"] = state["w"] + step - state["phase"]["rate"] * (state["w"] - start)
        state["phase"] = copy.deepcopy(warmup if step == 5 else PHASES[step // 2 % 2])
        state["recent"] = [*state["recent"][-4:], state["phase"], zeros().copy()]

    return state, apply, [zeros]


SOUND = [
    untied,
    untied_in_the_other_order,
    untied_while_equal,
    replaced_together,
    tied_later,
    tied_just_before_the_snapshot,
    tied_long_after_it_was_made,
    constant_in_many_places,
    tied_in_an_object,
    made_for_two_places,
    tied_later_in_an_object,
    tied_in_an_object_just_before_the_snapshot,
    tie_that_an_object_does_not_load,
    first_value_from_a_cache,
    copies_of_constants,
    read_only,
    padding,
]


@pytest.mark.parametrize("case", SOUND)
def test_a_load_of_any_step_ends_like_a_plain_loop(case):
    check_exact(case)


@pytest.mark.parametrize(
    ("case", "start"),
    [
        (constant_array_in_many_places, "step 1 has put `ZEROS`"),
        (constants_by_way_of_the_state, "step 1 has put `PHASES[0]`"),
        (constants_as_first_values, "step 5 has put `warmup`"),
        (variables_that_follow_the_state, "step 1 has changed `params`"),
        (constant_that_is_made_late, "step 1 has changed `settings`"),
        (constant_array_that_is_made_late, "step 1 has changed `zeros`"),
        (buffers_that_are_swapped, "step 1 has put `spare`"),
        (stored_and_changed_by_its_own_name, "step 1 has put `total`"),
    ],
)
def test_a_tie_to_an_object_of_the_program_is_refused_before_any_load(case, start):
    assert refusal_of(case).startswith(start)


def summary(state):
    if "records" in (contents := state if isinstance(state, dict) else state.state_dict()):
        return {name: str(array) for name, array in contents.items()}
    return json.loads(json.dumps(describe(contents)))


def after_seven_steps(case):
    state, apply = case()
    for step in range(1, 8):
        apply(step)
    return summary(state)


def train_past_a_snapshot(case):
    """The end of the first loop saves a snapshot. The first worker goes on without loading it, and dies."""
    state, apply = globals()[case]()
    with instep.join(state, lambda update: apply(update.step), batch=1, timeout=30) as job:
        for until in 3, 7:
            for step in job.steps(until):
                if step.number == 7 and first_to("die"):
                    os._exit(1)
                step.commit()
    log("left", state=summary(state))


@pytest.mark.parametrize("case", [tied_long_after_it_was_made, tied_in_an_object_just_before_the_snapshot])
def test_a_replay_on_a_snapshot_gets_the_hashes_of_a_worker_that_has_not_loaded_it(cluster, case):
    host = cluster.host(train_past_a_snapshot, args={"case": case.__name__}, restarts=1)
    cluster.finish(host)
    assert "is not the job's" not in host.output()
    assert [event.state for event in cluster.events("left")] == [after_seven_steps(case)]


def join_for_each_loop(case):
    """The worker that dies has joined twice. Its successor joins once."""
    state, apply = globals()[case]()
    for until in (3, 7) if first_to("begin") else (7,):
        with instep.join(state, lambda update: apply(update.step), batch=1, timeout=30) as job:
            for step in job.steps(until):
                if step.number == 7 and first_to("die"):
                    os._exit(1)
                step.commit()
    log("left", state=summary(state))


@pytest.mark.parametrize("case", [tied_later, untied, tied_long_after_it_was_made])
def test_a_worker_that_has_joined_twice_records_the_same_ties(cluster, case):
    host = cluster.host(join_for_each_loop, args={"case": case.__name__}, restarts=1)
    cluster.finish(host)
    assert [event.state for event in cluster.events("left")] == [after_seven_steps(case)]


def pytorch_program():
    """An optimizer and a part of `extra_state`. Each has a tie from the start, and makes another in step 3."""
    import torch

    class Staged(torch.optim.SGD):
        def __init__(self, parameters):
            super().__init__(parameters)
            self.stages = [{"n": 0}, {"n": 0}]
            self.active, self.count = self.stages[0], 0

        def step(self):
            self.count += 1
            advance(self, self.count, 3)
            first, second = (self.state[parameter] for parameter in self.param_groups[0]["params"])
            if not first:
                first["seen"] = second["seen"] = []
            first["seen"].append(self.count)

    model, extra = torch.nn.Linear(1, 1), Attributes()
    extra.stages = [{"n": 0}, {"n": 0}]
    extra.active = extra.stages[0]
    return model, Staged(model.parameters()), extra


def pytorch_summary(optimizer, extra):
    return [extra.stages, optimizer.stages, [entry["seen"] for entry in optimizer.state.values()]]


def train_with_pytorch(until, dies_at=None):
    from instep.torch import join

    model, optimizer, extra = pytorch_program()
    options = {"extra_state": {"extra": extra}, "on_apply": lambda update: advance(extra, update.step, 3)}
    with join(model, optimizer, batch=1, timeout=30, **options) as job:
        for step in job.steps(until):
            if step.number == dies_at and first_to("die"):
                os._exit(1)
            sum(parameter.sum() for parameter in model.parameters()).backward()
            step.commit()
    log("left", until=until, state=pytorch_summary(optimizer, extra))


def test_ties_in_an_optimizer_and_in_extra_state_survive_a_load(cluster):
    options = {"dir": cluster.dir / "job", "restarts": 1}
    cluster.finish(cluster.host(train_with_pytorch, 1, {"until": 3}, **options))
    cluster.finish(cluster.host(train_with_pytorch, 1, {"until": 7, "dies_at": 6}, **options))
    _, optimizer, extra = pytorch_program()
    for step in range(1, 8):
        optimizer.step()
        advance(extra, step, 3)
    assert [event.state for event in cluster.events("left", until=7)] == [pytorch_summary(optimizer, extra)]
