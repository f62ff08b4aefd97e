"""What one worker keeps for its log does not change the hashes, and a load leaves a replaced first value alone."""

import functools
import os

import numpy as np
import pytest

import instep
from harness import first_to, log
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
            log("distance", distance=float(np.sum(state["w"] - start)))

    return state, apply


def logs_the_size_of_each_update(logs):
    state = {"params": {"w": np.ones(3)}}
    previous = state["params"]

    def apply(step):
        nonlocal previous
        state["params"] = {"w": state["params"]["w"] + step}
        if logs:
            log("update", size=float(np.sum(state["params"]["w"] - previous["w"])))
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
    with instep.join(state, lambda update: apply(update.step), batch=2, timeout=30) as job:
        for until in 3, 7:
            for step in job.steps(until):
                if step.number == 7 and logs:
                    os._exit(1)
                step.commit()
    log("left", state=summary(state))


def check_with_one_that_logs(cluster, case):
    host = cluster.host(train, 2, {"case": case.__name__}, restarts=1, min_workers=2)
    cluster.finish(host)
    assert "is not the job's" not in host.output()
    assert [event.state for event in cluster.events("left")] == [plain_result(case)] * 2


@pytest.mark.parametrize(
    "case",
    [
        logs_a_new_record,
        logs_a_new_record_of_an_object,
        logs_the_distance_from_the_start,
        logs_the_size_of_each_update,
        watches_an_object,
    ],
)
def test_a_worker_that_logs_has_the_hashes_of_the_others(cluster, case):
    check_with_one_that_logs(cluster, case)


def logs_a_stored_list_by_another_name(logs):
    state, history = {}, []
    displayed = history if logs else []

    def apply(step):
        history.append(step)
        state["history"] = history
        log("shown", count=len(displayed))

    return state, apply


@pytest.mark.xfail(reason="the state records the first name by which `apply` reaches a constant that it stores")
def test_one_worker_may_have_a_second_name_for_a_stored_constant(cluster):
    check_with_one_that_logs(cluster, logs_a_stored_list_by_another_name)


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


def resume(case, until, first_step=False):
    state, apply = globals()[case](logs=False)
    if first_step:
        apply(1)
    with instep.join(state, lambda update: apply(update.step), batch=1, timeout=30) as job:
        for step in job.steps(until):
            log("computed", step=step.number)
            step.commit()
    log("left", until=until, state=summary(state))


def start_resumed(cluster, case, **args):
    options = {"dir": cluster.dir / "job"}
    cluster.finish(cluster.host(resume, 1, {"case": case.__name__, "until": 3}, **options))
    return cluster.host(resume, 1, {"case": case.__name__, "until": 7, **args}, **options)


def check_resumed(cluster, case, **args):
    cluster.finish(start_resumed(cluster, case, **args))
    assert [event.state for event in cluster.events("left", until=7)] == [plain_result(case)]


@pytest.mark.parametrize(
    "case",
    [first_dict_from_a_cache, items_that_follow_the_state, library_that_follows_the_state, tensors_that_need_gradients],
)
def test_a_load_refills_a_replaced_first_value_only_if_the_program_goes_on_with_it(cluster, case):
    check_resumed(cluster, case)


def hidden_follower(logs):
    layers = [{"w": np.ones(2)}]
    state = {"w": layers[0]["w"]}

    def apply(step):
        for layer in layers:
            state["w"] = layer["w"] = layer["w"] + step

    return state, apply


def test_a_variable_that_goes_on_with_a_first_value_that_was_not_refilled_is_an_error(cluster):
    host = start_resumed(cluster, hidden_follower)
    assert host.wait() != 0
    assert "also keeps it as layers[0]['w']" in host.output()


def first_value_of_an_object_from_a_cache(logs):
    ones = functools.cache(lambda: np.ones(2))
    state = Attributes()
    state.sum = ones()
    return state, lambda step: setattr(state, "sum", state.sum + step * ones())


def test_a_load_does_not_write_into_a_constant_in_an_object(cluster):
    check_resumed(cluster, first_value_of_an_object_from_a_cache)


def added_entry_from_a_cache(logs):
    ones = functools.cache(lambda: np.ones(2))
    state = {}
    return state, lambda step: state.update(sum=state["sum"] + step * ones() if state else ones())


