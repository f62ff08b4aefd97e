"""A worker that hangs for good in a running job is killed and started again, unless it has the only state."""

import subprocess
import sys
import threading
import time

import pytest

import instep
from harness import first_to, local_rank, log, wait_until


def train(seconds=None, until=None):
    state = {"count": 0}
    with instep.join(state, lambda _: state.update(count=state["count"] + 1), batch=1, timeout=25) as job:
        for step in job.steps(until):
            assert state["count"] == step.number - 1
            if step.number > 8 and local_rank() == 0 and first_to("hang"):
                log("hangs")
                threading.Event().wait(seconds)
            time.sleep(0.2)
            if step.commit():
                log("receipt", slot=local_rank())


@pytest.mark.parametrize("min_workers", [1, 2], ids=["the job goes on", "the job needs it"])
def test_a_hung_worker_is_replaced(cluster, min_workers):
    cluster.coordinator(min_workers=2)
    host = cluster.host(train, 2, restarts=8)
    cluster.wait_events("receipt")
    cluster.operate("resize", "--min-workers", min_workers)
    hung = cluster.wait_events("hangs")[0]
    cluster.forget(lambda event: event.pid == hung.pid)
    successor = cluster.wait_events("receipt", timeout=200, slot=0)[0]
    assert successor.time - hung.time > 40, "a pause of 30 s would have been taken for a hang"
    assert f"killing the worker with pid {hung.pid}" in host.output()


def test_the_only_worker_is_never_killed(cluster):
    cluster.finish(cluster.host(train, args={"seconds": 55, "until": 10}))
    assert len(cluster.events("receipt")) == 10


def hang_in_two_slots():
    state = {"count": 0}
    with instep.join(state, lambda _: state.update(count=state["count"] + 1), batch=1, timeout=25) as job:
        for step in job.steps():
            assert state["count"] == step.number - 1
            if step.number == 9 and local_rank() < 2 and first_to(f"hang {local_rank()}"):
                log("hangs")
                threading.Event().wait()
            if step.commit() and step.number == 9:
                log("receipt")


def test_a_job_that_needs_all_members_goes_on_after_most_have_hung(cluster):
    cluster.coordinator(min_workers=3)
    host = cluster.host(hang_in_two_slots, 3, restarts=8)
    hung = cluster.wait_events("hangs", 2)
    cluster.wait_events("receipt", 3, timeout=200)
    assert all(f"killing the worker with pid {worker.pid}" in host.output() for worker in hung)


def hang_in_step_9():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            if step.number == 9 and local_rank() == 0:
                log("hangs")
                threading.Event().wait()
            step.advance()


def test_a_hung_worker_does_not_keep_its_host_beyond_25_seconds_of_a_notice(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=2)
    host = cluster.host(hang_in_step_9, 2)
    hung = cluster.wait_events("hangs")[0]
    noticed = time.monotonic()
    host.terminate()
    assert host.wait() == 0 and time.monotonic() - noticed < 25
    assert f"killing the worker with pid {hung.pid}" in host.output()
    assert cluster.status()["committed"] == 8


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_hung_member_does_not_keep_its_host_beyond_25_seconds_of_a_notice(cluster, hosts):
    cluster.coordinator(store=cluster.store(), min_workers=hosts)
    host, *_ = [cluster.host(hang_in_step_9) for _ in range(hosts)]
    cluster.wait_events("hangs", hosts)
    host.terminate()
    wait_until(lambda: not host.running, "the host to leave", timeout=25)
    assert host.wait() == 0 and cluster.status()["committed"] == 8


def sleep_in_step_9_if(hangs):
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            if step.number == 9 and hangs:
                log("hangs")
                time.sleep(600)
            step.advance()


def test_nor_does_one_that_seems_to_work_while_another_waits_although_the_job_needs_both(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=2)
    host, _ = [cluster.host(sleep_in_step_9_if, args={"hangs": hangs}) for hangs in (True, False)]
    cluster.wait_events("hangs")
    host.terminate()
    wait_until(lambda: not host.running, "the host to leave", timeout=25)
    assert host.wait() == 0 and cluster.status()["committed"] == 8


def wait_for_a_child_in_step_9():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            if step.number == 9:
                log("works")
                subprocess.run([sys.executable, "-c", "import time; [time.sleep(0.01) for _ in range(2800)]"])
            step.advance()


def test_a_notice_spares_a_lone_member_that_is_blocked_while_its_child_works(cluster):
    cluster.coordinator(store=cluster.store())
    host = cluster.host(wait_for_a_child_in_step_9)
    cluster.wait_events("works")
    host.terminate()
    assert host.wait() == 0 and cluster.status()["committed"] == 9


def work_long_in(number):
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            if step.number == number:
                log("works")
                time.sleep(28)
            step.advance()
    log("ended", outcome=job.outcome)


@pytest.mark.parametrize("number, hosts", [(2, 1), (9, 2)], ids=["the pace is unknown", "one step is long"])
def test_a_notice_does_not_cut_a_long_step_short(cluster, number, hosts):
    cluster.coordinator(store=cluster.store(), min_workers=hosts)
    host, *_ = [cluster.host(work_long_in, args={"number": number}) for _ in range(hosts)]
    cluster.wait_events("works", hosts)
    host.terminate()
    assert host.wait() == 0 and "killing" not in host.output()
    assert [event.outcome for event in cluster.events("ended")] == ["preempted"]
    assert cluster.status()["committed"] == number
