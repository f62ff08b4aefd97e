"""Addresses that lead to another job, to a deposed leader, to a refusal, or twice to one coordinator."""

import contextlib
import json
import shutil
import socket

import pytest

from chronicle import step_on, train
from harness import INSTEP, wait_until
from harness.obstacles import Valve
from harness.tap import split


def another_job(cluster, address=None):
    address = address or cluster.free_address()
    command = [INSTEP, "coordinator", "--listen", address, "--dir", cluster.dir / "other"]
    other = cluster.spawn("other", command, address=address)
    assert cluster.command("init", "--join", address).returncode == 0
    return other


def is_listening(address: str) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(split(address)) == 0


def status_of(cluster, *target) -> dict:
    result = cluster.command("status", "--json", *target)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_a_command_that_is_given_two_jobs_changes_neither(cluster):
    ours, other = cluster.coordinator(), another_job(cluster)
    result = cluster.command("resize", "--max-workers", 7, "--join", f"{ours.address},{other.address}")
    assert result.returncode == 1 and "different jobs" in result.stderr
    assert [status_of(cluster, "--join", it.address)["max_workers"] for it in (ours, other)] == [None, None]


def test_a_new_host_that_is_given_two_jobs_joins_neither(cluster):
    ours, other = cluster.coordinator(), another_job(cluster)
    host = cluster.host(train, join=f"{ours.address},{other.address}")
    assert host.wait(30) != 0 and "different jobs" in host.output()
    assert not cluster.events("applied")


def test_a_host_leaves_alone_a_job_that_appears_at_one_of_its_addresses(cluster):
    ours, address = cluster.coordinator(), cluster.free_address()
    host = cluster.host(train, join=f"{ours.address},{address}")
    step_on(cluster)
    host.kill()
    other = another_job(cluster, address)
    host.start()
    wait_until(lambda: "is left out" in host.output_since_start(), "the host to tell the jobs apart", 30)
    step_on(cluster)
    assert "stepping down" not in other.output()


def test_a_leader_that_cannot_know_that_it_was_deposed_is_not_believed(cluster):
    etcd, address = cluster.etcd(1), cluster.free_address()
    wait_until(lambda: is_listening(etcd.removeprefix("http://")), "etcd to start")
    with contextlib.closing(Valve(address, etcd.removeprefix("http://"))) as valve:
        old = cluster.coordinator(etcd=f"http://{address}")
        new = cluster.coordinator(etcd=etcd)
        wait_until(lambda: "listening" in new.output(), "the standby to start")
        valve.flowing.clear()
        wait_until(lambda: status_of(cluster, "--join", new.address)["leader"] == new.address, "the takeover")
        for addresses in [f"{old.address},{new.address}", f"{new.address},{old.address}"] * 10:
            assert status_of(cluster, "--join", addresses)["leader"] == new.address


def test_a_refusal_at_one_address_keeps_nobody_from_the_leader(cluster):
    cluster.env["INSTEP_TOKEN"] = "correct horse battery staple"
    cluster.coordinator()
    cluster.connection_flags = ["--no-tls"]
    misconfigured = cluster.coordinator()
    cluster.connection_flags = []
    wait_until(lambda: "listening" in misconfigured.output(), "the second coordinator to start")
    for _ in range(5):
        assert status_of(cluster, "--join", cluster.addresses())["leading"]
    cluster.finish(cluster.host(train, args={"until": 3}))


def test_a_host_keeps_one_link_to_a_coordinator_with_two_addresses(cluster):
    coordinator, alias = cluster.coordinator(patience=60), cluster.free_address()
    with contextlib.closing(Valve(alias, coordinator.address)):
        host = cluster.host(train, join=f"{coordinator.address},{alias}")
        wait_until(lambda: "the same coordinator as" in host.output(), "the host to notice", 30)
        step_on(cluster, 20)
        assert "connected again" not in coordinator.output()


@pytest.mark.parametrize("copy", ["bytes", "link"])
def test_a_command_for_a_copy_of_a_directory_does_not_reach_the_original(cluster, copy):
    host, backup = cluster.host(train), cluster.dir / "backup"
    step_on(cluster)
    (backup / "ledger").mkdir(parents=True)
    if copy == "link":
        (backup / "coordinator").hardlink_to(host.dir / "coordinator")
    else:
        shutil.copy(host.dir / "coordinator", backup)
    for verb in "status", "stop":
        result = cluster.command(verb, "--dir", backup)
        assert result.returncode == 1 and "no job is running" in result.stderr
    assert not status_of(cluster, "--dir", host.dir)["finished"]
