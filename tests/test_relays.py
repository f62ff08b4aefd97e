"""The relay trial: a relay that dies or falls silent takes nobody else out of the job."""

import pytest

from chronicle import start, step_on, stop_and_check, train
from harness import wait_until


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_lost_relay_does_not_condemn_its_children(cluster, fault):
    cluster.env["INSTEP_TRIAL_RELAYS"] = "4"
    start(cluster, 1, 1)
    log = cluster.coordinators[0].output
    wait_until(lambda: "behind 1 relays" in log(), "the first host to be a relay")
    children = [cluster.host(train) for _ in range(3)]
    step_on(cluster, members=4)
    wait_until(lambda: "3 of 4 hosts are behind 1 relays" in log(), "the tree")
    before = cluster.status()
    getattr(cluster.hosts[0], fault)()
    step_on(cluster, 20, members=3)
    assert cluster.status()["epoch"] == before["epoch"] + 1
    stop_and_check(cluster, *children)
