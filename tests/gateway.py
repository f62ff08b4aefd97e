"""A TCP proxy in front of a host's port, as a firewall or a NAT is.

Each is a process of its own. As threads of a test, all would fall silent whenever one of them lost its core while it
held the interpreter's lock, and the hosts would rightly take healthy links for dead.
"""

import contextlib
import ctypes
import math
import mmap
import socket
import threading
import time

from harness import first_to, wait_until
from harness.cluster import command_for

SLOW_BYTES_PER_SECOND = 100_000


class Gateway(ctypes.Structure):
    """Its settings and counts, in memory that it shares with the test."""

    _fields_ = (
        ("is_listening", ctypes.c_bool),
        ("is_slow", ctypes.c_bool),
        # The first gateway of the cluster that has passed more than this becomes slow.
        ("slow_after_bytes", ctypes.c_double),
        ("delay_s", ctypes.c_double),
        ("refuses_connections", ctypes.c_bool),
        # A connection that is made from now on is cut when its dialler has sent more.
        ("most_bytes_in", ctypes.c_double),
        ("passed_bytes", ctypes.c_int64),
        ("generation", ctypes.c_int64),
    )

    def forget_connections(self) -> None:
        """Those that are open lose all their bytes from now on, and neither end is told."""
        self.generation += 1


def start_gateway(cluster, listen: str, to: str, **settings) -> Gateway:
    file = cluster.dir / f"gateway-{listen}.shared"
    file.write_bytes(Gateway(**{"slow_after_bytes": math.inf, "most_bytes_in": math.inf} | settings))
    cluster.spawn(file.stem, command_for(serve, {"listen": listen, "to": to, "file": str(file)}))
    gateway = _share(file)
    wait_until(lambda: gateway.is_listening, "the gateway to listen")
    return gateway


def serve(listen: str, to: str, file: str) -> None:
    gateway, listener = _share(file), socket.create_server(_split(listen))
    gateway.is_listening = True
    while near := listener.accept()[0]:
        if gateway.refuses_connections:
            near.close()
            continue
        with contextlib.suppress(ConnectionError):
            far = socket.create_connection(_split(to))
            for way in (near, far, gateway.most_bytes_in), (far, near, math.inf):
                threading.Thread(target=_pump, args=(gateway, *way, gateway.generation)).start()


def _pump(gateway: Gateway, source: socket.socket, sink: socket.socket, left: float, generation: int) -> None:
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while (data := source.recv(1 << 11)) and (left := left - len(data)) >= 0:
            if generation == gateway.generation:
                if gateway.delay_s:
                    time.sleep(gateway.delay_s)
                sink.sendall(data)
                gateway.passed_bytes += len(data)
                if gateway.passed_bytes > gateway.slow_after_bytes:
                    gateway.slow_after_bytes = math.inf
                    if first_to("become slow"):
                        gateway.is_slow = True
            if gateway.is_slow:
                time.sleep(len(data) / SLOW_BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def _share(file) -> Gateway:
    with open(file, "r+b") as opened:
        return Gateway.from_buffer(mmap.mmap(opened.fileno(), 0))


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)
