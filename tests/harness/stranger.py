"""The handshake of `crates/net`, by hand, so that a test can get any part of it wrong."""

import contextlib
import hashlib
import hmac
import os
import socket
import struct

from .tap import split

VERSION = 1
_GREETING_BYTES = 42


def connect(address: str) -> socket.socket:
    return socket.create_connection(split(address), timeout=60)


def greeting(version: int = VERSION) -> bytes:
    return b"instep" + struct.pack("<H??", version, True, False) + os.urandom(32)


def prove(connection: socket.socket, token: str) -> tuple[bytes, bool]:
    """Returns all that it sent, and whether the other end took it for a proof."""
    connection.sendall(ours := greeting())
    theirs = connection.recv(_GREETING_BYTES, socket.MSG_WAITALL)
    connection.sendall(proof := hmac.digest(hashlib.sha256(token.encode()).digest(), b"\0" + ours + theirs, "sha256"))
    return ours + proof, any(connection.recv(len(proof), socket.MSG_WAITALL))


def last_words(connection: socket.socket) -> bytes:
    """What the other end says before it hangs up, which it must."""
    said = b""
    with connection, contextlib.suppress(ConnectionResetError):
        while data := connection.recv(65536):
            said += data
    return said
