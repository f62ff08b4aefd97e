"""A host with bad memory or a stale script never ends healthy workers."""

import time

import numpy as np

import instep
from harness import await_flag, local_rank, log


def train(dtype="float32", flips=False, first_step_s=0, aside_after=None, until=None):
    """The README's loop. `flips` makes every tenth step that it takes with another member wrong."""
    state, shared_steps = {"w": np.zeros(1)}, 0

    def apply(update):
        nonlocal shared_steps
        state["w"] += update["members"]
        if flips and not update.replayed and update["members"] > 1:
            shared_steps += 1
            state["w"] += shared_steps % 10 == 0

    try:
        with instep.join(state, apply, batch=1, local=["shared_steps"]) as job:
            for step in job.steps(until):
                time.sleep(0.01 + first_step_s * (local_rank() + 1) * (step.number == 1))
                step.submit("members", np.ones(1, dtype), "sum")
                if step.commit():
                    log("receipt", step=step.number)
                    if step.number == aside_after:
                        with job.aside():
                            log("aside")
                            await_flag("back")
    except instep.Error as error:
        log("failed", error=type(error).__name__)
        raise


def assert_only_failures_are(cluster, host, errors):
    assert host.wait() == 1
    cluster.wait_committed(cluster.status()["committed"] + 5)
    assert [(failure.host, failure.error) for failure in cluster.events("failed")] == [(host.name, e) for e in errors]


def test_of_two_workers_only_the_one_that_drifts_is_given_up(cluster):
    cluster.coordinator(patience=60)
    cluster.host(train)
    cluster.wait_committed(1)
    assert_only_failures_are(cluster, cluster.host(train, args={"flips": True}), ["StateMismatch"])


def test_a_stale_host_that_took_steps_during_an_evaluation_is_outvoted_by_one_worker(cluster):
    cluster.coordinator(patience=60)
    cluster.host(train, args={"aside_after": 3})
    cluster.wait_events("aside")
    stale = cluster.host(train, 2, {"dtype": "float64"})
    cluster.wait_committed(10)
    cluster.wait_members(2)
    cluster.wait_committed(cluster.status()["committed"] + 2)
    cluster.flag("back")
    assert_only_failures_are(cluster, stale, ["MismatchError"] * 2)


def test_stale_workers_that_are_named_one_after_another_bring_no_error_on_the_rest(cluster):
    cluster.coordinator(min_workers=7, patience=60)
    cluster.host(train, 4)
    stale = cluster.host(train, 3, {"dtype": "float64", "first_step_s": 1.5})
    cluster.wait_members(7)
    cluster.operate("resize", "--min-workers", 1)
    assert_only_failures_are(cluster, stale, ["MismatchError"] * 3)
