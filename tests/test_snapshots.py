"""A snapshot has the state that its step made, whatever the loop does with it, and a job's last step gets one."""

import os
import time

import numpy as np
import pytest
from safetensors import safe_open

import instep
from harness import local_rank, log


def new_state(size=1):
    return {"frozen": np.zeros(size, np.uint8), "w": np.zeros(1)}


def exported(cluster):
    """The step of the newest snapshot, and the weight in it."""
    path = cluster.dir / "state.safetensors"
    result = cluster.command("export", "--dir", cluster.dir / "job", "--out", path, "--allow-older")
    assert result.returncode == 0, result.stderr
    with safe_open(path, "np") as file:
        return int(file.metadata()["step"]), file.get_tensor("w").item()


def run(cluster, program, workers=1, **args):
    cluster.finish(cluster.host(program, workers, args, dir=cluster.dir / "job", min_workers=workers))
    return cluster.hosts[-1]


def borrow_between_steps():
    """The weight is at the end of the state, so a copy in the background reaches it after the loop has changed it."""
    state = new_state(16 << 20)

    def apply(update):
        state["w"] += update["g"][0]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            # The log soon outgrows the state, which makes a snapshot due.
            step.submit("g", np.ones(1 << 17))
            if step.advance():
                state["w"] *= -1
                time.sleep(0.1)
                state["w"] *= -1


def test_a_snapshot_never_has_weights_that_the_loop_has_borrowed(cluster):
    cluster.coordinator()
    host = cluster.host(borrow_between_steps, dir=cluster.dir / "job")
    cluster.wait_status(lambda status: status["snapshot"], "a snapshot of a later step than 0")
    host.kill()
    step, weight = exported(cluster)
    assert weight == step > 0
    assert "drifted" not in cluster.coordinators[0].output()


def train(crash=False, drifter=None, change=None):
    """Five steps. `change` says where the program sets the weight to -1 for good."""
    state = new_state(4 << 20)

    def apply(update):
        if crash and update.step == 5:
            os._exit(0)
        state["w"] += 1 + (update.step == 5 and not update.replayed and local_rank() == drifter)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=None if change == "after break" else 5):
            if step.commit() and step.number == 5 and change == "in the loop":
                state["w"][:] = -1
            if job.applied == 5 and change == "after break":
                break
        if change == "after break":
            state["w"][:] = -1
    log("ended", outcome=job.outcome, w=state["w"].item())


def test_a_job_that_has_no_step_left_saves_its_last_snapshot_when_it_is_run_again(cluster):
    run(cluster, train, crash=True)
    assert exported(cluster) == (0, 0)
    run(cluster, train)
    assert exported(cluster) == (5, 5)


@pytest.mark.parametrize("workers", [2, 6])
def test_a_worker_that_drifts_in_the_last_step_finishes_with_the_jobs_state(cluster, workers):
    run(cluster, train, workers, drifter=1)
    assert [(event.outcome, event.w) for event in cluster.events("ended")] == [("finished", 5)] * workers
    assert exported(cluster) == (5, 5)


def test_a_change_at_the_end_of_the_last_step_is_not_in_the_last_snapshot(cluster):
    run(cluster, train, change="in the loop")
    assert exported(cluster) == (5, 5)


def test_a_change_after_a_break_is_in_no_snapshot(cluster):
    host = run(cluster, train, change="after break")
    assert exported(cluster) == (0, 0) and "was changed after the loop" in host.output()
    run(cluster, train)
    assert exported(cluster) == (5, 5)


def stop_early_with_other_weights(how):
    state = new_state(4 << 20)

    def apply(update):
        state["w"] += 1

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            step.advance()
            weights = state["w"].copy()
            if how == "replaced":
                state["w"] = -weights
            else:
                state["w"] *= -1
            if step.number == 5:
                break
            state["w"] = weights


@pytest.mark.parametrize(("how", "snapshot"), [("in place", (0, 0)), ("replaced", (5, 5))])
def test_weights_that_are_borrowed_at_a_break_are_in_no_snapshot(cluster, how, snapshot):
    run(cluster, stop_early_with_other_weights, workers=2, how=how)
    assert exported(cluster) == snapshot
    run(cluster, train)
    assert exported(cluster) == (5, 5)


def stop_early_with_one_other_element(is_borrowed):
    """The element is one that no sample of the state reads."""
    state = new_state(16 << 20)

    def apply(update):
        state["w"] += 1

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            step.advance()
            if step.number == 5:
                state["frozen"][5000] = is_borrowed
                break


@pytest.mark.parametrize(("is_borrowed", "snapshot"), [(True, (0, 0)), (False, (5, 5))])
def test_a_snapshot_after_a_break_needs_a_hash_from_before_it(cluster, is_borrowed, snapshot):
    run(cluster, stop_early_with_one_other_element, workers=2, is_borrowed=is_borrowed)
    assert exported(cluster) == snapshot
