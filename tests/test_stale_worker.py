"""A worker that runs another version of the script hurts only itself, even if no loop catches any error."""

from harness import wait_until
from scenario import assert_goes_on, await_workers, events_of, start_host, start_hosts, warm_up, within


def test_a_joiner_with_an_extra_tensor_costs_no_healthy_worker_a_restart(cluster):
    cluster.coordinator()
    hosts = start_hosts(cluster, 3, workers=2)
    await_workers(cluster, hosts, workers=6)
    warm_up(cluster, hosts)

    stale = start_host(cluster, args={"extra": "loss"})
    wait_until(lambda: events_of(cluster, "receipt", [stale]) or events_of(cluster, "error", [stale]), "its first step")
    within(15, lambda: not stale.running)

    assert not events_of(cluster, "error", hosts)
    assert all(host.running for host in hosts) and len(events_of(cluster, "started", hosts)) == 6
    assert not events_of(cluster, "receipt", [stale])
    first_error = events_of(cluster, "error", [stale])[0]
    assert first_error.kind == "MismatchError" and "loss" in first_error.message
    assert_goes_on(cluster, hosts=hosts)
