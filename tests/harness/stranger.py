"""The handshake of `crates/net`, by hand, so that a test can get any part of it wrong."""

import contextlib
import hashlib
import hmac
import os
import socket
import struct
from pathlib import Path

from .tap import split

VERSION = 10
_MESSAGES = Path(__file__).parents[2] / "crates/mangle/tests/golden/messages.txt"
_GREETING_BYTES = 42
_PROOF_BYTES = 32


def connect(address: str) -> socket.socket:
    return socket.create_connection(split(address), timeout=60)


def greeting(version: int = VERSION, has_token: bool = True) -> bytes:
    fingerprint = hashlib.sha256(_MESSAGES.read_bytes()).digest()[:4]
    return b"instep" + struct.pack("<H??", version, has_token, False) + fingerprint + os.urandom(28)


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


def first_request(server: socket.socket) -> bytes:
    """Poses as a coordinator with no token, and returns what the next dialler asks of it."""
    with server.accept()[0] as connection:
        connection.sendall(connection.recv(_GREETING_BYTES, socket.MSG_WAITALL))
        return connection.recv(65536)


def hijack(server: socket.socket, target: str, request: bytes) -> bool:
    """Passes the next dialler's greeting and proof on to `target`, and then sends `request` in the dialler's place.

    Returns false if the dialler hung up before it had sent a proof, so that there was no attack.
    """
    with server.accept()[0] as victim, connect(target) as relayed:
        victim.settimeout(60)
        try:
            relayed.sendall(victim.recv(_GREETING_BYTES, socket.MSG_WAITALL))
            victim.sendall(relayed.recv(_GREETING_BYTES, socket.MSG_WAITALL))
            proof = victim.recv(_PROOF_BYTES, socket.MSG_WAITALL)
        except ConnectionError:
            return False
        if len(proof) < _PROOF_BYTES:
            return False
        relayed.settimeout(1)
        with contextlib.suppress(OSError):
            relayed.sendall(proof)
            with contextlib.suppress(TimeoutError):
                relayed.recv(_PROOF_BYTES)
            relayed.sendall(request)
            relayed.recv(65536)
        return True
