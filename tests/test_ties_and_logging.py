"""What one worker keeps for its log does not change the hashes, and a load leaves a replaced first value alone."""

import functools
import os

import numpy as np
import pytest

import instep
from harness import first_to, log
from replicas import check_exact, refusal_of
from test_shared_containers import Attributes, summary


def logs_a_new_record(logs):
    state, logged = {"history": [], "latest": {}}, []

    def apply(step):
        record = state["latest"] = {"step": step, "count": 0}
        state["history"].append(record)
        if logs:
            logged.append(record)

    return state, apply


def logs_a_new_record_of_an_object(logs):
    state, logged = Attributes(), []
    state.history, state.latest = [], {}

    def apply(step):
        state.latest = {"step": step}
        state.history.append(state.latest)
        if logs:
            logged.append(state.latest)

    return state, apply


def logs_the_distance_from_the_start(logs):
    state = {"w": np.ones(3), "b": np.ones(1)}
    start = state["w"] if logs else None

    def apply(step):
        state["w"] = state["w"] + step
        if start is not None:
            print("distance", float(np.sum(state["w"] - start)))

    return state, apply


def logs_the_size_of_each_update(logs):
    state = {"params": {"w": np.ones(3)}}
    previous = state["params"]

    def apply(step):
        nonlocal previous
        state["params"] = {"w": state["params"]["w"] + step}
        if logs:
            print("update", float(np.sum(state["params"]["w"] - previous["w"])))
            previous = state["params"]

    return state, apply


def watches_an_object(logs):
    state = Attributes()
    state.losses = []
    shown = state.losses if logs else []
    return state, lambda step: (state.losses.append(step), len(shown))


def plain_result(case):
    state, apply = case(logs=False)
    for step in range(1, 8):
        apply(step)
    return summary(state)


def train(case):
    """One worker logs, and dies before step 7. The other goes on from a snapshot of step 3 without loading it."""
    logs = first_to("log")
    state, apply = globals()[case](logs)
    with instep.join(state, lambda update: apply(update.step), batch=2, timeout=30, local=["logged"]) as job:
        for until in 3, 7:
            for step in job.steps(until):
                if step.number == 7 and logs:
                    os._exit(1)
                step.commit()
    log("left", state=summary(state))


def logs_a_stored_list_by_another_name(logs):
    state, history = {}, []
    displayed = history if logs else []

    def apply(step):
        history.append(step)
        state["history"] = history
        print("shown", len(displayed))

    return state, apply


def first_dict_from_a_cache(logs):
    defaults = functools.cache(lambda: {"rate": 1, "bias": np.ones(2)})
    state = {"settings": defaults()}

    def apply(step):
        old = state["settings"]
        state["settings"] = {name: old[name] + step * defaults()[name] for name in old}

    return state, apply


def items_that_follow_the_state(logs):
    params = {"w": np.ones(2), "b": np.zeros(2)}
    state = dict(params)

    def apply(step):
        for name in params:
            params[name] = params[name] + step
        state.update(params)

    return state, apply


class LibraryModel:
    __module__ = "numpy.elsewhere"

    def __init__(self):
        self.weights = [np.ones(2)]

    def fit(self, step):
        self.weights = [self.weights[0] + step]
        return self.weights[0]


def library_that_follows_the_state(logs):
    model = LibraryModel()
    state = {"w": model.weights[0]}
    return state, lambda step: state.update(w=model.fit(step))


def tensors_that_need_gradients(logs):
    """One is replaced, and the other only gets new memory."""
    import torch

    parameter = functools.cache(lambda: torch.ones(2, requires_grad=True))
    state = {"w": torch.ones(2, requires_grad=True), "p": parameter()}

    def apply(step):
        assert state["w"].requires_grad
        state["w"] = (state["w"].detach() + step).requires_grad_()
        parameter().data = parameter().data + step

    return state, apply


def hidden_follower(logs):
    layers = [{"w": np.ones(2)}]
    state = {"w": layers[0]["w"]}

    def apply(step):
        for layer in layers:
            state["w"] = layer["w"] = layer["w"] + step

    return state, apply


def first_value_of_an_object_from_a_cache(logs):
    ones = functools.cache(lambda: np.ones(2))
    state = Attributes()
    state.sum = ones()
    return state, lambda step: setattr(state, "sum", state.sum + step * ones())


def added_entry_from_a_cache(logs):
    ones = functools.cache(lambda: np.ones(2))
    state = {}
    return state, lambda step: state.update(sum=state["sum"] + step * ones() if state else ones())


def added_entry_that_is_looked_up_once(logs):
    state = {}
    total = functools.cache(lambda: state.setdefault("total", np.zeros(2)))
    return state, lambda step: np.add(total(), step, out=total())


