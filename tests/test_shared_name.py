"""One name in `--join` for several coordinators."""

import contextlib
import json
import shutil
import socket
import subprocess
import time

import pytest

import instep
from harness import log, wait_until
from harness.cluster import INSTEP, command_for
from harness.obstacles import Valve

PRIVATE_MOUNTS = ["unshare", "--mount", "--map-root-user"]


def train():
    log("started")
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            step.submit("t", 1)
            step.commit()


@pytest.fixture(autouse=True)
def need_private_mounts():
    if not shutil.which("unshare") or subprocess.run([*PRIVATE_MOUNTS, "true"], check=False).returncode:
        pytest.skip("it needs a mount namespace, for a list of host names of its own")


def test_a_host_finds_the_leader_among_the_addresses_of_one_name(cluster):
    etcd, store = cluster.etcd(1), cluster.store()
    address, port = cluster.free_address().split(":")
    for number in 201, 202:
        cluster.coordinator(etcd=etcd, store=store, listen=f"{address.rpartition('.')[0]}.{number}:{port}")
    leader = cluster.leader()
    (standby,) = (it for it in cluster.coordinators if it is not leader)

    # A leader that hears no host would hand over.
    cluster.host(train)
    cluster.wait_members(1)
    names = cluster.dir / "names"

    def list_under_the_name(*coordinators):
        names.write_text("".join(f"{it.address.partition(':')[0]} control.example\n" for it in coordinators))

    # The standby is the first to answer, as the nearest machine would be.
    list_under_the_name(standby)
    in_namespace = [*PRIVATE_MOUNTS, "sh", "-c", f'mount --bind "{names}" /etc/hosts && exec "$@"', "sh"]
    run = [INSTEP, "run", "--join", f"control.example:{port}", "--workers", "1", "--dir", str(cluster.dir / "host")]
    cluster.spawn("host", [*in_namespace, *run, "--", *command_for(train)])
    cluster.wait_events("started", 2)
    list_under_the_name(standby, leader)
    cluster.wait_members(2, timeout=30)

    leader.kill()
    step = cluster.wait_status(lambda it: it["leading"], "a new leader")["committed"]
    cluster.wait_status(lambda it: it["committed"] > step + 3 and len(it["members"]) == 2, "steps with both hosts")


def test_a_host_does_not_keep_dialling_all_addresses_while_its_leader_waits_for_a_quorum(cluster):
    leader = cluster.coordinator()
    lost = cluster.host(train)
    cluster.wait_committed(1)
    leader.kill()
    lost.kill()
    leader.start()

    address, port = leader.address.split(":")
    other = f"{address.rpartition('.')[0]}.202"
    names = cluster.dir / "names"
    names.write_text(f"{address} control.example\n")
    in_namespace = [*PRIVATE_MOUNTS, "sh", "-c", f'mount --bind "{names}" /etc/hosts && exec "$@"', "sh"]
    run = [INSTEP, "run", "--join", f"control.example:{port}", "--workers", "1", "--dir", str(cluster.dir / "host")]
    host = cluster.spawn("host", [*in_namespace, *run, "--", *command_for(train)])
    wait_until(lambda: "instep recover" in host.output(), "the host to hear what the leader waits for")

    with socket.create_server((other, int(port))) as listener:
        listener.settimeout(60)
        names.write_text(f"{address} control.example\n{other} control.example\n")
        began = time.monotonic()
        for _ in range(4):
            listener.accept()[0].close()
        assert time.monotonic() - began > 5


class Name:
    """Two coordinators on one port, of which the first leads and reaches etcd through a valve."""

    def __init__(self, cluster, stack):
        etcd, gate = cluster.etcd(1), cluster.free_address()
        wait_until(lambda: "ready to serve" in cluster.etcd_members[0].output(), "etcd to start")
        self.valve = stack.enter_context(contextlib.closing(Valve(gate, etcd.removeprefix("http://"))))
        address, port = cluster.free_address().split(":")
        subnet = address.rpartition(".")[0]
        self.cluster, self.file, self.join = cluster, cluster.dir / "names", f"control.example:{port}"
        self.old = cluster.coordinator(etcd=gate, listen=f"{subnet}.201:{port}")
        self.stands_for(self.old)
        self.spawn("host", "run", "--workers", "1", "--dir", str(cluster.dir / "host"), "--", *command_for(train))
        cluster.wait_committed(3)
        self.new = cluster.coordinator(etcd=etcd, listen=f"{subnet}.202:{port}")
        wait_until(lambda: "listening" in self.new.output(), "the standby to start")

    def stands_for(self, *coordinators) -> None:
        self.file.write_text("".join(f"{it.address.partition(':')[0]} control.example\n" for it in coordinators))

    def spawn(self, name: str, verb: str, *arguments: str):
        in_namespace = [*PRIVATE_MOUNTS, "sh", "-c", f'mount --bind "{self.file}" /etc/hosts && exec "$@"', "sh"]
        return self.cluster.spawn(name, [*in_namespace, INSTEP, verb, "--join", self.join, *arguments])

    def depose(self) -> None:
        """Cuts the leader off from etcd, and waits until the standby has claimed the office."""
        self.valve.flowing.clear()
        self.cluster.wait_status(lambda it: it["leader"] == self.new.address, "the takeover")

    def wait_for_steps(self) -> None:
        wait_until(lambda: "leading term" in self.new.output(), "the new leader to hear the host")
        self.cluster.wait_committed(self.cluster.wait_committed(3)["committed"] + 10)


@pytest.fixture
def name(cluster):
    with contextlib.ExitStack() as stack:
        yield Name(cluster, stack)


def test_a_host_leaves_a_leader_that_cannot_know_that_it_was_deposed(name):
    name.stands_for(name.old, name.new)
    name.depose()
    name.wait_for_steps()


def test_a_host_follows_a_name_that_has_passed_to_the_new_leader(name):
    name.depose()
    name.stands_for(name.new)
    name.valve.flowing.set()
    wait_until(lambda: "stepping down" in name.old.output(), "the old leader to step down")
    # Otherwise it would lead again in time, since leaders without hosts take turns.
    name.valve.flowing.clear()
    name.wait_for_steps()


def test_a_command_hears_every_coordinator_that_a_name_stands_for(name):
    name.depose()
    for number, order in enumerate([(name.old, name.new), (name.new, name.old)] * 10):
        name.stands_for(*order)
        command = name.spawn(f"status-{number}", "status", "--json")
        assert command.wait() == 0 and json.loads(command.output())["leader"] == name.new.address
