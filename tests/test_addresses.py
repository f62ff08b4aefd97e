"""IPv6, slow lookups and slow lines between hosts, coordinators and etcd."""

import contextlib
import shutil
import socket
import subprocess
import time

import pytest

from chronicle import step_on, train
from harness import wait_until
from harness.obstacles import Valve

TOKEN = "correct horse battery staple"

SLOW_RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    if (name && strcmp(name, "etcd.example") == 0) {
        sleep(5);
        name = getenv("ETCD_ADDRESS");
    }
    return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}
"""


@pytest.fixture
def ipv6_address(cluster) -> str:
    cluster.env["INSTEP_TOKEN"] = TOKEN
    try:
        with socket.create_server(("::1", 0), family=socket.AF_INET6) as probe:
            return f"[::1]:{probe.getsockname()[1]}"
    except OSError:
        pytest.skip("this machine has no IPv6")


@pytest.mark.parametrize("flags", [{"advertise": "[::1]"}, {"listen": "[::]:0"}, {}])
def test_hosts_reach_each_other_over_ipv6(cluster, ipv6_address, flags):
    cluster.coordinator(listen=ipv6_address, min_workers=2)
    cluster.finish(*[cluster.host(train, args={"until": 3}, **{"listen": None} | flags) for _ in range(2)], timeout=60)


def test_a_host_does_not_advertise_ipv6_while_it_listens_on_ipv4(cluster, ipv6_address):
    cluster.coordinator(listen=ipv6_address)
    host = cluster.host(train, listen="0.0.0.0:0")
    assert host.wait(30) == 1 and "--listen [::]" in host.output()


def test_an_advertised_address_with_a_port_is_refused(cluster):
    for process in cluster.coordinator(advertise="127.0.0.1:7", init=False), cluster.host(train, advertise="[::1]:7"):
        assert process.wait(30) == 2 and "without a port" in process.output()


@pytest.mark.skipif(shutil.which("cc") is None, reason="the slow resolver is a library that needs a C compiler")
def test_a_coordinator_keeps_its_connection_to_an_etcd_whose_name_is_slow_to_look_up(cluster):
    """Each lookup takes 5 s, as when the first of two name servers is down."""
    library = cluster.dir / "resolver.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=SLOW_RESOLVER.encode(), check=True
    )
    address, port = cluster.etcd(1).removeprefix("http://").split(":")
    env = {"LD_PRELOAD": str(library), "ETCD_ADDRESS": address}
    cluster.coordinator(etcd=f"etcd.example:{port}", store=cluster.store(), env=env)
    cluster.finish(cluster.host(train, args={"until": 20}), timeout=60)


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
