"""Without a store, the copies of a finished job's snapshot are replaced while its program is still evaluating."""

import time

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


def start(cluster, count, copies=2):
    cluster.coordinator(min_workers=count, copies=copies)
    hosts = [cluster.host(train_and_evaluate) for _ in range(count)]
    cluster.wait_events("evaluating", count)
    return hosts


def wait_for_two_copies(cluster, hosts, timeout=60):
    def is_repaired():
        status = cluster.status()
        return len(status["members"]) <= len(hosts) and status["copies"] == 2

    wait_until(is_repaired, "the lost copies to be replaced", timeout)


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


def leave(cluster, host):
    cluster.flag(f"leave-{host.name}")
    cluster.finish(host)


def train_further():
    state = {"w": np.zeros(5_000_000)}
    with instep.join(state, lambda update: state.update(w=state["w"] + 1), batch=1) as job:
        for step in job.steps(until=6):
            step.commit()


def test_a_job_whose_programs_have_ended_seconds_apart_is_resumed_without_its_last_host(cluster):
    hosts = start(cluster, 3)
    leave(cluster, hosts[0])
    # Longer than the leader waits before it replaces a copy.
    time.sleep(3)
    leave(cluster, hosts[1])
    leave(cluster, hosts[2])
    (old,) = cluster.coordinators
    old.kill()
    cluster.coordinator(min_workers=2, copies=2, listen=old.address, dir=cluster.dir / old.name)
    for host in hosts[:2]:
        cluster.host(train_further, dir=host.dir)
    cluster.wait_committed(6)


def test_lost_copies_are_replaced_although_fewer_hosts_stay_than_the_job_wants_copies(cluster):
    hosts = start(cluster, 4, copies=3)
    leave(cluster, hosts.pop())
    hosts.pop().kill()
    wait_for_two_copies(cluster, hosts, timeout=10)


def test_hosts_that_exit_one_after_another_leave_the_model_with_the_last(cluster):
    *others, last = start(cluster, 5)
    for host in others:
        leave(cluster, host)
        assert "keep this disk" not in host.output()
    leave(cluster, last)
    assert "keep this disk" in last.output()
    result = cluster.command("export", "--dir", last.dir, "--out", cluster.dir / "state")
    assert result.returncode == 0, result.stderr
    assert (load_file(cluster.dir / "state")["w"] == 5).all()
