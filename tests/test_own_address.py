"""A host on the coordinator's machine must be reachable from other machines, even if it gets there by loopback."""

import subprocess
from pathlib import Path

import pytest

import exact_sums
from harness import Cluster, wait_until
from harness.namespaces import run_isolated


def make_second_machine(cluster, has_two_networks):
    """Returns what runs a command there. On this one, as on Debian, the name `head` is 127.0.1.1."""
    other = cluster.spawn("second", ["unshare", "--net", "--mount", "sleep", "300"])
    wait_until(lambda: Path(f"/proc/{other.pid}/comm").read_text() == "sleep\n", "its namespaces")
    there = ("nsenter", "-t", str(other.pid), "-n", "-m")
    if has_two_networks:
        lines = "ip link add a0 type veth peer name a1; ip addr add dev a0 10.8.0.1/24; ip link set a0 up"
        subprocess.run(["sh", "-ec", lines], check=True)
    subprocess.run(f"ip link add v1 type veth peer name v2 netns {other.pid}".split(), check=True)
    for where, number, head in ((), 1, "127.0.1.1"), (there, 2, "10.9.0.1"):
        names = cluster.dir / f"hosts-{number}"
        names.write_text(f"127.0.0.1 localhost\n{head} head\n")
        lines = f"ip link set lo up; ip addr add dev v{number} 10.9.0.{number}/24; ip link set v{number} up"
        subprocess.run([*where, "sh", "-ec", f'{lines}; mount --bind "$0" /etc/hosts', names], check=True)
    return there


def train_on_two_machines(directory, listen, flags, has_two_networks):
    with Cluster(Path(directory)) as cluster:
        there = make_second_machine(cluster, has_two_networks)
        cluster.env["INSTEP_TOKEN"] = "correct horse battery staple"
        cluster.coordinator(listen=listen, min_workers=2, store=cluster.store())
        usual = {"args": {"until": 5}, "join": "head:7000", "listen": None}
        cluster.host(exact_sums.train, **usual | flags)
        cluster.host(exact_sums.train, wrapper=there, **usual)
        if flags.get("listen") == "127.0.0.1":
            warning = cluster.wait_status(lambda status: status["warnings"], "a warning")["warnings"][0]
            assert warning.startswith("host-0 advertises the loopback address")
        else:
            cluster.finish(timeout=90)


@pytest.mark.parametrize(
    ("listen", "flags", "has_two_networks"),
    [
        ("0.0.0.0:7000", {}, False),
        ("0.0.0.0:7000", {}, True),
        ("0.0.0.0:7000", {"join": "localhost:7000", "listen": "0.0.0.0:7100"}, False),
        ("head:7000", {"listen": "head"}, False),
        ("0.0.0.0:7000", {"listen": "127.0.0.1"}, False),
    ],
)
def test_a_host_beside_the_coordinator_is_reached_or_named(tmp_path, listen, flags, has_two_networks):
    options = {"listen": listen, "flags": flags, "has_two_networks": has_two_networks}
    run_isolated(train_on_two_machines, directory=str(tmp_path), **options)
