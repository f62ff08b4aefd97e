"""Two leaders on one store never make two histories, whichever ledgers they have."""

import time

import pytest

from chronicle import kill
from harness import wait_until
from scenario import (
    advance,
    assert_goes_on,
    assert_resumes_from_the_store_alone,
    assert_says_why,
    await_workers,
    back_up,
    goes_on,
    hold,
    newest,
    restore,
    start_alone,
    start_host,
    start_hosts,
    warm_up,
    with_store,
    within,
)


def test_a_paused_machine_wakes_after_its_replacement_has_taken_the_store(cluster):
    options = with_store(cluster)
    first = start_alone(cluster, workers=2, **options)
    warm_up(cluster, [first])
    first.pause()

    second = start_alone(cluster, workers=2, **options)
    assert_goes_on(cluster)
    first.resume()
    # Long enough for each to fence the other, if they were going to take turns.
    time.sleep(3 * options["takeover_wait"])
    assert_goes_on(cluster)
    for machine in first, second:
        if not goes_on(cluster, 5, [machine]):
            assert_says_why(cluster, machine)

    kill(first, second)
    start_alone(cluster, **options)
    assert_goes_on(cluster)


def test_a_stray_run_on_a_live_fleets_store_is_kept_out_or_takes_over(cluster):
    options = with_store(cluster)
    coordinator = cluster.coordinator(**options)
    hosts = start_hosts(cluster, 3)
    held_at = advance(cluster, hosts, 20)

    stray = start_alone(cluster, args={"until": held_at + 150}, **options)
    await_workers(cluster, [stray])
    within(5 * options["takeover_wait"], lambda: newest(cluster, [stray]) or not stray.running)
    if not newest(cluster, [stray]):
        assert_says_why(cluster, stray)
    hold(cluster, hosts, held_at + 20)
    # The fleet steps, and then is idle again, while the stray run still tries.
    within(30, lambda: newest(cluster, hosts) == held_at + 20 or not stray.running)
    within(5 * options["takeover_wait"], lambda: newest(cluster, [stray]))
    if newest(cluster, [stray]):
        within(30, lambda: not stray.running)
    kill(stray, coordinator, *hosts)

    for machine in coordinator, *hosts:
        machine.start()
    assert_goes_on(cluster, hosts=hosts)


@pytest.mark.parametrize("kind", ["directory", "s3"])
def test_leaders_that_keep_fencing_each_other_make_one_history(cluster, kind):
    """Each leader has its own ledger and host. They wait so briefly that they take a live leader for a lost one."""
    store = cluster.s3() if kind == "s3" else cluster.store()
    first = cluster.coordinator(store=store, takeover_wait=0.4)
    warm_up(cluster, [start_host(cluster, args={"compute_s": 0})])
    second = cluster.coordinator(store=store, takeover_wait=0.4)
    start_host(cluster, args={"compute_s": 0}, join=second.address)

    for turn in range(6):
        # The leader is stopped at any point of a commit, and wakes as the other is about to put its fence.
        waiting, leading = (cluster.hosts[1], first) if turn % 2 == 0 else (cluster.hosts[0], second)
        leading.pause()
        time.sleep(0.4 + 0.2 * turn)
        leading.resume()
        assert_goes_on(cluster)
        leading.pause()
        assert_goes_on(cluster, hosts=[waiting])
        leading.resume()
    assert_resumes_from_the_store_alone(cluster, store)


def test_a_standby_that_slept_through_an_etcd_rollback_goes_on_from_the_store(cluster):
    options = with_store(cluster) | {"etcd": cluster.etcd(1)}
    (etcd,) = cluster.etcd_members
    leader, standby_address = cluster.coordinator(**options), cluster.free_address()
    # A large state makes snapshots rare, so the old ledger's snapshot is still in the store.
    args, addresses = {"ballast": 8 << 20}, f"{leader.address},{standby_address}"
    hosts = start_hosts(cluster, 3, args=args, join=addresses)
    warm_up(cluster, hosts, 5)
    standby = cluster.coordinator(listen=standby_address, **options)
    # It must have read the ledger, and then seen it grow for some seconds, to believe that it is up to date.
    wait_until(lambda: cluster.command("status", "--join", standby_address).returncode == 0, "the standby")
    time.sleep(4)

    standby.pause()
    time.sleep(0.2)
    etcd.pause()
    back_up(etcd.dir)
    etcd.resume()
    advance(cluster, hosts, 40)
    kill(etcd, leader, *hosts)
    restore(etcd.dir)

    etcd.start()
    wait_until(lambda: "ready to serve client requests" in etcd.output_since_start(), "etcd to start")
    standby.resume()
    start_hosts(cluster, 3, args=args)
    assert_goes_on(cluster)
