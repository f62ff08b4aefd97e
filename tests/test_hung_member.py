"""One member hangs where no step would remove it. The others must not wait for their whole `timeout`."""

import os
import signal

import numpy as np
import pytest

import instep
from harness import await_flag, first_to, host_name, log, wait_until

LAST = 10


def train(hangs, end=None, timeout=600):
    state = {"w": np.zeros(2)}

    def hang_if(place, step):
        if (place, step, host_name()) == (hangs, LAST, "host-1"):
            log("hung")
            await_flag("go")

    def apply(update):
        hang_if("apply", update.step)
        state["w"] += update["w"]

    with instep.join(state, apply, batch=1, samples=3 * LAST if end == "samples" else None, timeout=timeout) as job:
        for step in job.steps(LAST if end == "until" else None):
            hang_if("compute", step.number - 1)
            if end == "break" and step.number > LAST:
                break
            try:
                step.submit("w", np.ones(2)).wait()
            except instep.Refused:
                continue
            if step.advance():
                hang_if("after advance", step.number)
    log("ended", outcome=job.outcome, w=state["w"][0])


def start(cluster, **args):
    cluster.coordinator(store=cluster.store(), min_workers=3, max_workers=3)
    hosts = [cluster.host(train, 1, args) for _ in range(3)]
    cluster.wait_events("hung")
    return hosts


@pytest.mark.parametrize(
    ("hangs", "end", "timeout"),
    [
        ("apply", "until", 600),
        ("after advance", "samples", 600),
        ("compute", "break", 60),
        ("compute", "break", 600),
    ],
)
def test_the_others_end_the_job_with_its_last_snapshot(cluster, hangs, end, timeout):
    first, hung, third = start(cluster, hangs=hangs, end=end, timeout=timeout)
    cluster.finish(first, third, timeout=120)
    status = cluster.status()
    assert status["snapshot"] == LAST
    # It may only have been slow, as with an evaluation.
    cluster.flag("go")
    cluster.finish(hung)
    outcome = None if end == "break" else "finished"
    assert [(event.outcome, event.w) for event in cluster.events("ended")] == [(outcome, LAST)] * 3
    cluster.wait_status(lambda status: status["finished"] == (end != "break"), "the end")


def test_a_worker_that_waits_for_a_result_obeys_its_notice_although_the_job_needs_the_hung_member(cluster):
    first, *_ = start(cluster, hangs="compute")
    os.kill(first.children()[0], signal.SIGTERM)
    cluster.finish(first, timeout=120)
    assert [event.outcome for event in cluster.events("ended")] == ["preempted"]


@pytest.mark.xfail(
    reason="a job with no store and no other member spares the worker, which may have the only state",
    raises=pytest.RaisesExc(AssertionError, match="waited 50 s for the hosts to obey their notice"),
)
def test_without_a_store_a_host_obeys_its_notice_although_its_worker_hangs_and_the_other_leaves(cluster):
    cluster.coordinator(min_workers=2)
    hosts = [cluster.host(train, 1, {"hangs": "compute"}) for _ in range(2)]
    cluster.wait_events("hung")
    cluster.wait_committed(LAST)
    for host in hosts:
        host.terminate()
    # A host with one of the last copies waits up to 40 s for a successor.
    wait_until(lambda: not any(host.running for host in hosts), "the hosts to obey their notice", 50)


def train_alone(hangs, samples=None, until=None):
    state = {"w": np.zeros(2)}

    def hang_if(place, step):
        if (place, step) == (hangs, LAST) and first_to("hang"):
            log("hung")
            await_flag("go")

    def apply(update):
        if not update.replayed:
            hang_if("apply", update.step)
        state["w"] += update["w"]

    with instep.join(state, apply, batch=1, samples=samples) as job:
        for step in job.steps(until):
            hang_if("compute", step.number - 1)
            step.submit("w", np.ones(2))
            step.advance()
    log("ended", w=state["w"][0])


@pytest.mark.parametrize("end", ["until", "stop", "one sample"])
def test_spares_save_the_last_snapshot_if_the_only_member_hangs(cluster, end):
    args = {
        "until": {"hangs": "apply", "until": LAST},
        "stop": {"hangs": "compute"},
        "one sample": {"hangs": "apply", "samples": 3 * LAST - 2},
    }[end]
    members = 3 if end == "one sample" else 1
    cluster.coordinator(store=cluster.store(), min_workers=members, max_workers=members)
    hosts = [cluster.host(train_alone, 1, args) for _ in range(3)]
    hung = cluster.wait_events("hung")[0].host
    cluster.wait_committed(LAST)
    if end == "stop":
        cluster.wait_status(lambda status: len(status["learners"]) == 2, "the spares")
        cluster.operate("stop")
    cluster.finish(*[host for host in hosts if host.name != hung], timeout=120)
    assert cluster.status()["snapshot"] == LAST
    cluster.flag("go")
    cluster.finish()
    assert [event.w for event in cluster.events("ended")] == [LAST] * 3


