"""Without a store, the copies of a finished job's snapshot are replaced while its program is still evaluating."""

import numpy as np
import pytest
from safetensors.numpy import load_file

import instep
from harness import await_flag, host_name, log, wait_until


def train_and_evaluate():
    state = {"w": np.zeros(5_000_000)}
    with instep.join(state, lambda update: state.update(w=state["w"] + 1), batch=1) as job:
        for step in job.steps(until=5):
            step.commit()
        log("evaluating")
        await_flag(f"leave-{host_name()}")


def start(cluster, count):
    cluster.coordinator(min_workers=count, copies=2)
    hosts = [cluster.host(train_and_evaluate) for _ in range(count)]
    cluster.wait_events("evaluating", count)
    return hosts


def wait_for_two_copies(cluster, hosts):
    def is_repaired():
        status = cluster.status()
        return len(status["members"]) <= len(hosts) and status["copies"] == 2

    wait_until(is_repaired, "the lost copies to be replaced")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_hosts_that_are_lost_one_at_a_time_during_the_evaluation_take_nothing_along(cluster, fault):
    hosts = start(cluster, 4)
    for _ in range(2):
        getattr(hosts.pop(), fault)()
        wait_for_two_copies(cluster, hosts)
    for host in hosts:
        cluster.flag(f"leave-{host.name}")
    cluster.finish(*hosts)
    result = cluster.command("export", "--dir", hosts[0].dir, "--out", cluster.dir / "state")
    assert result.returncode == 0, result.stderr
    assert (load_file(cluster.dir / "state")["w"] == 5).all()
