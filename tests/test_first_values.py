"""Once a step has replaced an entry, its first value may be used only as a constant."""

import functools
import os

import numpy as np
import pytest

import instep
from harness import first_to, log
from replicas import Worker, check_exact, refusal_of, snapshots_of
from test_shared_containers import Attributes


def one_element_of_a_large_array():
    own = np.zeros(100_000)
    state = {"entry": own}
    return state, lambda step: (np.add.at(own, 7, step), state.update(entry=own.copy()))


def tensor_from_a_cache():
    import torch

    own = functools.cache(lambda: torch.zeros(9, 9, dtype=torch.bfloat16).T)
    state = {"entry": own()}
    return state, lambda step: state.update(entry=own().add_(step).clone())


def array_beside_an_object():
    own, state = np.zeros(2), Attributes()
    state.entry = own
    return state, lambda step: setattr(state, "entry", np.add(own, step, out=own).copy())


def layer():
    import torch

    torch.manual_seed(0)
    return torch.nn.Linear(2, 2).requires_grad_(False)


def weight_of_a_module():
    model = layer()
    state = {"entry": model.state_dict()["weight"]}
    return state, lambda step: state.update(entry=model.weight.add_(step).clone())


def list_that_grows():
    own = functools.cache(list)
    state = {"entry": own()}
    return state, lambda step: (own().append(step), state.update(entry=list(own())))


def dict_that_a_function_changes():
    own = {"count": 0, "w": np.ones(2)}
    state = {"entry": own}

    def count(counts):
        counts["count"] += 1

    return state, lambda _: (count(own), state.update(entry=dict(own)))


def constant_that_is_copied():
    zeros = np.zeros(100)
    state = {"entry": zeros}
    return state, lambda step: state.update(entry=zeros.copy() if step in (5, 6) else state["entry"] + step)


def two_buffers_in_turn():
    buffers = np.ones(2), np.ones(2)
    state = {"entry": buffers[0]}
    return state, lambda step: state.update(entry=np.add(state["entry"], step != 5, out=buffers[step % 2]))


def copy_of_a_buffer_whose_view_is_kept():
    flat = np.zeros(4)
    state = {"entry": flat, "view": flat[:2]}
    return state, lambda step: (np.add(state["view"], step, out=state["view"]), state.update(entry=flat.copy()))


def new_dict_of_the_same_arrays():
    own = {"w": np.ones(2)}
    state = {"entry": own}
    return state, lambda step: (np.add(own["w"], step, out=own["w"]), state.update(entry=dict(own)))


def work_buffer_for_something_else():
    work = np.zeros(2)
    state = {"entry": work}
    return state, lambda step: state.update(entry=np.add(state["entry"], step, out=work) * 2)


def work_buffer_that_is_copied():
    work = np.zeros(2)
    state = {"entry": work}
    return state, lambda step: state.update(entry=np.add(state["entry"], step, out=work).copy())


def multiple_of_a_first_value():
    own = np.zeros(2)
    state = {"entry": own}
    return state, lambda step: state.update(entry=np.add(own, step, out=own) * 2)


@pytest.mark.parametrize(
    "case",
    [
        one_element_of_a_large_array,
        tensor_from_a_cache,
        array_beside_an_object,
        weight_of_a_module,
        list_that_grows,
        dict_that_a_function_changes,
        multiple_of_a_first_value,
        copy_of_a_buffer_whose_view_is_kept,
        work_buffer_for_something_else,
        work_buffer_that_is_copied,
    ],
)
def test_a_first_value_that_is_changed_and_replaced_is_refused_before_any_load(case):
    assert refusal_of(case).startswith("step 1 has replaced or moved an entry of the state that is still in use as `")


def test_two_buffers_of_the_program_may_not_be_stored_in_turn():
    assert refusal_of(two_buffers_in_turn).startswith("step 1 has put `buffers[1]`")


@pytest.mark.parametrize(
    ("case", "local"),
    [
        (constant_that_is_copied, []),
        (new_dict_of_the_same_arrays, []),
        (work_buffer_for_something_else, ["work"]),
        (work_buffer_that_is_copied, ["work"]),
        (copy_of_a_buffer_whose_view_is_kept, ["flat"]),
    ],
)
def test_a_sound_program_is_resumed(case, local):
    check_exact(lambda: (*case(), local))


def test_the_loop_may_go_on_using_a_first_value_as_its_buffer():
    def program(gradient):
        state = {"entry": gradient}
        return state, lambda step: state.update(entry=state["entry"] + step)

    snapshots, gradient = snapshots_of(lambda: program(np.zeros(2))), np.zeros(2)
    worker = Worker(lambda: program(gradient))
    worker.load(snapshots[3])
    for step in range(4, 8):
        gradient[:] = step
        worker.apply(step)
        worker.check_has(snapshots[step])


def train_a_module_that_is_loaded_from_the_state(until, dies_at):
    model = layer()
    state = {"model": model.state_dict()}

    def apply(update):
        model.load_state_dict(state["model"])
        model.weight.add_(update.step)
        state["model"] = {name: each.clone() for name, each in model.state_dict().items()}

    with instep.join(state, apply, batch=1, timeout=30, local=[model]) as job:
        for step in job.steps(until):
            if step.number == dies_at and first_to("die"):
                os._exit(1)
            model.load_state_dict(state["model"])
            step.commit()
    log("left", until=until, weight=state["model"]["weight"].tolist())


def test_a_module_whose_tensors_were_the_first_values_may_be_loaded_from_the_state(cluster):
    for until in 3, 7:
        args = {"until": until, "dies_at": 6}
        host = cluster.host(train_a_module_that_is_loaded_from_the_state, 1, args, dir=cluster.dir / "job", restarts=1)
        cluster.finish(host)
    weight = layer().weight
    for step in range(1, 8):
        weight.add_(step)
    assert [event.weight for event in cluster.events("left", until=7)] == [weight.tolist()]
