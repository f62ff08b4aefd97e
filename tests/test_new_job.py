"""A job on etcd without a store, between `instep init` and its first host."""

import time

from chronicle import kill
from harness import wait_until
from scenario import assert_goes_on, assert_waits_for, back_up, goes_on, restore, start_hosts

# The pause is the fault itself. It is longer than a leader trusts the ledger without asking etcd.
PAUSE_SECONDS = 8


def create(cluster):
    coordinator = cluster.coordinator(etcd=cluster.etcd(1))
    return coordinator, cluster.etcd_members[0]


def test_a_new_job_needs_no_operator_after_its_coordinator_was_paused(cluster):
    coordinator, _ = create(cluster)
    coordinator.pause()
    time.sleep(PAUSE_SECONDS)
    coordinator.resume()
    start_hosts(cluster, 1)
    assert_goes_on(cluster)


def test_it_waits_if_etcd_was_restored_during_the_pause(cluster):
    coordinator, etcd = create(cluster)
    coordinator.pause()
    etcd.pause()
    back_up(etcd.dir)
    etcd.resume()
    time.sleep(PAUSE_SECONDS)
    kill(etcd)
    restore(etcd.dir)
    etcd.start()
    wait_until(lambda: "ready to serve client requests" in etcd.output_since_start(), "etcd to start")
    coordinator.resume()
    start_hosts(cluster, 1)
    assert_waits_for(cluster, "the ledger knows of none")
    assert not goes_on(cluster, 3)
    assert_waits_for(cluster, "the ledger knows of none")


def test_a_new_job_needs_no_operator_after_its_coordinator_has_restarted(cluster):
    coordinator, _ = create(cluster)
    kill(coordinator)
    coordinator.start()
    start_hosts(cluster, 1)
    assert_goes_on(cluster)


def test_a_restarted_coordinator_waits_if_etcd_was_restored_after_the_first_steps(cluster):
    coordinator, etcd = create(cluster)
    etcd.pause()
    back_up(etcd.dir)
    etcd.resume()
    start_hosts(cluster, 1)
    assert_goes_on(cluster)
    kill(coordinator, etcd, *cluster.hosts)
    restore(etcd.dir)
    etcd.start()
    wait_until(lambda: "ready to serve client requests" in etcd.output_since_start(), "etcd to start")
    coordinator.start()
    start_hosts(cluster, 1)
    assert_waits_for(cluster, "the ledger knows of none")
    assert not goes_on(cluster, 9)
    assert_waits_for(cluster, "the ledger knows of none")
