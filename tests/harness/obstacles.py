"""Ways to hold up one part of a live host while the rest of it, heartbeats included, goes on."""

import contextlib
import ctypes
import os
import resource
import socket
import threading
from collections.abc import Iterator
from pathlib import Path

_PTRACE_DETACH, _PTRACE_SEIZE, _PTRACE_INTERRUPT = 17, 0x4206, 0x4207
_WAIT_FOR_THREADS = 0x40000000


@contextlib.contextmanager
def frozen_thread(pid: int, name: str) -> Iterator[None]:
    """Stops one thread of a child, as a system call that hangs would. Signals can only stop a whole process."""
    (thread,) = (int(f.parent.name) for f in Path(f"/proc/{pid}/task").glob("*/comm") if f.read_text().strip() == name)

    def ptrace(request: int) -> None:
        if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None) != 0:
            raise OSError(ctypes.get_errno(), f"can't trace the thread {name}")

    ptrace(_PTRACE_SEIZE)
    ptrace(_PTRACE_INTERRUPT)
    os.waitpid(thread, _WAIT_FOR_THREADS)
    try:
        yield
    finally:
        try:
            ptrace(_PTRACE_DETACH)
        except ProcessLookupError:
            # It was killed meanwhile, and its process ends only once the tracer has seen that.
            os.waitpid(thread, _WAIT_FOR_THREADS)


class Valve:
    """A TCP proxy that passes bytes on only while `flowing` is set."""

    def __init__(self, listen: str, to: str):
        self.flowing = threading.Event()
        self.flowing.set()
        self._to = _split(to)
        self._listener = socket.create_server(_split(listen))
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self.flowing.set()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while near := self._listener.accept()[0]:
                far = socket.create_connection(self._to)
                for ends in (near, far), (far, near):
                    threading.Thread(target=self._pump, args=ends, daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 16)) and self.flowing.wait():
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


# A host's `wrapper` that ignores SIGXFSZ, so that a write beyond its limit fails instead of killing it.
SURVIVE_FULL_DISKS = ("sh", "-c", 'trap "" XFSZ; exec "$@"', "sh")


def fill_disk(host, full: bool) -> None:
    resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0 if full else resource.RLIM_INFINITY, resource.RLIM_INFINITY))