@pytest.mark.xfail(reason="the state records nothing about the arrays that `apply` has added")
def test_a_worker_that_has_applied_a_step_does_not_load_into_a_constant_that_it_added(cluster):
    check_resumed(cluster, added_entry_from_a_cache, first_step=True)


def added_entry_that_is_looked_up_once(logs):
    state = {}
    total = functools.cache(lambda: state.setdefault("total", np.zeros(2)))
    return state, lambda step: np.add(total(), step, out=total())


def test_a_worker_that_has_applied_a_step_loads_into_an_array_that_it_added(cluster):
    check_resumed(cluster, added_entry_that_is_looked_up_once, first_step=True)


def first_value_that_is_stored_again(logs):
    zeros = np.zeros(2)
    state = {"latest": zeros, "recent": []}

    def apply(step):
        state["latest"] = state["latest"] + step
        state["recent"].append(zeros)

    return state, apply


@pytest.mark.xfail(reason="the entries share memory, but not on a worker that has loaded some of them")
def test_a_log_can_be_replayed_with_a_first_value_that_is_stored_again(cluster):
    check_with_one_that_logs(cluster, first_value_that_is_stored_again)


def first_value_beside_a_logged_one(logs):
    notes = {"start": np.ones(2)}
    state = {"w": notes["start"]}

    def apply(step):
        notes["step"] = step
        state["w"] = state["w"] + step * notes["start"]

    return state, apply


def test_a_load_does_not_write_into_a_constant_in_a_dict_that_apply_changes(cluster):
    check_resumed(cluster, first_value_beside_a_logged_one)


def first_value_beside_a_computed_key(logs):
    notes = {"start": np.ones(2)}
    state = {"w": notes["start"]}

    def apply(step):
        notes[f"step {step}"] = step
        state["w"] = state["w"] + step * notes["start"]

    return state, apply


@pytest.mark.xfail(reason="`apply` may assign to any item of that dict, so all its items seem to follow the state")
def test_a_load_does_not_write_into_a_constant_in_a_dict_with_computed_keys(cluster):
    check_resumed(cluster, first_value_beside_a_computed_key)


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


def test_a_load_refills_the_items_that_apply_may_assign(cluster):
    check_resumed(cluster, items_that_follow_under_literal_keys)


def item_that_is_changed_in_place_and_copied(logs):
    own = {"w": np.ones(2), "momentum": np.ones(2)}
    state = dict(own)

    def apply(step):
        np.add(own["momentum"], step, out=own["momentum"])
        own["w"] = own["w"] + own["momentum"]
        state.update(w=own["w"], momentum=own["momentum"].copy())

    return state, apply


def check_refused_after_a_load(cluster, case):
    """Step 4 is computed from the loaded state, which is right. No later one may be committed."""
    host = start_resumed(cluster, case)
    assert host.wait() != 0
    assert 'changed the first value of "momentum" in place' in host.output()
    assert max(event.step for event in cluster.events("computed")) == 4


def test_a_first_value_that_apply_changes_in_place_and_stores_copies_of_is_an_error_after_a_load(cluster):
    check_refused_after_a_load(cluster, item_that_is_changed_in_place_and_copied)


def buffer_that_is_stored_in_every_step(logs):
    """A worker that has loaded the state replaces the entry by another value, and any other changes it in place."""
    scratch, state = functools.cache(lambda: np.empty(2)), {"w": np.ones(2)}

    def apply(step):
        state["change"] = np.multiply(state["w"], step, out=scratch())
        state["w"] += state["change"]

    return state, apply


def test_a_log_can_be_replayed_with_a_buffer_that_is_stored_in_every_step(cluster):
    check_with_one_that_logs(cluster, buffer_that_is_stored_in_every_step)


def entry_that_is_adopted_on_first_use(logs):
    state = {}
    total = functools.cache(lambda: state["total"].copy() if state else np.zeros(2))
    return state, lambda step: state.update(total=np.add(total(), step, out=total()))


def test_a_worker_that_has_applied_a_step_loads_into_an_array_that_it_has_adopted(cluster):
    check_resumed(cluster, entry_that_is_adopted_on_first_use, first_step=True)
