"""A relay in front of a server that records what passes."""

import contextlib
import select
import socket
import threading


def split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


class Tap:
    """Relays one connection from `address` to `server`, which must be listening by then."""

    def __init__(self, address: str, server: str):
        self.address = address
        self.sent, self.answered = bytearray(), bytearray()
        listener = socket.create_server(split(address))
        self._thread = threading.Thread(target=self._relay, args=(listener, server), daemon=True)
        self._thread.start()

    def wait_closed(self) -> None:
        self._thread.join(30)

    def _relay(self, listener: socket.socket, address: str) -> None:
        with listener, listener.accept()[0] as client, socket.create_connection(split(address)) as server:
            for end in (client, server):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with contextlib.suppress(ConnectionError):
                while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                    (self.sent if source is client else self.answered).extend(data)
                    (server if source is client else client).sendall(data)
