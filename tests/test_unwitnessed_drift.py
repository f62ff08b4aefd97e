"""A member's `apply` goes wrong in the very step in which the other members are lost, before they have applied it."""

import os
import signal
import time

import numpy as np
import pytest

import instep
from harness import await_flag, flagged, host_name, local_rank, log

FAULTY_STEP, LAST = 5, 20


def counter_that_leaves_one_survivor(drifts):
    state = {"count": np.zeros(4)}

    def apply(update):
        state["count"] += 1
        if update.step == FAULTY_STEP and not update.replayed:
            if local_rank() > 0:
                os.kill(os.getpid(), signal.SIGKILL)
            state["count"][0] += 0.5 * drifts

    return state, apply


def count(drifts):
    state, apply = counter_that_leaves_one_survivor(drifts)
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


def count_with_a_replacement(drifts, breaks):
    state, apply = counter_that_leaves_one_survivor(drifts)
    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(LAST):
            if step.number == FAULTY_STEP:
                await_flag("one is enough")
            step.commit()
            if breaks and step.number == FAULTY_STEP:
                break
    log("ended", outcome=job.outcome, count=float(state["count"][0]))


def lose_one_of_two(cluster, drifts=False, breaks=False):
    """The survivor could go on alone, and its host replaces the other worker."""
    cluster.coordinator(store=cluster.store(), min_workers=2, patience=600)
    host = cluster.host(count_with_a_replacement, 2, {"drifts": drifts, "breaks": breaks}, restarts=1)
    cluster.wait_committed(FAULTY_STEP - 1)
    cluster.operate("resize", "--min-workers", 1)
    cluster.flag("one is enough")
    return host


@pytest.mark.parametrize("drifts", [False, True])
def test_a_survivor_reloads_only_if_its_fellows_replacement_has_another_result(cluster, drifts):
    host = lose_one_of_two(cluster, drifts=drifts)
    cluster.finish(host)
    assert [end.count for end in cluster.events("ended", outcome="finished")] == [LAST, LAST]
    assert ("loading it anew" in host.output()) == drifts
    assert "is not the job's" not in host.output()


def test_a_survivor_that_leaves_by_break_saves_a_result_that_a_replacement_confirms(cluster):
    lose_one_of_two(cluster, breaks=True)
    cluster.wait_status(lambda status: (status["snapshot"] or 0) >= FAULTY_STEP, "the snapshot")
    assert "only one member has hashed the last step's result" not in cluster.leader().output()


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


@pytest.mark.xfail(
    reason="journal/bugs/healthy-lone-survivor-reloads.md",
    raises=pytest.RaisesExc(AssertionError, match="'loading it anew' not in"),
)
def test_the_loss_of_one_of_two_workers_makes_no_healthy_survivor_reload(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=2, patience=600)
    host = cluster.host(count, 2, {"drifts": False})
    cluster.wait_committed(FAULTY_STEP)
    cluster.wait_members(1)
    cluster.operate("resize", "--min-workers", 1)
    host.wait()
    assert "loading it anew" not in host.output()


@pytest.mark.xfail(
    reason="journal/bugs/healthy-lone-survivor-reloads.md",
    raises=pytest.RaisesExc(AssertionError, match="no snapshot of that step can be read"),
)
def test_a_job_can_be_exported_if_its_healthy_survivor_leaves_by_break(cluster):
    store = cluster.store()
    cluster.coordinator(store=store, min_workers=2, patience=600)
    cluster.host(count_and_break, 2).wait()
    result = cluster.command("export", "--out", cluster.dir / "state.safetensors", "--store", store)
    assert f"exported step {FAULTY_STEP} " in result.stdout + result.stderr


def count_until_the_first_host_hangs():
    # So large a state gets no new snapshot soon, and the first is on the first host's disk alone.
    state = {"count": np.zeros(4), "ballast": np.zeros(4 << 20)}

    def apply(update):
        state["count"] += 1
        if host_name() == "host-0" and flagged("hang") and not flagged("go on"):
            log("hangs", step=update.step)
            await_flag("go on")

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            time.sleep(0.05)
            step.commit()


def test_a_move_fails_at_once_and_names_the_wait_if_nothing_can_check_the_survivor(cluster):
    cluster.coordinator(copies=1, patience=600)
    first = cluster.host(count_until_the_first_host_hangs)
    cluster.wait_committed(1)
    cluster.host(count_until_the_first_host_hangs)
    cluster.wait_committed(cluster.wait_members(2)["agreed"] + 2)
    cluster.flag("hang")
    step = cluster.wait_events("hangs")[0].step
    first.kill()
    result = cluster.attempt("store", url := cluster.store())
    assert result.returncode == 1 and f"only one member has hashed the result of step {step}" in result.stderr

    cluster.flag("go on")
    first.start()
    cluster.wait_committed(step + 1)
    cluster.operate("store", url)
