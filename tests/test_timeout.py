"""`timeout` adds up the waits since the last progress, and a worker that keeps giving its step up has failed."""

import time

import pytest

import instep
from harness import flagged, host_name, log


@pytest.mark.parametrize("slow", ["on_commit", "apply", "body"])
def test_the_users_own_code_does_not_count(slow):
    def take_long(where, step):
        time.sleep(2.2 if (where, step) == (slow, 2) else 0)

    def apply(update):
        take_long("apply", update.step)

    def on_commit(receipt):
        take_long("on_commit", receipt.step)

    with instep.join({}, apply, batch=1, timeout=2, on_commit=on_commit) as job:
        for step in job.steps(until=6):
            take_long("body", step.number)
            time.sleep(0.1)
            step.advance()
    assert job.outcome == "finished"


def test_short_waits_add_up_and_the_loop_can_go_on_after_the_error():
    tries = 0
    with instep.join({}, id, batch=1, timeout=2) as job:
        with pytest.raises(instep.Unreachable):
            for _ in job.steps():
                tries += 1
        assert 5 < tries < 25
        assert next(job.steps()).commit().step == 1


def abort_if_broken():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            time.sleep(0.01)
            if flagged(host_name()):
                log("aborted")
                step.abort()
            else:
                step.commit()


def test_the_others_go_on_without_a_worker_that_always_aborts(cluster):
    cluster.coordinator(patience=60)
    healthy, broken = [cluster.host(abort_if_broken) for _ in range(2)]
    cluster.wait_members(2)
    cluster.flag(broken.name)
    cluster.wait_events("aborted")
    status = cluster.wait_committed(cluster.status()["committed"] + 10, timeout=15)
    assert healthy.running and any("kept giving its step up" in epoch["reason"] for epoch in status["epochs"])
