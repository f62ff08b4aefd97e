"""Hosts that need the state together pass it on to each other. The simulator has a thousand of them."""

from chronicle import kill, step_on, stop_and_check, train
from harness.store_proxy import StoreProxy
from scenario import lose

MB = 1_000_000
HERD = 8


def test_the_hosts_that_replace_an_emptied_pool_read_the_store_about_once(cluster):
    args = {"ballast": 20 * MB, "compute_s": 0.1}
    url = cluster.s3()
    with StoreProxy(cluster) as proxy:
        coordinator = cluster.coordinator(store=url, patience=60)
        first = cluster.host(train, args=args)
        step_on(cluster)
        kill(first)
        lose(first)
        # However slowly the hosts start, they are then welcomed together.
        kill(coordinator)
        herd = [cluster.host(train, args=args) for _ in range(HERD)]
        cluster.wait_events("started", count=1 + HERD)
        proxy.reads.clear()
        coordinator.start()
        cluster.wait_events("joined", count=1 + HERD)
        # The leader's scrub may read the snapshot once too.
        assert 20 * MB <= sum(size for _, size in proxy.reads) <= 3 * 21 * MB
        step_on(cluster, members=HERD)
        stop_and_check(cluster, *herd)
