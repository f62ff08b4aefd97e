"""One name in `--join` for several coordinators."""

import shutil
import socket
import subprocess
import time

import pytest

import instep
from harness import log, wait_until
from harness.cluster import INSTEP, command_for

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
