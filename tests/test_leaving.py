"""Notices, stepping aside, the limits on workers, and the end of a job."""

import os
import signal
import time

import pytest

import chronicle
from chronicle import check, newest_receipt, start, step_on, stop_and_check, train
from harness import await_flag, log, wait_until

# Nobody is removed for being starved by other tests, so any refusal or epoch is the runtime's own doing.
PATIENT = {"patience": 60}


def assert_never_aborted(cluster) -> None:
    """A void attempt whose gradients are carried shows only in the samples that its lost workers leave owed."""
    assert not cluster.events("refused")
    assert not [receipt for receipt in cluster.events("receipt") if receipt.cursor[1]]
    offers, receipts = [{(e.worker, e.step) for e in cluster.events(event)} for event in ("offered", "receipt")]
    assert offers == receipts


@pytest.mark.parametrize("whom", ["host", "worker"])
def test_sigterm_leaves_at_the_next_boundary_and_aborts_nothing(cluster, whom):
    start(cluster, args={"compute_s": 0.05}, min_workers=2, **PATIENT)
    for host, left in zip(cluster.hosts, (4, 2), strict=False):
        for pid in [host.pid] if whom == "host" else host.children():
            os.kill(pid, signal.SIGTERM)
        cluster.finish(host)
        step_on(cluster, members=left)
    stop_and_check(cluster)
    assert_never_aborted(cluster)


def test_hosts_that_are_given_notice_hand_over_their_only_copies(cluster):
    start(cluster, 3, 1, {"ballast": 3 << 20}, copies=1, **PATIENT)
    cluster.wait_status(lambda status: status["snapshot"], "a snapshot of a later step than 0")
    for host in cluster.hosts[:2]:
        host.terminate()
    cluster.finish(*cluster.hosts[:2])
    chronicle.kill(cluster.hosts[2], *cluster.coordinators)
    chronicle.restart(cluster.hosts[2], *cluster.coordinators)
    step_on(cluster)
    stop_and_check(cluster)


def test_when_all_are_given_notice_the_job_is_saved_but_not_finished(cluster):
    start(cluster, **PATIENT)
    for host in cluster.hosts:
        host.terminate()
    codes = [host.wait() for host in cluster.hosts]
    assert codes == [int("keep this disk (" in host.output()) for host in cluster.hosts] and 1 in codes
    status = cluster.status()
    assert (status["snapshot"], status["finished"]) == (newest_receipt(cluster), False)
    assert_never_aborted(cluster)
    chronicle.restart(*cluster.hosts)
    step_on(cluster, members=6)
    stop_and_check(cluster)


def test_a_host_that_is_given_notice_while_it_waits_for_others_just_goes(cluster):
    cluster.coordinator(min_workers=4)
    host = cluster.host(train, 2)
    cluster.wait_status(lambda status: len(status["learners"]) == 2, "two learners")
    host.terminate()
    cluster.finish()


@pytest.mark.parametrize("others", [3, 0])
def test_a_worker_steps_aside_and_catches_up(cluster, others):
    start(cluster, 1 + bool(others), 1 + bool(others), **PATIENT)
    cluster.flag("aside-host-0")
    aside = cluster.wait_events("aside")[0]
    cluster.wait_members(others)
    if others:
        step_on(cluster, 50, members=others)
    cluster.flag("back")
    step_on(cluster, worker=aside.worker, members=others + 1)
    stop_and_check(cluster)
    assert not cluster.events("refused")


def test_a_worker_that_is_aside_when_the_job_ends_ends_with_the_last_step(cluster):
    start(cluster, 2, 1, **PATIENT)
    cluster.flag("aside-host-0")
    step_on(cluster, 50, members=1)
    assert cluster.command("stop", "--join", cluster.addresses()).returncode == 0
    cluster.finish(cluster.hosts[1])
    cluster.flag("back")
    cluster.finish()
    check(cluster)
    assert {event.step for event in cluster.events("ended")} == {newest_receipt(cluster)}


def test_no_step_runs_below_min_workers(cluster):
    cluster.coordinator(min_workers=4)
    cluster.host(train, 2)
    cluster.wait_status(lambda status: "at least 4" in (status["waiting_for"] or "") and status["learners"], "why")
    second = cluster.host(train, 2)
    step_on(cluster)
    second.kill()
    stuck = cluster.wait_status(lambda status: "2 of at least 4" in (status["waiting_for"] or ""), "the reason")
    time.sleep(1)
    assert cluster.status()["committed"] == stuck["committed"]
    second.start()
    step_on(cluster)
    stop_and_check(cluster)
    assert {receipt.members for receipt in cluster.events("receipt")} == {4}


def test_workers_beyond_max_workers_are_hot_spares(cluster):
    start(cluster, 2, 2, min_workers=4, max_workers=4, **PATIENT)
    spares = cluster.host(train, 3)
    cluster.wait_events("joined", 3, host=spares.name)
    goal = newest_receipt(cluster) + 100
    wait_until(lambda: any(event.step > goal for event in cluster.events("applied", host=spares.name)), "the spares")
    status = cluster.status()
    assert (len(status["members"]), len(status["learners"])) == (4, 3)
    assert not cluster.events("offered", host=spares.name)
    cluster.hosts[0].kill()
    step_on(cluster, host=spares.name)
    stop_and_check(cluster, *cluster.hosts[1:])
    assert {receipt.members for receipt in cluster.events("receipt")} == {4}
    assert [event.step for event in cluster.events("ended")] == [newest_receipt(cluster)] * 5


def late_to_join(**args):
    log("imported")
    await_flag("join")
    train(**args)


@pytest.mark.parametrize("limit", [{"until": 30}, {"samples": 180}], ids=["until", "samples"])
def test_a_job_ends_with_a_snapshot_of_its_last_step_for_members_spares_and_latecomers(cluster, limit):
    cluster.coordinator(min_workers=2, max_workers=2, **PATIENT)
    late = cluster.host(late_to_join, 1, limit)
    cluster.wait_events("imported")
    cluster.finish(cluster.host(train, 2, limit), cluster.host(train, 2, limit))
    status = cluster.status()
    assert (status["committed"], status["snapshot"], status["finished"]) == (30, 30, True)
    cluster.flag("join")
    cluster.finish(late)
    check(cluster)
    assert [event.step for event in cluster.events("ended")] == [30] * 5


def test_a_finished_job_goes_on_when_it_is_run_again_with_a_later_end(cluster):
    cluster.coordinator(min_workers=2)
    for until in (10, 10, 25):
        cluster.finish(*[cluster.host(train, 1, {"until": until}, dir=cluster.dir / disk) for disk in "ab"])
        assert [event.step for event in cluster.events("ended")[-2:]] == [until] * 2
    check(cluster)


def test_a_whole_job_runs_over_tls_and_a_plain_host_is_turned_away(cluster):
    cluster.env["INSTEP_TOKEN"] = "correct horse battery staple"
    cluster.coordinator(tls=True)
    for _ in range(2):
        cluster.host(train, 1, tls=True)
    step_on(cluster, members=2)
    plain = cluster.host(train, no_tls=True)
    assert plain.wait() == 1 and "TLS" in plain.output()
    cluster.host(train)
    step_on(cluster, members=3)
    assert (
        cluster.command("export", "--out", cluster.dir / "out", "--join", cluster.addresses(), "--tls").returncode == 0
    )
    stop_and_check(cluster, *[host for host in cluster.hosts if host is not plain], flags=["--tls"])
