"""A dict or a list in several places of the state, read-only arrays, and types with padding survive a load."""

import copy
import json
import os

import numpy as np
import pytest

import instep
from harness import first_to, log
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


CASES = [
    untied,
    untied_in_the_other_order,
    untied_while_equal,
    replaced_together,
    tied_later,
    constant_in_many_places,
    tied_in_an_object,
    read_only,
    padding,
]


def summary(state):
    if "records" in (contents := state if isinstance(state, dict) else state.state_dict()):
        return {name: str(array) for name, array in contents.items()}
    return json.loads(json.dumps(describe(contents)))


def after_seven_steps(case):
    state, apply = case()
    for step in range(1, 8):
        apply(step)
    return summary(state)


def train(case, until, dies_at=None):
    state, apply = globals()[case]()
    with instep.join(state, lambda update: apply(update.step), batch=1, timeout=30) as job:
        for step in job.steps(until):
            if step.number == dies_at and first_to("die"):
                os._exit(1)
            step.commit()
    log("left", until=until, state=summary(state))


def check_against_a_plain_loop(cluster, case):
    """The second run loads a snapshot of step 3. Its worker dies, and the next replays steps 4 and 5 on that."""
    options = {"dir": cluster.dir / "job", "restarts": 1}
    cluster.finish(cluster.host(train, 2, {"case": case.__name__, "until": 3}, **options))
    cluster.finish(cluster.host(train, 1, {"case": case.__name__, "until": 7, "dies_at": 6}, **options))
    assert [event.state for event in cluster.events("left", until=7)] == [after_seven_steps(case)]
    assert not any("is not the job's" in host.output() for host in cluster.hosts)


@pytest.mark.parametrize("case", CASES)
def test_a_resumed_job_ends_like_a_plain_loop(cluster, case):
    check_against_a_plain_loop(cluster, case)


@pytest.mark.xfail(reason="until it is changed, a shared container can't be told from a constant of the program")
def test_a_container_that_was_tied_and_has_not_been_changed_since_is_still_tied(cluster):
    check_against_a_plain_loop(cluster, tied_just_before_the_snapshot)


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


CONSTANT_ARRAY = pytest.param(
    constant_array_in_many_places,
    marks=pytest.mark.xfail(reason="the entries share memory, but not on a worker that has loaded some of them"),
)


@pytest.mark.parametrize("case", [*CASES, CONSTANT_ARRAY])
def test_a_replay_on_a_snapshot_gets_the_hashes_of_a_worker_that_has_not_loaded_it(cluster, case):
    host = cluster.host(train_past_a_snapshot, args={"case": case.__name__}, restarts=1)
    cluster.finish(host)
    assert "is not the job's" not in host.output()
    assert [event.state for event in cluster.events("left")] == [after_seven_steps(case)]
