"""`--save snapshots` on real processes. The drill's tests cover `auto`."""

import pytest

from campaigns import saving_and_joining
from chronicle import kill, newest_receipt, train


def advance_always(**options):
    train(advances=lambda step: True, **options)


@pytest.mark.parametrize("has_store", [False, True])
def test_one_machine_resumes_at_or_after_its_last_receipt(cluster, has_store):
    flags = {"save": "snapshots", "store": cluster.store() if has_store else None, "workers": 2}
    first = cluster.host(advance_always, **flags)
    cluster.wait_events("receipt", 100)
    kill(first)
    receipt, digests = newest_receipt(cluster), {event.step: event.digest for event in cluster.events("applied")}
    until = max(digests) + 30
    cluster.finish(cluster.host(advance_always, args={"until": until}, dir=first.dir, **flags))
    resumed = min((event for event in cluster.events("offered") if event.host == "host-1"), key=lambda it: it.step)
    assert resumed.step > receipt and resumed.digest == digests[resumed.step - 1]
    assert newest_receipt(cluster) == until


def test_a_fleet_without_a_store_resumes_after_its_last_receipt_although_a_disk_is_lost(cluster):
    cluster.coordinator(save="snapshots", min_workers=3)
    hosts = [cluster.host(advance_always) for _ in range(3)]
    cluster.wait_events("receipt", 100)
    assert cluster.status()["saving"]["by"] == "snapshots"
    kill(*hosts)
    receipt, digests = newest_receipt(cluster), {event.step: event.digest for event in cluster.events("applied")}
    old, args = {event.host for event in cluster.events("offered")}, {"until": max(digests) + 30}
    restarted = [cluster.host(advance_always, args=args, dir=host.dir) for host in hosts[:2]]
    cluster.finish(*restarted, cluster.host(advance_always, args=args))
    resumed = min((event for event in cluster.events("offered") if event.host not in old), key=lambda it: it.step)
    assert resumed.step > receipt and resumed.digest == digests[resumed.step - 1]
    assert newest_receipt(cluster) == args["until"]


def test_status_says_how_steps_are_committed(cluster):
    cluster.coordinator(store=cluster.store(), save="snapshots")
    cluster.host(advance_always)
    cluster.wait_committed(20)
    assert cluster.status()["saving"] == {"by": "snapshots", "reason": "--save is `snapshots`"}


@pytest.mark.timeout(900)  # Each of its waits has a limit of its own.
def test_a_takeover_costs_commits_by_snapshot_one_snapshots_time_at_most(cluster):
    saving_and_joining.test_receipts_keep_coming_by_snapshot(cluster, "restart_coordinator")
