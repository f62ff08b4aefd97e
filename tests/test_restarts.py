"""Restarts of failed workers back off, and only healthy running resets their count."""

import itertools
import os
import time

import chronicle
import instep
from harness import first_to, flagged, log, wait_until


def fail_at_once():
    log("started")
    os._exit(9)


def fail_after(steps, idle_s=0):
    """Takes part in this many steps, idles, and fails, unless the test has set the flag `mended`."""
    log("started")
    with instep.join({}, id, batch=1) as job:
        for step in itertools.islice(job.steps(), steps):
            step.submit("t", 1)
            step.commit()
        time.sleep(idle_s)
        if not flagged("mended"):
            os._exit(9)


def fail_twice_and_then_train():
    if first_to("fail") or first_to("fail again"):
        os._exit(9)
    chronicle.train()


def test_later_restarts_back_off_and_the_host_gives_up_after_the_last(cluster):
    host = cluster.host(fail_at_once, restarts=3)
    assert host.wait() == 1
    starts = [event.time for event in cluster.events("started")]
    gaps = [later - earlier for earlier, later in itertools.pairwise(starts)]
    assert len(gaps) == 3 and gaps[1] >= 1 and gaps[2] >= 2
    assert "restart 1 of 3\n" in host.output(), "the first restart was delayed"


def test_healthy_running_resets_the_count(cluster):
    host = cluster.host(fail_after, args={"steps": 12}, restarts=1, restarts_reset_after=0)
    cluster.wait_events("started", 5)
    cluster.flag("mended")
    cluster.finish(host)


def test_staying_alive_without_steps_does_not_reset_the_count(cluster):
    host = cluster.host(fail_after, args={"steps": 2, "idle_s": 1}, restarts=1, restarts_reset_after=0.1)
    assert host.wait(30) == 1
    assert len(cluster.events("started")) == 2


def test_a_host_stays_in_the_job_while_its_only_worker_waits_to_be_restarted(cluster):
    chronicle.start(cluster, 1, 1)
    cluster.host(fail_twice_and_then_train, restarts=2)
    chronicle.step_on(cluster, members=2)
    chronicle.stop_and_check(cluster)


def test_notice_cancels_a_restart_that_is_waiting(cluster):
    host = cluster.host(fail_at_once, restarts=100)
    wait_until(lambda: "restart 4 of 100" in host.output(), "a long delay")
    host.terminate()
    assert host.wait() == 1
    assert len(cluster.events("started")) == 4


def test_the_end_of_the_job_cuts_a_delay_short(cluster):
    chronicle.start(cluster, 1, 1)
    host = cluster.host(fail_at_once, restarts=4)
    wait_until(lambda: "restart 4 of 4 in 4 s" in host.output(), "a long delay")
    chronicle.stop_and_check(cluster, cluster.hosts[0])
    *_, before, last = cluster.wait_events("started", 5, host=host.name)
    assert last.time - before.time < 4