def first_value_that_is_stored_again(logs):
    zeros = np.zeros(2)
    state = {"latest": zeros, "recent": []}

    def apply(step):
        state["latest"] = state["latest"] + step
        state["recent"].append(zeros)

    return state, apply


def first_value_beside_a_logged_one(logs):
    notes = {"start": np.ones(2)}
    state = {"w": notes["start"]}

    def apply(step):
        notes["step"] = step
        state["w"] = state["w"] + step * notes["start"]

    return state, apply


def first_value_beside_a_computed_key(logs):
    notes = {"start": np.ones(2)}
    state = {"w": notes["start"]}

    def apply(step):
        notes[f"step {step}"] = step
        state["w"] = state["w"] + step * notes["start"]

    return state, apply


def items_that_follow_under_literal_keys(logs):
    """One dict is only used with literal keys, and the other is also passed on."""
    own, passed = {"w": np.ones(2), "rate": np.ones(2)}, {"b": np.ones(2)}
    state = {"w": own["w"], "rate": own["rate"], "b": passed["b"]}

    def move(items, step):
        items["b"] = items["b"] + step

    def apply(step):
        own["w"] = own["w"] + step * own["rate"]
        passed["step"] = step
        move(passed, step)
        state["w"], state["b"] = own["w"], passed["b"]

    return state, apply


def item_that_is_changed_in_place_and_copied(logs):
    own = {"w": np.ones(2), "momentum": np.ones(2)}
    state = dict(own)

    def apply(step):
        np.add(own["momentum"], step, out=own["momentum"])
        own["w"] = own["w"] + own["momentum"]
        state.update(w=own["w"], momentum=own["momentum"].copy())

    return state, apply


def buffer_that_is_stored_in_every_step(logs):
    """A worker that has loaded the state replaces the entry by another value, and any other changes it in place."""
    scratch, state = functools.cache(lambda: np.empty(2)), {"w": np.ones(2)}

    def apply(step):
        state["change"] = np.multiply(state["w"], step, out=scratch())
        state["w"] += state["change"]

    return state, apply


def entry_that_is_adopted_on_first_use(logs):
    state = {}
    total = functools.cache(lambda: state["total"].copy() if state else np.zeros(2))
    return state, lambda step: state.update(total=np.add(total(), step, out=total()))


@pytest.mark.parametrize(
    ("case", "local"),
    [
        (logs_a_new_record, ["logged"]),
        (logs_a_new_record_of_an_object, ["logged"]),
        (logs_the_distance_from_the_start, []),
        (logs_the_size_of_each_update, ["previous"]),
        (watches_an_object, []),
    ],
)
def test_a_worker_that_logs_has_the_hashes_of_the_others(case, local):
    silent, logging = (lambda logs=logs: (*case(logs), local) for logs in (False, True))
    check_exact(silent, newcomer=logging)
    check_exact(logging, newcomer=silent)


def test_that_also_holds_when_the_worker_that_logs_is_restarted(cluster):
    host = cluster.host(train, 2, {"case": logs_a_new_record.__name__}, restarts=1, min_workers=2)
    cluster.finish(host)
    assert "is not the job's" not in host.output()
    assert [event.state for event in cluster.events("left")] == [plain_result(logs_a_new_record)] * 2


@pytest.mark.parametrize(
    ("case", "local"),
    [
        (first_dict_from_a_cache, []),
        (tensors_that_need_gradients, []),
        (first_value_of_an_object_from_a_cache, []),
        (first_value_beside_a_logged_one, ["notes"]),
        (first_value_beside_a_computed_key, ["notes"]),
    ],
)
def test_a_load_does_not_write_into_a_constant(case, local):
    check_exact(lambda: (*case(logs=False), local))


@pytest.mark.parametrize(
    ("case", "name"),
    [
        (logs_a_stored_list_by_another_name, "history"),
        (items_that_follow_the_state, "params['w']"),
        (library_that_follows_the_state, "model.weights"),
        (hidden_follower, "layers[0]['w']"),
        (added_entry_from_a_cache, "ones"),
        (added_entry_that_is_looked_up_once, "total"),
        (first_value_that_is_stored_again, "zeros"),
        (first_value_beside_a_logged_one, "notes"),
        (first_value_beside_a_computed_key, "notes"),
        (items_that_follow_under_literal_keys, "own['w']"),
        (item_that_is_changed_in_place_and_copied, "own['w']"),
        (buffer_that_is_stored_in_every_step, "scratch"),
        (entry_that_is_adopted_on_first_use, "total"),
    ],
)
def test_a_program_that_keeps_its_own_name_for_a_later_entry_is_refused_before_any_load(case, name):
    error = refusal_of(lambda: case(logs=False))
    assert error.startswith("step 1 has") and f"`{name}`" in error
