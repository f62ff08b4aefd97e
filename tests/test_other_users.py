"""Without a token, a job serves only its own user, and trusts no other user's port."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys

import pytest

import chronicle
from harness import INSTEP, log, stranger, wait_until
from harness.cluster import command_for
from harness.tap import split

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a socket of another user")

NOBODY = 65534


def socket_of_another_user() -> socket.socket:
    os.seteuid(NOBODY)
    try:
        return socket.socket()
    finally:
        os.seteuid(0)


def record_stop_request(cluster) -> tuple[bytes, bytes]:
    """The greeting and the request that `instep stop` sends."""
    address = cluster.free_address()
    with socket.create_server(split(address)) as server:
        cluster.spawn("recorded", [INSTEP, "stop", "--join", address])
        request = stranger.first_request(server)
    return stranger.greeting()[:8] + bytes(34), request


@pytest.mark.parametrize("hangs_up", [False, True])
def test_another_user_cannot_stop_the_job(cluster, hangs_up):
    """A socket that is closed at once is listed by the kernel as root's."""
    coordinator = cluster.coordinator(patience=60)
    cluster.host(chronicle.train)
    chronicle.step_on(cluster)
    greeting, request = record_stop_request(cluster)
    with socket_of_another_user() as connection:
        coordinator.pause()
        connection.connect(split(coordinator.address))
        connection.sendall(greeting + request)
        if hangs_up:
            connection.close()
        coordinator.resume()
        if not hangs_up:
            assert len(stranger.last_words(connection)) == len(greeting)
    chronicle.step_on(cluster, 20)
    assert "an operator stopped" not in coordinator.output()


def test_nothing_is_said_to_a_port_of_another_user(cluster):
    address = cluster.free_address()
    with socket_of_another_user() as server:
        server.bind(split(address))
        server.listen()
        command = cluster.spawn("operator", [INSTEP, "status", "--join", address])
        os.seteuid(NOBODY)
        try:
            connection = server.accept()[0]
        finally:
            os.seteuid(0)
        with connection, contextlib.suppress(ConnectionResetError):
            connection.sendall(connection.recv(42, socket.MSG_WAITALL))
            assert not connection.recv(65536)
    assert command.wait() == 1 and "another user" in command.output()


@pytest.mark.parametrize("token", ["", "correct horse battery staple"])
def test_another_user_needs_a_key_for_all_of_the_page_but_its_health(cluster, token):
    cluster.env["INSTEP_TOKEN"] = token
    address = cluster.free_address()
    cluster.coordinator(http=address)
    query = cluster.status()["page"].partition("?")[2]

    def code(path: str, new_socket) -> int:
        with new_socket() as connection:
            connection.connect(split(address))
            connection.sendall(f"GET {path}?{query} HTTP/1.0\r\n\r\n".encode())
            return int(connection.makefile().readline().split()[1])

    wait_until(lambda: code("/health", socket_of_another_user) == 200, "the coordinator to be healthy")
    for path in "/", "/status.json", "/metrics", "/timeline.json":
        assert code(path, socket.socket) != 403
        assert (code(path, socket_of_another_user) == 403) == (not token)
    assert code("/", socket.socket) == code("/", socket_of_another_user if token else socket.socket) == 200


def test_the_jobs_own_user_is_served_on_a_socket_that_is_bound_to_the_loopback_interface(cluster):
    """As that of `curl --interface lo` is."""
    cluster.env["INSTEP_TOKEN"] = ""
    address = cluster.free_address()
    cluster.coordinator(http=address)
    cluster.status()
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        connection.connect(split(address))
        connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
        assert connection.makefile().readline().split()[1] == "200"


def as_nobody() -> list[str]:
    """In a user namespace, the kernel also shows every user that is not mapped as "nobody"."""
    prefix = ["unshare", f"--map-user={NOBODY}"]
    if not shutil.which("unshare") or subprocess.run([*prefix, "true"], check=False).returncode:
        pytest.skip("it needs a user namespace")
    return prefix


def test_a_job_that_cannot_tell_its_user_from_others_needs_a_token(cluster):
    address = cluster.free_address()
    coordinator = cluster.spawn(
        "coordinator", [*as_nobody(), INSTEP, "coordinator", "--listen", address, "--dir", cluster.dir]
    )
    wait_until(lambda: "listening" in coordinator.output() or not coordinator.running, "the coordinator to start")
    assert not coordinator.running and "INSTEP_TOKEN" in coordinator.output()


def train_and_tell_socket():
    log("socket", name=os.environ["INSTEP_AGENT"])
    chronicle.train()


def test_another_user_cannot_attach_to_a_job_that_sees_every_user_as_its_own(cluster):
    cluster.env["INSTEP_TOKEN"] = "correct horse battery staple"
    run = [INSTEP, "run", "--workers", "1", "--dir", cluster.dir / "job", "--", *command_for(train_and_tell_socket)]
    cluster.spawn("host", [*as_nobody(), *run])
    chronicle.step_on(cluster)
    name = "\0" + cluster.events("socket")[0].name.removeprefix("@")
    attach = (
        f"import os, socket; os.setuid(4321); s = socket.socket(socket.AF_UNIX); s.connect({name!r}); print(s.recv(9))"
    )
    assert subprocess.run([sys.executable, "-c", attach], capture_output=True, text=True).stdout == "b''\n"
