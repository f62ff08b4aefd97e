"""A member's `apply` goes wrong in the very step in which the other members are lost, before they have applied it."""

import os
import signal

import numpy as np
import pytest

import instep
from harness import local_rank, log

FAULTY_STEP, LAST = 5, 20


def count(drifts):
    state = {"count": np.zeros(4)}

    def apply(update):
        state["count"] += 1
        if update.step == FAULTY_STEP and not update.replayed:
            if local_rank() > 0:
                os.kill(os.getpid(), signal.SIGKILL)
            state["count"][0] += 0.5 * drifts

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(LAST):
            step.commit()
    log("ended", outcome=job.outcome, count=float(state["count"][0]))


@pytest.mark.parametrize("drifts", [False, True])
def test_a_survivor_does_not_finish_with_a_result_that_nobody_else_has_hashed(cluster, drifts):
    cluster.coordinator(store=cluster.store(), min_workers=3, patience=600)
    host = cluster.host(count, 3, {"drifts": drifts})
    cluster.wait_committed(FAULTY_STEP)
    cluster.wait_members(1)
    cluster.operate("resize", "--min-workers", 1)
    host.wait()
    assert [end.count for end in cluster.events("ended", outcome="finished")] == [LAST]


def count_and_break():
    state = {"count": np.zeros(4)}

    def apply(update):
        state["count"] += 1
        if update.step == FAULTY_STEP and local_rank() > 0:
            os.kill(os.getpid(), signal.SIGKILL)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(LAST):
            step.commit()
            if step.number == FAULTY_STEP:
                break


@pytest.mark.xfail(reason="journal/bugs/healthy-lone-survivor-reloads.md", raises=AssertionError)
def test_the_loss_of_one_of_two_workers_makes_no_healthy_survivor_reload(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=2, patience=600)
    host = cluster.host(count, 2, {"drifts": False})
    cluster.wait_committed(FAULTY_STEP)
    cluster.wait_members(1)
    cluster.operate("resize", "--min-workers", 1)
    host.wait()
    assert "loading it anew" not in host.output()


@pytest.mark.xfail(reason="journal/bugs/healthy-lone-survivor-reloads.md", raises=AssertionError)
def test_a_job_can_be_exported_if_its_healthy_survivor_leaves_by_break(cluster):
    store = cluster.store()
    cluster.coordinator(store=store, min_workers=2, patience=600)
    cluster.host(count_and_break, 2).wait()
    result = cluster.command("export", "--out", cluster.dir / "state.safetensors", "--store", store)
    assert f"exported step {FAULTY_STEP} " in result.stdout + result.stderr
