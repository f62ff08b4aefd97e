"""Without a token, a job serves only its own user, and trusts no other user's port."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys

import pytest

import chronicle
import instep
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
    return stranger.greeting(has_token=False), request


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


def needs(*prefix: str) -> list[str]:
    """A prefix for commands. The test is skipped if it doesn't work here."""
    if not shutil.which(prefix[0]) or subprocess.run([*prefix, "true"], check=False).returncode:
        pytest.skip(f"it needs `{' '.join(prefix)}`")
    return list(prefix)


def as_nobody() -> list[str]:
    """In a user namespace, the kernel also shows every user that is not mapped as "nobody"."""
    return needs("unshare", f"--map-user={NOBODY}")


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


def train_alone():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps(until=3):
            step.submit("t", 1)
            step.commit()


def test_a_lone_program_runs_as_nobody_in_a_user_namespace_without_a_token(cluster):
    assert cluster.spawn("program", [*as_nobody(), *command_for(train_alone)]).wait() == 0


def test_a_job_that_cannot_see_whether_it_is_in_a_user_namespace_needs_a_token(cluster):
    without_proc = ["sh", "-c", 'mount -t tmpfs none /proc && exec "$@"', "sh"]
    inside = needs(*as_nobody(), "--map-group=0", "--mount", "--keep-caps", *without_proc)
    command = [INSTEP, "coordinator", "--listen", cluster.free_address(), "--dir", cluster.dir]
    coordinator = cluster.spawn("coordinator", [*inside, *command])
    wait_until(lambda: "listening" in coordinator.output() or not coordinator.running, "the coordinator to start")
    assert not coordinator.running and "INSTEP_TOKEN" in coordinator.output()


@pytest.mark.parametrize("inside", ["agent", "worker"])
@pytest.mark.parametrize("user", [0, NOBODY])
def test_a_worker_attaches_from_another_namespace_of_process_ids(cluster, user, inside):
    """As from another container of a pod, which often runs as the real "nobody"."""
    # The right to read any file stays, since the tests may lie in root's home.
    rights = ["--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    as_user = needs("setpriv", f"--reuid={user}", *rights)
    prefixes = {"agent": as_user, "worker": as_user}
    prefixes[inside] = needs("unshare", "--pid", "--kill-child", "--mount-proc", *as_user)
    name = f"@{cluster.free_address()}"
    run = [INSTEP, "run", "--workers", "1", "--dir", cluster.dir / "job", "--attach", name]
    cluster.spawn("host", [*prefixes["agent"], *run])
    worker = cluster.spawn("worker", [*prefixes["worker"], *command_for(train_alone)], {"INSTEP_AGENT": name})
    assert worker.wait() == 0
