"""IPv6, slow lookups and slow lines between hosts, coordinators and etcd."""

import contextlib
import shutil
import socket
import subprocess
import threading
import time

import pytest

from chronicle import step_on, train
from harness import INSTEP, wait_until
from harness.obstacles import Valve
from harness.tap import split

TOKEN = "correct horse battery staple"

RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    const char *suffix = name ? strstr(name, ".example") : NULL;
    if (suffix) {
        sleep(atoi(getenv("LOOKUP_SECONDS")));
        if (access(getenv("OUTAGE_FILE"), F_OK) == 0) return EAI_AGAIN;
        name = strncmp(name, "ipv6.", 5) ? strndupa(name, suffix - name) : "::1";
    }
    return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}
"""


def resolver(cluster, lookup_seconds: int) -> dict[str, str]:
    """An environment in which the name `ADDRESS.example` stands for that address, until the flag `outage` is set.

    The name `ipv6.example` stands for `::1`.
    """
    if shutil.which("cc") is None:
        pytest.skip("the resolver is a library that needs a C compiler")
    library, outage = cluster.dir / "resolver.so", cluster.dir / "outage.flag"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=RESOLVER.encode(), check=True)
    return {"LD_PRELOAD": str(library), "LOOKUP_SECONDS": str(lookup_seconds), "OUTAGE_FILE": str(outage)}


@pytest.fixture
def ipv6_address(cluster) -> str:
    cluster.env["INSTEP_TOKEN"] = TOKEN
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this machine has no IPv6")
    return f"[::1]:{cluster.free_address().rpartition(':')[2]}"


@pytest.mark.parametrize("flags", [{"advertise": "[::1]"}, {"listen": "[::]:0"}, {}])
def test_hosts_reach_each_other_over_ipv6(cluster, ipv6_address, flags):
    cluster.coordinator(listen=ipv6_address, min_workers=2)
    cluster.finish(*[cluster.host(train, args={"until": 3}, **{"listen": None} | flags) for _ in range(2)], timeout=60)


def test_a_host_on_ipv6_may_advertise_a_name_that_is_not_known_yet(cluster, ipv6_address):
    """A pod's name is entered only once the pod is ready."""
    env = resolver(cluster, 0)
    cluster.coordinator(listen=ipv6_address, min_workers=2)
    cluster.flag("outage")
    hosts = [cluster.host(train, args={"until": 3}, env=env, listen=None, advertise="ipv6.example") for _ in range(2)]
    cluster.wait_events("started", 2)
    (cluster.dir / "outage.flag").unlink()
    cluster.finish(*hosts, timeout=60)


def test_a_host_does_not_advertise_ipv6_while_it_listens_on_ipv4(cluster, ipv6_address):
    cluster.coordinator(listen=ipv6_address)
    host = cluster.host(train, listen="0.0.0.0:0")
    assert host.wait(30) == 1 and "--listen [::]" in host.output()


def test_an_advertised_address_with_a_port_is_refused(cluster):
    for process in cluster.coordinator(advertise="127.0.0.1:7", init=False), cluster.host(train, advertise="[::1]:7"):
        assert process.wait(30) == 2 and "without a port" in process.output()


@pytest.mark.parametrize("lookup_seconds", [5, 10])
def test_a_coordinator_keeps_its_connection_to_an_etcd_whose_name_is_slow_to_look_up(cluster, lookup_seconds):
    """A lookup takes 5 s for each name server that is down."""
    etcd = cluster.etcd(1).replace(".1:", ".1.example:")
    cluster.coordinator(etcd=etcd, store=cluster.store(), env=resolver(cluster, lookup_seconds))
    cluster.finish(cluster.host(train, args={"until": 20}), timeout=60)


