"""A program that loads its weights after `join` gets an error, and doesn't train on without them."""

import threading

import numpy as np
import pytest

import instep
from harness import log


def train(change, until=2):
    state = {"w": np.zeros((100, 100)), "rate": 1.0}
    with instep.join(state, lambda _: None, batch=1) as job:
        if change == "rate":
            state["rate"] = 0.5
        elif change == "one element":
            state["w"][0, 1] = 1
        elif change is not None:
            state["w"] += 1
        if change == "borrowed":
            state["w"] = state["w"] - 1
        for step in job.steps(until):
            step.commit()
    log("ended")


@pytest.mark.parametrize("change", ["w", "rate", "one element"])
def test_a_change_between_join_and_the_first_step_is_an_error(cluster, change):
    host = cluster.host(train, 2, {"change": change}, restarts=3)
    assert host.wait() == 3 and "in the state was changed after join()" in host.output()
    assert not cluster.events("ended")


@pytest.mark.parametrize("change", ["w", "one element"])
def test_such_a_change_is_an_error_in_a_resumed_job_too(cluster, change):
    cluster.finish(cluster.host(train, args={"change": None}, dir=cluster.dir / "job"))
    assert cluster.host(train, args={"change": change, "until": 4}, dir=cluster.dir / "job").wait() == 3


def test_the_state_may_be_borrowed_there(cluster):
    cluster.finish(cluster.host(train, 2, {"change": "borrowed"}))


def train_after_the_main_thread():
    def run():
        threading.main_thread().join()
        with instep.join({"w": np.zeros(1 << 19)}, lambda _: None, batch=1) as job:
            for step in job.steps(2):
                step.commit()
        log("ended")

    threading.Thread(target=run).start()


def test_a_thread_may_join_after_the_main_thread_has_ended(cluster):
    cluster.finish(cluster.host(train_after_the_main_thread))
    assert cluster.events("ended")


def train_in_phases(loops, change=None):
    state = {"w": np.zeros(1 << 20)}
    with instep.join(state, lambda _: None, batch=1) as job:
        for until in loops:
            for step in job.steps(until):
                step.commit()
            if until == 2 and change:
                state["w"][12_345] = 1
            if change == "borrowed":
                state["w"][12_345] = 0


@pytest.mark.parametrize(("change", "code"), [("kept", 3), ("borrowed", 0)])
def test_a_change_after_a_loop_that_had_no_step_left_is_an_error_too(cluster, change, code):
    """A finished job is given a second phase, which begins by changing the weights."""
    cluster.finish(cluster.host(train_in_phases, 2, {"loops": [2]}, dir=cluster.dir / "job"))
    host = cluster.host(train_in_phases, 2, {"loops": [2, 4], "change": change}, dir=cluster.dir / "job", restarts=3)
    assert host.wait() == code


@pytest.mark.parametrize(("change", "code"), [("kept", 3), ("borrowed", 0)])
def test_a_change_between_two_loops_that_have_no_step_left_is_an_error_too(cluster, change, code):
    cluster.finish(cluster.host(train_in_phases, 2, {"loops": [3]}, dir=cluster.dir / "job"))
    args = {"loops": [2, 3, 4], "change": change}
    assert cluster.host(train_in_phases, 2, args, dir=cluster.dir / "job", restarts=3).wait() == code
