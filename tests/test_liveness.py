"""Dead, silent and late members are removed, nobody else is, and they come back. Any mismatch fails a worker."""

import os
import signal
import time

import pytest

import exact_sums
import instep
from harness import log

pytestmark = pytest.mark.own_cores


def start(cluster, hosts=3, workers=2, **options):
    """A job that has run long enough, with everyone in it, to have a typical step."""
    cluster.coordinator(**options)
    for _ in range(hosts):
        cluster.host(exact_sums.train, workers, {"compute_s": 0.05})
    return cluster.wait_committed(cluster.wait_members(hosts * workers)["committed"] + 20)


def stop_and_check(cluster, before, victims, *hosts):
    """Returns the receipts since `before`, in each of which all who were under no fault must be members."""
    cluster.wait_committed(cluster.status()["committed"] + 3)
    cluster.flag("stop")
    cluster.finish(*hosts)
    receipts = [receipt for number, receipt in exact_sums.check(cluster).items() if number > before["committed"]]
    for receipt in receipts:
        assert set(before["members"]) - set(victims) <= set(receipt.members), "a healthy worker was removed"
    return receipts


def workers_of(cluster, *hosts):
    return {event.worker for host in hosts for event in cluster.events("offered", host=host.name)}


@pytest.mark.parametrize("victim", [1, "host"], ids=["worker", "host"])
def test_a_pause_of_30_s_costs_two_epochs_and_removes_nobody_else(cluster, victim):
    before, host = start(cluster), cluster.hosts[1]
    fault = exact_sums.order(cluster, "pause", host, victim)
    victims = workers_of(cluster, host) if victim == "host" else {fault.worker}
    if victim == "host":
        host.pause()
    time.sleep(30)
    during = cluster.status()
    assert set(during["members"]) == set(before["members"]) - victims
    assert during["committed"] > fault.step + 100, "the job waited for the sleeper"
    host.resume()
    cluster.wait_members(6)
    last = stop_and_check(cluster, before, victims)[-1]
    assert sorted(last.members) == sorted(before["members"])
    assert last.epoch <= before["epoch"] + 2


def test_a_worker_that_is_awake_but_late_is_removed_and_taken_back(cluster):
    before = start(cluster)
    fault = exact_sums.order(cluster, "stall", cluster.hosts[0], 0)
    assert fault.worker not in cluster.wait_committed(fault.step + 3)["members"]
    cluster.flag("go on")
    cluster.wait_members(6)
    assert stop_and_check(cluster, before, {fault.worker})[-1].epoch == before["epoch"] + 2


def test_with_patience_a_late_worker_is_waited_for(cluster):
    before = start(cluster, patience=60)
    fault = exact_sums.order(cluster, "stall", cluster.hosts[0], 0)
    time.sleep(8)
    status = cluster.status()
    assert status["committed"] == fault.step - 1 and status["waiting_for"]
    cluster.flag("go on")
    assert stop_and_check(cluster, before, set())[-1].epoch == before["epoch"]


def test_a_dead_worker_is_removed_at_once_whatever_the_patience(cluster):
    before = start(cluster, patience=60)
    fault = exact_sums.order(cluster, "kill", cluster.hosts[0], 0)
    assert cluster.wait_events("receipt", step=fault.step)[0].time - fault.time < 5
    assert stop_and_check(cluster, before, {fault.worker}, *cluster.hosts[1:])[-1].epoch == before["epoch"] + 1


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "silent"])
def test_losing_half_of_the_fleet_costs_two_epochs_at_most(cluster, how):
    before = start(cluster, hosts=8, workers=1)
    lost = cluster.hosts[::2]
    for pid in [pid for host in lost for pid in (*host.children(), host.pid)]:
        os.kill(pid, how)
    cluster.wait_members(4)
    last = stop_and_check(cluster, before, workers_of(cluster, *lost), *cluster.hosts[1::2])[-1]
    assert last.epoch <= before["epoch"] + 2


def test_a_coordinator_that_was_paused_blames_nobody(cluster):
    before = start(cluster)
    cluster.coordinators[0].pause()
    time.sleep(5)
    cluster.coordinators[0].resume()
    assert stop_and_check(cluster, before, set())[-1].epoch == before["epoch"]


def all_slow_at_once():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps(until=40):
            time.sleep(6 if step.number == 30 else 0.02)
            step.submit("t", 1)
            log("receipt", epoch=step.commit().epoch)


def test_when_all_are_slow_nobody_is_late(cluster):
    cluster.run(all_slow_at_once)
    epochs = [event.epoch for event in cluster.events("receipt")]
    assert epochs == [epochs[0]] * 4 * 40