def test_hosts_find_each_other_and_their_coordinator_again_while_no_name_can_be_looked_up(cluster):
    cluster.env["INSTEP_TOKEN"] = TOKEN
    env, coordinator = resolver(cluster, 0), cluster.coordinator(store=cluster.store(), min_workers=3)
    subnet, join = coordinator.address.rpartition(".")[0], coordinator.address.replace(":", ".example:")
    for address in (f"{subnet}.{number}" for number in range(2, 5)):
        cluster.host(train, env=env, join=join, listen=address, advertise=f"{address}.example")
    step_on(cluster)
    cluster.flag("outage")
    coordinator.kill()
    coordinator.start()
    step_on(cluster, 20)
    cluster.hosts[0].pause()
    cluster.wait_status(lambda it: it["leading"] and len(it["members"]) < 3, "the host to be removed")
    cluster.hosts[0].resume()
    step_on(cluster, 20)


@pytest.mark.parametrize("who", ["host", "command"])
def test_the_last_address_of_a_deleted_name_does_not_lead_into_another_job(cluster, who):
    """When a container stops, its name goes, and the next container gets its address."""
    address, env = cluster.free_address(), resolver(cluster, 0)
    name = address.replace(":", ".example:")
    with socket.create_server(split(address)) as first_owner:
        first_owner.settimeout(60)
        if who == "host":
            process = cluster.host(train, env=env, join=name)
        else:
            process = cluster.spawn("init", [INSTEP, "init", "--join", name, "--timeout", "600"], env)
        first_owner.accept()[0].close()
        cluster.flag("outage")
        # Each dial begins a lookup, and one may have been under way.
        for _ in range(3):
            first_owner.accept()[0].close()
    cluster.coordinator(listen=address, init=who == "host")
    status = cluster.wait_status(lambda it: it["leader"], "the other coordinator")
    # Each tries again several times a second.
    time.sleep(3)
    assert process.running and cluster.status()["job"] == status["job"] and not cluster.status()["hosts"]


def test_a_newcomer_whose_name_is_slow_to_look_up_costs_no_removal(cluster):
    cluster.env["INSTEP_TOKEN"] = TOKEN
    env, coordinator = resolver(cluster, 5), cluster.coordinator(store=cluster.store())
    for _ in range(2):
        cluster.host(train, env=env)
    step_on(cluster, members=2)
    before, address = cluster.status()["epoch"], f"{coordinator.address.rpartition('.')[0]}.4"
    cluster.host(train, env=env, listen=address, advertise=f"{address}.example")
    step_on(cluster, members=3)
    assert [epoch["members"] for epoch in cluster.status()["epochs"] if epoch["epoch"] > before] == [3]


class CrowdedLine(Valve):
    """The first message that comes back on each connection takes 4 s, as when a leader welcomes a whole fleet."""

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            if source.getpeername() == self._to:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                sink.sendall(source.recv(42, socket.MSG_WAITALL))
                for _ in range(40):
                    sink.sendall(source.recv(1))
                    time.sleep(0.1)
        super()._pump(source, sink)


def test_a_message_that_is_still_arriving_is_no_silence(cluster):
    coordinator, address = cluster.coordinator(), cluster.free_address()
    wait_until(lambda: cluster.status().get("leading"), "a leader")
    with contextlib.closing(CrowdedLine(address, coordinator.address)):
        cluster.host(train, join=address)
        step_on(cluster)
        result = cluster.command("status", "--join", address)
        assert result.returncode == 0, result.stderr


class ChokedConnection(Valve):
    """Once `choked` is set, what comes back on the connections of that moment arrives at four bytes a second."""

    def __init__(self, listen: str, to: str):
        self.choked = threading.Event()
        super().__init__(listen, to)

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        if self.choked.is_set() or source.getpeername() != self._to:
            return super()._pump(source, sink)
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 if self.choked.is_set() else 1 << 16):
                sink.sendall(data)
                time.sleep(0.25 if self.choked.is_set() else 0)


def test_a_host_replaces_a_connection_that_only_trickles(cluster):
    coordinator, address = cluster.coordinator(), cluster.free_address()
    with contextlib.closing(ChokedConnection(address, coordinator.address)) as line:
        cluster.host(train, join=address)
        step_on(cluster)
        line.choked.set()
        step_on(cluster, 50)
