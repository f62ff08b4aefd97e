"""After the ledger is lost or rolled back, the job goes on from its own last committed step, or waits and says why."""

import pytest

from chronicle import kill, restart
from scenario import (
    advance,
    assert_goes_on,
    assert_says_why,
    await_workers,
    back_up,
    events_of,
    forget_history,
    goes_on,
    hold,
    lose,
    release,
    restore,
    start_alone,
    start_host,
    start_hosts,
    with_store,
    within,
)
from step_cost import Cost, Meter


def test_a_disk_with_a_longer_job_neither_replaces_the_job_nor_costs_it_its_store(cluster):
    pilot = start_alone(cluster, args={"until": 500, "compute_s": 0})
    cluster.finish(pilot)
    forget_history(cluster)

    coordinator = cluster.coordinator(**with_store(cluster))
    hosts = start_hosts(cluster, 3)
    advance(cluster, hosts, 40)
    kill(coordinator, *hosts)
    lose(coordinator)

    restart(*hosts)
    stranger = start_host(cluster, dir=pilot.dir)
    await_workers(cluster, [*hosts, stranger])
    coordinator.start()
    assert_goes_on(cluster, hosts=hosts)
    within(10, lambda: not stranger.running)
    assert not events_of(cluster, "offered", [stranger]), "a host whose disk holds another job was let in"
    assert_says_why(cluster, stranger)

    kill(coordinator, *hosts, stranger)
    coordinator.start()
    start_host(cluster)
    assert_goes_on(cluster)


def test_an_old_ledger_and_the_one_host_that_agrees_with_it_wait_for_the_others(cluster):
    coordinator = cluster.coordinator()
    stale, *others = start_hosts(cluster, 3)
    advance(cluster, [stale, *others], 20)
    coordinator.pause()
    back_up(coordinator.dir)
    kill(stale)
    coordinator.resume()
    advance(cluster, others, 100)
    kill(coordinator, *others)
    restore(coordinator.dir)

    restart(coordinator, stale)
    assert not goes_on(cluster, 25)
    assert_says_why(cluster, coordinator)
    restart(*others)
    assert_goes_on(cluster)


@pytest.mark.timeout(1800)  # The meter ends it if steps stop or cost too much.
def test_steps_that_an_operator_gave_up_stay_given_up_when_their_disk_turns_up(cluster):
    meter = Meter(cluster)
    coordinator = cluster.coordinator()
    old = start_host(cluster, args={"compute_s": 0})
    hold(cluster, [old], 400)
    meter.run_until(400, Cost(processor_ms=70, idle_ms=20, syncs=8))
    kill(coordinator, old)

    forget_history(cluster)
    hosts = start_hosts(cluster, 3)
    coordinator.start()
    await_workers(cluster, hosts)
    cluster.operate("recover", "--accept-data-loss")
    advance(cluster, hosts, 20)

    found = start_host(cluster, dir=old.dir)
    await_workers(cluster, [found])
    advance(cluster, hosts, 40)
    kill(coordinator, *hosts, found)
    lose(coordinator)

    restart(*hosts, found)
    await_workers(cluster, [*hosts, found])
    coordinator.start()
    assert_goes_on(cluster)


def test_an_empty_ledger_and_a_new_host_start_no_new_job_while_the_old_hosts_are_paused(cluster):
    coordinator = cluster.coordinator()
    hosts = start_hosts(cluster, 3)
    advance(cluster, hosts, 60)
    kill(coordinator)
    lose(coordinator)
    for host in hosts:
        host.pause()

    await_workers(cluster, [start_host(cluster)])
    coordinator.start()
    assert not goes_on(cluster, 12)
    assert_says_why(cluster, coordinator)

    release(cluster, hosts)
    for host in hosts:
        host.resume()
    assert_goes_on(cluster, hosts=hosts)
