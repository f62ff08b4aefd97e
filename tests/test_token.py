"""Every connection proves the job's token, which never travels. Without a token, only loopback is served."""

import contextlib
import os
import socket

import pytest

import chronicle
import exact_sums
from harness import INSTEP, stranger, wait_until
from harness.tap import Tap, split

TOKEN = "correct horse battery staple"
WRONG_TOKEN = "a guess that is long enough"


def test_only_those_with_the_token_join_or_ask(cluster):
    cluster.env["INSTEP_TOKEN"] = TOKEN
    (cluster.dir / "token").write_text(TOKEN + "\n")
    cluster.coordinator()
    member = cluster.host(exact_sums.train)
    del cluster.env["INSTEP_TOKEN"]
    by_file = cluster.host(exact_sums.train, token_file=cluster.dir / "token")
    strangers = [cluster.host(exact_sums.train, env=env) for env in ({}, {"INSTEP_TOKEN": WRONG_TOKEN})]
    for env in ({}, {"INSTEP_TOKEN": WRONG_TOKEN}):
        for verb in ("status", "stop"):
            result = cluster.command(verb, "--join", cluster.addresses(), env=env)
            assert result.returncode > 0 and "token" in result.stderr and not result.stdout

    cluster.env["INSTEP_TOKEN"] = TOKEN
    cluster.wait_committed(cluster.wait_members(2)["committed"] + 50)
    assert {event.host for event in cluster.events("applied")} == {member.name, by_file.name}
    assert all("token" in host.output() for host in strangers)


@pytest.mark.parametrize("command", ["coordinator", "run"])
def test_without_a_token_nothing_listens_beyond_loopback(cluster, command):
    rest = ["--join", cluster.free_address(), "--workers", 1, "--", "sleep", 100] if command == "run" else []
    result = cluster.command(command, "--listen", "0.0.0.0:0", "--dir", cluster.dir / "data", *rest)
    assert result.returncode > 0 and "token" in result.stderr


def test_junk_and_silence_on_any_port_disturb_nothing(cluster):
    cluster.env["INSTEP_TOKEN"] = TOKEN
    addresses = [cluster.coordinator(min_workers=2, patience=30).address]
    for _ in range(2):
        addresses.append(cluster.free_address())
        cluster.host(exact_sums.train, listen=addresses[-1])
    before = cluster.wait_committed(3)
    with contextlib.ExitStack() as connections:
        for address in addresses:
            for junk in (b"", b"\0" * 4096, b"\xff" * 4096, os.urandom(4096)):
                connection = connections.enter_context(socket.create_connection(split(address), timeout=30))
                connection.sendall(junk)
                # Whoever sends something other than a proof is hung up on.
                with contextlib.suppress(ConnectionResetError):
                    while junk and connection.recv(4096):
                        pass
        after = cluster.wait_committed(cluster.status()["committed"] + 20)
    assert (after["epoch"], after["members"]) == (before["epoch"], before["members"])


@pytest.mark.parametrize("flags", [[], ["--no-tls"]], ids=["tls", "plain"])
def test_the_token_is_not_on_the_wire_and_a_recording_is_no_proof(cluster, flags):
    cluster.env["INSTEP_TOKEN"] = TOKEN
    cluster.connection_flags = flags
    coordinator = cluster.coordinator().address
    cluster.leader()
    tap = Tap(cluster.free_address(), coordinator)
    assert cluster.command("status", "--join", tap.address, *flags).returncode == 0
    tap.wait_closed()
    assert TOKEN.encode() not in tap.sent + tap.answered

    replayed = bytearray()
    with (
        socket.create_connection(split(coordinator), timeout=30) as connection,
        contextlib.suppress(ConnectionResetError),
    ):
        connection.sendall(tap.sent)
        while data := connection.recv(65536):
            replayed.extend(data)
    assert len(replayed) < len(tap.answered)


def test_a_short_token_is_refused_with_a_hint(cluster):
    arguments = ["coordinator", "--listen", cluster.free_address(), "--dir", cluster.dir / "data"]
    result = cluster.command(*arguments, env={"INSTEP_TOKEN": "secret"})
    assert result.returncode > 0 and "too short" in result.stderr and "hint: " in result.stderr


def test_a_token_that_can_be_guessed_is_refused(cluster):
    arguments = ["coordinator", "--listen", cluster.free_address(), "--dir", cluster.dir / "data"]
    result = cluster.command(*arguments, env={"INSTEP_TOKEN": "my-secret-token-123"})
    assert result.returncode > 0 and "could be guessed" in result.stderr and "hint: " in result.stderr


@pytest.mark.parametrize("plain", ["coordinator", "operator"])
def test_both_ends_are_told_when_only_one_has_turned_tls_off(cluster, plain):
    cluster.env["INSTEP_TOKEN"] = TOKEN
    cluster.connection_flags = ["--no-tls"] if plain == "coordinator" else []
    coordinator = cluster.coordinator()
    cluster.leader()
    result = cluster.command("status", "--join", coordinator.address, *["--no-tls"] * (plain == "operator"))
    assert result.returncode > 0 and "--no-tls" in result.stderr
    wait_until(lambda: "--no-tls" in coordinator.output(), "the coordinator to say why")


@pytest.mark.parametrize("flags", [[], ["--no-tls"]], ids=["default", "plain"])
def test_a_stranger_at_a_lost_standbys_address_can_hijack_a_connection_only_without_tls(cluster, flags):
    """The plain case shows that the attack itself works."""
    cluster.env["INSTEP_TOKEN"] = TOKEN
    cluster.connection_flags = flags
    leader, lost_standby = cluster.coordinator().address, cluster.free_address()
    host = cluster.host(chronicle.train, join=f"{leader},{lost_standby}")
    chronicle.step_on(cluster, 20)
    request = record_stop_request(cluster)

    with socket.create_server(split(lost_standby)) as trap:
        trap.settimeout(30)
        # The host dials that address by itself, and so do these. One that also knew the leader would hang up too soon.
        for _ in range(5):
            cluster.spawn("operator", [INSTEP, "status", "--join", lost_standby, *flags])
            wait_until(lambda: stranger.hijack(trap, leader, request), "a dialler that stays for its proof")

    if flags:
        cluster.finish(host)
    else:
        chronicle.step_on(cluster, 10)
        assert host.running
        chronicle.stop_and_check(cluster)


def record_stop_request(cluster) -> bytes:
    """What `instep stop` sends after the handshake, which anyone can learn without the token."""
    address = cluster.free_address()
    with socket.create_server(split(address)) as server:
        server.settimeout(30)
        command = cluster.spawn("stranger", [INSTEP, "stop", "--join", address], {"INSTEP_TOKEN": ""})
        request = stranger.first_request(server)
        command.kill()
    return request
