"""Delegates and zones on real processes. The simulator's scripts have the wide fleets."""

import time

import numpy as np

import instep
from harness import log


def train():
    state = {"count": np.zeros(1, np.int64)}

    def apply(update):
        state["count"] += 1
        if not np.array_equal(update["ramp"], np.arange(1 << 16, dtype=np.float32)):
            log("wrong")

    with instep.join(state, apply, batch=1, timeout=600) as job:
        for step in job.steps():
            time.sleep(0.05)
            step.submit("ramp", np.arange(1 << 16, dtype=np.float32))
            step.commit()


def wait_for_groups(cluster, count: int) -> dict[str, dict]:
    def are_grouped(status):
        return sum(host["delegate"] is not None for host in status["hosts"]) == count

    status = cluster.wait_status(are_grouped, "every host to have a delegate", timeout=240)
    return {host["name"]: host for host in status["hosts"]}


def test_each_zone_has_its_own_delegate_and_its_hosts_outlive_that(cluster):
    cluster.coordinator(patience=600, delegates_from=2, store=cluster.store())
    processes = {f"host-{index}": cluster.host(train, zone=zone) for index, zone in enumerate("aaabb")}
    cluster.wait_members(5)
    hosts = wait_for_groups(cluster, 5)
    assert [hosts[hosts[name]["delegate"]]["zone"] for name in processes] == list("aaabb")

    delegate = hosts["host-0"]["delegate"]
    processes[delegate].pause()

    def are_the_others_heard_directly(status):
        others = [host for host in status["hosts"] if host["name"] != delegate]
        return all(host["delegate"] != delegate and host["silent_ms"] < 1000 for host in others)

    cluster.wait_status(are_the_others_heard_directly, "the paused delegate's group to do without it")
    processes[delegate].kill()
    status = cluster.wait_members(4)
    assert cluster.wait_committed(status["committed"] + 5)["epoch"] == status["epoch"]
    assert not cluster.events("wrong")
