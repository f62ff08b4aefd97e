"""A replay that gives another state than the job had is refused, and replicas that keep drifting fail the run."""

import os
import time

import numpy as np
import pytest

import instep
from harness import first_to, flagged, local_rank, log


def train(until=None, samples=None, crash_after=None, idle_s=0, wrong_from=None, crash_in=None):
    """The state is nearly all frozen. From step `wrong_from`, `apply` has another learning rate."""
    state = {"frozen": np.zeros(16 << 20, np.uint8), "w": np.zeros(1)}

    def apply(update):
        if update.step == crash_in:
            os._exit(0)
        state["w"] += update["g"] * (1 if wrong_from is None or update.step < wrong_from else 2)

    try:
        with instep.join(state, apply, batch=1, samples=samples) as job:
            for step in job.steps(until):
                log("offered", step=step.number, w=state["w"].item())
                if idle_s and step.number - 1 == crash_after:
                    time.sleep(idle_s)
                    os._exit(0)
                step.submit("g", 1.0)
                if step.commit() and not idle_s and step.number == crash_after:
                    os._exit(0)
            log("ended", step=job.applied, w=state["w"].item())
    except instep.StateMismatch as error:
        log("refused", message=str(error))


def run(cluster, workers=1, **args):
    return cluster.host(train, workers, args, dir=cluster.dir / "job", min_workers=workers).wait()


def assert_refused_and_then_resumed(cluster, workers, last, **wrong):
    """The worker catches its error and exits with 0, and the run must fail all the same."""
    assert run(cluster, workers, **wrong) == 1
    assert len(cluster.events("refused")) == workers and "has drifted" in cluster.events("refused")[0].message
    assert run(cluster, workers, until=last + 2) == 0
    assert cluster.events("ended")[-1].step == last + 2
    assert all(event.w == event.step - 1 for event in cluster.events("offered"))
    assert all(event.w == event.step for event in cluster.events("ended"))


@pytest.mark.parametrize("workers", [1, 2, 5])
def test_a_replay_with_another_rate_is_refused_before_any_step_is_offered(cluster, workers):
    run(cluster, workers, crash_after=5)
    assert_refused_and_then_resumed(cluster, workers, 5, until=7, wrong_from=1)


@pytest.mark.parametrize("workers", [1, 2, 5])
@pytest.mark.parametrize("snapshot", [0, 3])
def test_the_only_step_after_a_snapshot_is_checked_if_the_workers_die_with_its_receipt(cluster, workers, snapshot):
    if snapshot:
        assert run(cluster, workers, until=snapshot) == 0
    run(cluster, workers, crash_after=snapshot + 1)
    assert_refused_and_then_resumed(cluster, workers, snapshot + 1, until=9, wrong_from=1)


def test_the_last_step_is_checked_if_the_job_stood_still_after_it(cluster):
    run(cluster, crash_after=3, idle_s=2)
    assert_refused_and_then_resumed(cluster, 1, 3, until=9, wrong_from=3)


def test_a_loop_that_ends_inside_the_log_does_not_end_with_a_wrong_state(cluster):
    run(cluster, crash_after=5)
    assert_refused_and_then_resumed(cluster, 1, 5, until=2, wrong_from=1)


def test_a_job_with_no_samples_left_does_not_end_with_a_wrong_state(cluster):
    # A worker that has applied the last step has also copied it for a snapshot, and there would be nothing to replay.
    run(cluster, samples=5, crash_in=5)
    assert run(cluster, samples=5, wrong_from=1) == 1
    assert run(cluster, samples=5) == 0
    assert [(event.step, event.w) for event in cluster.events("ended")] == [(5, 5)]


def drift_always(drifters):
    """Some workers go wrong in every step that they take part in. Their replays are right, so they come back."""
    log("started")
    state = {"w": np.zeros(1)}

    def apply(update):
        state["w"] += 1 if update.replayed or local_rank() >= drifters else 2 + local_rank()

    try:
        with instep.join(state, apply, batch=1) as job:
            for step in job.steps():
                if flagged("failed") and local_rank() >= drifters:
                    break
                step.commit()
    except instep.StateMismatch as error:
        log("refused", rank=local_rank(), message=str(error))
        first_to("failed")
        raise


@pytest.mark.parametrize(("workers", "drifters"), [(2, 2), (3, 3), (3, 1)])
def test_replicas_that_drift_again_and_again_fail_the_run_and_are_not_restarted(cluster, workers, drifters):
    host = cluster.host(drift_always, workers, {"drifters": drifters}, restarts=100)
    assert host.wait() == 1
    assert sorted(event.rank for event in cluster.events("refused")) == list(range(drifters))
    assert all("has drifted from the job's 3 times" in event.message for event in cluster.events("refused"))
    assert len(cluster.events("started")) == workers
    assert "again and again" in host.output()


@pytest.mark.parametrize("wrong_from", [1, 4])
def test_a_log_that_cannot_be_replayed_is_given_up_from_the_first_wrong_step(cluster, wrong_from):
    """The program that took the steps is gone, and with it the only `apply` that gives their hashes."""
    run(cluster, 2, crash_after=6, idle_s=1)
    assert run(cluster, 2, until=9, wrong_from=wrong_from) == 1
    assert f"run `instep recover` to go on after step {wrong_from - 1}" in cluster.hosts[-1].output()

    for flags, fate in ([], "would be lost"), (["--accept-data-loss"], "are given up"):
        result = cluster.command("recover", "--dir", cluster.dir / "job", *flags)
        assert f"Committed steps {wrong_from} to 6 {fate}" in result.stdout, result.stderr
        assert "could not replay" in result.stdout
    assert run(cluster, 2, until=9, wrong_from=wrong_from) == 0
    assert cluster.events("ended")[-1].w == (wrong_from - 1) + 2 * (10 - wrong_from)


def drift_for_no_reason():
    """Its `apply` is reproducible only within one process."""
    state = {"frozen": np.zeros(16 << 20, np.uint8), "w": np.zeros(1)}

    def apply(update):
        state["w"] += os.getpid()

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            log("offered", step=step.number)
            if step.number == 5:
                time.sleep(600)
            step.commit()


def test_status_says_that_a_fleets_log_cannot_be_replayed(cluster):
    cluster.coordinator(store=cluster.store())
    first = cluster.host(drift_for_no_reason, 1, restarts=0)
    cluster.wait_status(lambda status: status["committed"] == 4, "four steps")
    first.kill()
    assert cluster.host(drift_for_no_reason, 1).wait() == 1
    status = cluster.wait_status(lambda status: status["data_lost"], "the failed replays to be reported")
    assert "replay steps 1 to 4" in status["waiting_for"] and "instep recover" in status["waiting_for"]

    assert "Committed steps 1 to 4 are given up" in cluster.operate("recover", "--accept-data-loss")
    cluster.host(drift_for_no_reason, 1)
    cluster.wait_status(
        lambda status: status["committed"] == 4 and not status["data_lost"], "the steps to be taken again"
    )


def test_a_replay_that_succeeds_after_all_leaves_nothing_to_give_up(cluster):
    run(cluster, crash_after=5, idle_s=1)
    assert run(cluster, until=9, wrong_from=3) == 1
    run(cluster, crash_after=5, idle_s=0.1)
    assert "after step 5, the newest" in cluster.command("recover", "--dir", cluster.dir / "job").stdout