def hang_in_the_last_apply_on_two_hosts(breaks=False):
    def apply(update):
        if update.step == LAST and host_name() != "host-0":
            await_flag("go")

    with instep.join({}, apply, batch=1, timeout=40) as job:
        for step in job.steps(None if breaks else LAST):
            if step.number > LAST:
                break
            step.advance()


def test_the_last_snapshot_is_saved_if_most_members_hang(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=3)
    first, *_ = [cluster.host(hang_in_the_last_apply_on_two_hosts) for _ in range(3)]
    cluster.finish(first)
    assert cluster.status()["snapshot"] == LAST


@pytest.mark.xfail(
    reason="see journal/bugs/member-that-hangs-at-the-end.md",
    raises=pytest.RaisesExc(AssertionError, match="assert 0 == 10"),
)
def test_also_if_the_others_leave_by_a_break(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=3)
    first, *_ = [cluster.host(hang_in_the_last_apply_on_two_hosts, 1, {"breaks": True}) for _ in range(3)]
    cluster.finish(first)
    assert cluster.status()["snapshot"] == LAST


def evaluate_while_the_other_leaves(stops_too):
    with instep.join({}, lambda update: None, batch=1) as job:
        for step in job.steps(2 * LAST):
            if step.number > LAST and (stops_too or host_name() == "host-1"):
                break
            if step.commit() and (step.number, host_name()) == (LAST, "host-0"):
                await_flag("go")
    log("ended", outcome=job.outcome)


@pytest.mark.parametrize("stops_too", [True, False])
def test_a_member_that_evaluates_is_not_stopped_because_the_other_has_left_by_a_break(cluster, stops_too):
    cluster.coordinator(store=cluster.store(), min_workers=2)
    args = {"stops_too": stops_too}
    _, leaver = [cluster.host(evaluate_while_the_other_leaves, 1, args) for _ in range(2)]
    wait_until(lambda: not leaver.running or "waiting 15 s" in leaver.output(), "a long evaluation")
    assert "have left their loops" not in cluster.leader().output()
    cluster.flag("go")
    if not stops_too:
        cluster.finish(leaver)
        cluster.host(evaluate_while_the_other_leaves, 1, args)
    cluster.finish()
    assert cluster.events("ended", host="host-0")[0].outcome == (None if stops_too else "finished")


def test_one_that_leaves_by_a_break_does_not_wait_for_its_timeout_if_most_members_hang(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=3)
    first, *_ = [cluster.host(hang_in_the_last_apply_on_two_hosts, 1, {"breaks": True}) for _ in range(3)]
    cluster.finish(first)
    assert "left, while the others were still in their loops" in cluster.leader().output()
    assert "It leaves without one" not in first.output()
    cluster.flag("go")
    cluster.finish()
    assert cluster.status()["snapshot"] == LAST


def evaluate_on_one_machine():
    with instep.join({"w": np.zeros(2)}, lambda update: None, batch=1) as job:
        for step in job.steps():
            if step.number > LAST:
                break
            if step.commit() and step.number == LAST and first_to("evaluate"):
                await_flag("go")
    log("ended", outcome=job.outcome, applied=job.applied)


def test_on_one_machine_the_others_leave_while_a_member_evaluates(cluster):
    host = cluster.host(evaluate_on_one_machine, 3, min_workers=3)
    cluster.wait_events("ended", 2, timeout=120)
    cluster.flag("go")
    cluster.finish(host)
    assert [(event.outcome, event.applied) for event in cluster.events("ended")] == [(None, LAST)] * 3
    assert "warning" not in host.output()


def change_the_state_after_a_break():
    state = {"w": np.zeros(2)}
    with instep.join(state, lambda update: None, batch=1) as job:
        for step in job.steps():
            if step.number > LAST:
                break
            if step.commit() and step.number == LAST and first_to("evaluate"):
                await_flag("go")
        state["w"] += 1
    log("ended", outcome=job.outcome, applied=job.applied)


def test_a_member_that_evaluates_reaches_its_break_although_the_others_have_exited_with_a_changed_state(cluster):
    host = cluster.host(change_the_state_after_a_break, 3, min_workers=3)
    wait_until(lambda: "has 1 members" in host.output(), "the removal of the two that have left")
    cluster.flag("go")
    cluster.finish(host)
    assert [(event.outcome, event.applied) for event in cluster.events("ended")] == [(None, LAST)] * 3
