"""A job without a store, of which all hosts but one are lost without warning."""

import os
import shutil
import signal

import pytest

from chronicle import kill, newest_receipt, step_on, stop_and_check, train
from harness import first_to, flagged, log, wait_until

ARGS = {"size": 50_000, "ballast": 3 << 20}


def train_and_stop_the_coordinator(pid, **args):
    """After the flag `stop`, stops the coordinator once, before this worker has submitted anything for its step.

    So this host has heard of every commit. A coordinator that outlived the other hosts could instead remove them one by
    one, and move a whole snapshot to this disk, which would then have no reason to save another.
    """

    def on_step(_):
        if flagged("stop") and first_to("stop-taken"):
            os.kill(pid, signal.SIGSTOP)
            log("stopped")

    train(on_step=on_step, **args)


@pytest.mark.parametrize("is_back_at_once", [False, True])
def test_the_last_host_is_killed_while_it_waits_for_a_second_and_no_step_is_lost(cluster, is_back_at_once):
    """If it is back before the leader has missed it, its snapshot is copied to the new host, and needs no operator."""
    coordinator = cluster.coordinator(copies=2)
    last, *others = [cluster.host(train, 1, ARGS) for _ in range(5)]
    step_on(cluster, members=5)
    # Only a snapshot that all five take is spread so that each disk lacks a piece.
    first = newest_receipt(cluster)
    cluster.wait_status(lambda status: status["snapshot"] > first and status["copies"] == 2, "a snapshot", 90)

    kill(*others)
    wait_until(lambda: "the only host has saved a snapshot" in coordinator.output(), "the lone host's snapshot")
    confirmed = newest_receipt(cluster)
    kill(last)
    if not is_back_at_once:
        cluster.wait_status(lambda status: not status["snapshotting"], "the leader to miss the host")
    last.start()
    new = cluster.host(train, 1, ARGS)

    def has_gone_on() -> bool:
        return is_back_at_once and bool(cluster.events("receipt", host=new.name))

    cluster.wait_status(lambda status: status["data_lost"] or has_gone_on(), "the loss to be found")
    cluster.operate("recover", "--accept-data-loss")
    assert cluster.status()["committed"] >= confirmed
    step_on(cluster, members=2)
    stop_and_check(cluster, last, new)


def lose_the_coordinator_and_all_hosts_but_one(cluster):
    """Returns the coordinator, which has been started again, and the last host."""
    coordinator = cluster.coordinator(copies=2)
    last = cluster.host(train_and_stop_the_coordinator, 1, ARGS | {"pid": coordinator.pid})
    others = [cluster.host(train, 1, ARGS) for _ in range(4)]
    step_on(cluster, members=5)
    first = newest_receipt(cluster)
    cluster.wait_status(lambda status: status["snapshot"] > first and status["copies"] == 2, "a snapshot", 90)

    cluster.flag("stop")
    cluster.wait_events("stopped")
    kill(coordinator, *others)
    coordinator.start()
    return coordinator, last


def test_the_last_host_saves_the_state_although_the_coordinator_restarts_with_the_wave(cluster):
    coordinator, last = lose_the_coordinator_and_all_hosts_but_one(cluster)
    wait_until(lambda: "host has saved a snapshot" in coordinator.output(), "the last host's snapshot")
    confirmed = newest_receipt(cluster)
    kill(last)
    last.start()
    new = cluster.host(train, 1, ARGS)
    cluster.operate("recover", "--accept-data-loss")
    assert cluster.status()["committed"] >= confirmed
    step_on(cluster, members=2)
    stop_and_check(cluster, last, new)


def test_a_starting_leader_has_that_state_copied_to_a_new_host(cluster):
    coordinator, last = lose_the_coordinator_and_all_hosts_but_one(cluster)
    new = cluster.host(train, 1, ARGS)
    wait_until(lambda: "Other hosts have copies" in coordinator.output(), "a copy of the last host's snapshot")
    confirmed = newest_receipt(cluster)
    # The new host has no commit record, so only the copy itself says whose it is after a restart.
    kill(last, new)
    new.start()
    second = cluster.host(train, 1, ARGS)
    wait_until(lambda: coordinator.output().count("Other hosts have copies") >= 2, "a further copy")
    cluster.operate("recover", "--accept-data-loss")
    assert cluster.status()["committed"] >= confirmed
    step_on(cluster, members=2)
    stop_and_check(cluster, new, second)


def test_the_last_host_saves_the_state_on_its_notice_although_it_hears_no_coordinator(cluster):
    coordinator = cluster.coordinator(copies=2)
    last = cluster.host(train_and_stop_the_coordinator, 1, ARGS | {"pid": coordinator.pid})
    others = [cluster.host(train, 1, ARGS) for _ in range(4)]
    step_on(cluster, members=5)
    first = newest_receipt(cluster)
    cluster.wait_status(lambda status: status["snapshot"] > first and status["copies"] == 2, "a snapshot", 90)

    cluster.flag("stop")
    cluster.wait_events("stopped")
    kill(coordinator, *others)
    last.terminate()
    slots = last.dir / "pieces"
    wait_until(lambda: any(any(slot.read_bytes()) for slot in slots.glob("reserve-*")), "the last host's snapshot")
    confirmed = newest_receipt(cluster)
    kill(last)
    coordinator.start()
    last.start()
    new = cluster.host(train, 1, ARGS)
    wait_until(lambda: "host has saved a snapshot" in coordinator.output(), "the ledger to name that snapshot")
    cluster.operate("recover", "--accept-data-loss")
    assert cluster.status()["committed"] >= confirmed
    step_on(cluster, members=2)
    stop_and_check(cluster, last, new)


def test_the_last_hosts_snapshot_outlasts_the_ledger(cluster):
    coordinator = cluster.coordinator(copies=2)
    last, *others = [cluster.host(train, 1, ARGS) for _ in range(5)]
    step_on(cluster, members=5)
    first = newest_receipt(cluster)
    cluster.wait_status(lambda status: status["snapshot"] > first and status["copies"] == 2, "a snapshot", 90)

    kill(*others)
    slots = last.dir / "pieces"
    wait_until(lambda: any(any(slot.read_bytes()) for slot in slots.glob("reserve-*")), "the last host's snapshot")
    confirmed = newest_receipt(cluster)
    kill(coordinator, last)
    shutil.rmtree(coordinator.dir)
    last.start()
    coordinator.start()
    new = cluster.host(train, 1, ARGS)
    wait_until(lambda: "more of the last" in last.output_since_start(), "the wait for the absent hosts")
    cluster.operate("recover", "--accept-data-loss")
    assert cluster.status()["committed"] >= confirmed
    step_on(cluster, members=2)
    stop_and_check(cluster, last, new)
