"""Links between hosts that are dead, slow or closed, while every host hears the leader."""

import contextlib
import math
import socket
import threading
import time

import numpy as np
import pytest

import instep
from harness import log


class Gateway:
    """A TCP proxy in front of a host's port, as a firewall or a NAT is."""

    def __init__(self, listen: str, to: str):
        self.bytes_per_second: int | None = None
        self.delay_s = 0.0
        self.refuses_connections = False
        self.most_bytes_in = math.inf
        """A connection that is made from now on is cut when its dialler has sent more."""
        self.passed_bytes = 0
        self.on_bytes = lambda: None
        self._generation = 0
        self._to = _split(to)
        self._listener = socket.create_server(_split(listen))
        threading.Thread(target=self._accept, daemon=True).start()

    def forget_connections(self) -> None:
        """Those that are open lose all their bytes from now on, and neither end is told."""
        self._generation += 1

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while near := self._listener.accept()[0]:
                if self.refuses_connections:
                    near.close()
                    continue
                with contextlib.suppress(ConnectionError):
                    far = socket.create_connection(self._to)
                    for way in (near, far, self.most_bytes_in), (far, near, math.inf):
                        threading.Thread(target=self._pump, args=(*way, self._generation), daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket, left: float, generation: int) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 11)) and (left := left - len(data)) >= 0:
                if generation == self._generation:
                    if self.delay_s:
                        time.sleep(self.delay_s)
                    sink.sendall(data)
                    self.passed_bytes += len(data)
                    self.on_bytes()
                if rate := self.bytes_per_second:
                    time.sleep(len(data) / rate)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def train(timeout=600, large_from=math.inf):
    state = {"count": np.zeros(1, np.int64)}

    def apply(update):
        state["count"] += 1

    try:
        with instep.join(state, apply, batch=1, timeout=timeout) as job:
            for step in job.steps():
                time.sleep(0.05)
                step.submit("gradient", np.ones(1 << 17 if step.number >= large_from else 16, np.float32))
                step.commit()
    except instep.Unreachable as error:
        log("unreachable", text=str(error))


def host_behind_gateway(cluster, stack, **args) -> Gateway:
    listen = cluster.free_address()
    advertised = listen.replace(".1:", ".254:")
    gateway = stack.enter_context(contextlib.closing(Gateway(advertised, to=listen)))
    cluster.host(train, args=args, listen=listen, advertise=advertised.rpartition(":")[0])
    return gateway


def host_that_cannot_be_dialled(cluster, **args) -> None:
    listen = cluster.free_address()
    cluster.host(train, args=args, listen=listen, advertise=listen.replace(".1:", ".253:").rpartition(":")[0])


def goes_on(cluster, members, steps=3) -> dict:
    return cluster.wait_committed(cluster.wait_members(members)["committed"] + steps)


def removals(status) -> list[str]:
    return [note["reason"] for note in status["epochs"] if "reach" in note["reason"]]


def test_a_connection_that_has_died_in_silence_is_replaced_and_nobody_is_removed(cluster):
    cluster.coordinator(patience=600)
    with contextlib.ExitStack() as stack:
        gateways = [host_behind_gateway(cluster, stack) for _ in range(2)]
        goes_on(cluster, 2)
        for gateway in gateways:
            gateway.forget_connections()
        assert not removals(goes_on(cluster, 2, steps=10))


def test_a_link_on_which_bytes_keep_arriving_is_not_broken(cluster):
    cluster.coordinator(patience=600, store=cluster.store(), min_workers=2)
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            host_behind_gateway(cluster, stack, large_from=8).bytes_per_second = 100_000
        status = cluster.wait_status(lambda it: it["committed"] >= 9 or removals(it), "two slow steps")
        assert not removals(status)


@pytest.mark.own_cores
@pytest.mark.parametrize("hosts", [2, 3, 5])
def test_a_link_that_has_become_slow_carries_no_chunk_twice(cluster, hosts):
    cluster.coordinator(patience=600, store=cluster.store(), min_workers=hosts)
    with contextlib.ExitStack() as stack:
        gateways = []

        def slow_the_first_with_a_large_chunk():
            busiest = max(gateways, key=lambda it: it.passed_bytes)
            if busiest.passed_bytes > 50_000 and not any(it.bytes_per_second for it in gateways):
                busiest.bytes_per_second = 100_000

        for _ in range(hosts):
            gateways.append(host_behind_gateway(cluster, stack, large_from=8))
            gateways[-1].on_bytes = slow_the_first_with_a_large_chunk
        three_steps = 3 * 2 * (hosts - 1) * (4 << 17)
        cluster.wait_status(lambda _: sum(it.passed_bytes for it in gateways) > three_steps, "three steps' bytes")
        assert cluster.status()["agreed"] >= 9


def test_a_host_that_cannot_be_dialled_is_tried_ever_more_rarely_and_is_told_why(cluster):
    cluster.coordinator(patience=600, store=cluster.store())
    with contextlib.ExitStack() as stack:
        gateways = [host_behind_gateway(cluster, stack) for _ in range(2)]
        goes_on(cluster, 2)
        # Its own connections would carry both directions. They now carry a probe, but no chunk.
        for gateway in gateways:
            gateway.most_bytes_in = 128
        host_that_cannot_be_dialled(cluster)
        cluster.wait_status(removals, "a removal")
        began = time.monotonic()
        status = cluster.wait_status(lambda it: len(removals(it)) >= 3, "three removals", timeout=120)
        assert time.monotonic() - began > 5
        assert all(reason.startswith("host-2 can't reach") for reason in removals(status))
        assert [host["name"] for host in goes_on(cluster, 2)["hosts"] if host["cannot_reach"]] == ["host-2"]
        assert "can't reach host-" in cluster.attempt("status").stdout.partition("address")[2].partition("epoch")[0]


def test_a_host_that_can_only_dial_out_takes_part(cluster):
    cluster.coordinator(patience=600, store=cluster.store())
    for _ in range(2):
        cluster.host(train)
    goes_on(cluster, 2)
    host_that_cannot_be_dialled(cluster)
    assert not removals(goes_on(cluster, 3, steps=20))


def test_a_job_that_needs_a_host_which_is_kept_out_says_so(cluster):
    cluster.coordinator(patience=600, store=cluster.store(), min_workers=2)
    for _ in range(2):
        host_that_cannot_be_dialled(cluster)
    reason = "is kept out, since it can't reach host-"
    cluster.wait_status(lambda status: reason in (status["waiting_for"] or ""), "the reason", timeout=30)


def test_a_joiner_that_cannot_dial_the_members_says_so_when_it_gives_up(cluster):
    cluster.coordinator(patience=600)
    with contextlib.ExitStack() as stack:
        gateway = host_behind_gateway(cluster, stack)
        goes_on(cluster, 1)
        gateway.refuses_connections = True
        cluster.host(train, args={"timeout": 8})
        assert "host-1 can't reach host-0" in cluster.wait_events("unreachable")[0].text


def test_a_host_that_replaces_its_quiet_link_to_the_leader_is_not_taken_for_gone(cluster):
    cluster.coordinator(patience=600, store=cluster.store())
    address = cluster.free_address()
    with contextlib.closing(Gateway(address, to=cluster.addresses())) as gateway:
        cluster.host(train, join=address)
        before = goes_on(cluster, 1)
        # The end of the old connection would reach the leader this long before the greeting on the new one.
        gateway.delay_s = 0.1
        gateway.forget_connections()
        after = cluster.wait_committed(cluster.status()["committed"] + 3)
        assert after["epoch"] == before["epoch"], after["epochs"]
