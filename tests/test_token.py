"""Every connection proves the job's token, which never travels. Without a token, only loopback is served."""

import contextlib
import os
import socket

import pytest

import exact_sums
from harness.tap import Tap, split

TOKEN = "correct horse battery staple"


def test_only_those_with_the_token_join_or_ask(cluster):
    cluster.env["INSTEP_TOKEN"] = TOKEN
    (cluster.dir / "token").write_text(TOKEN + "\n")
    cluster.coordinator()
    member = cluster.host(exact_sums.train)
    del cluster.env["INSTEP_TOKEN"]
    by_file = cluster.host(exact_sums.train, token_file=cluster.dir / "token")
    strangers = [cluster.host(exact_sums.train, env=env) for env in ({}, {"INSTEP_TOKEN": "a guess"})]
    for env in ({}, {"INSTEP_TOKEN": "a guess"}):
        for verb in ("status", "stop"):
            result = cluster.command(verb, "--join", cluster.addresses(), env=env)
            assert result.returncode > 0 and "token" in result.stderr and not result.stdout

    cluster.env["INSTEP_TOKEN"] = TOKEN
    cluster.wait_committed(cluster.wait_members(2)["committed"] + 50)
    assert {event.host for event in cluster.events("applied")} == {member.name, by_file.name}
    assert all("token" in stranger.output() for stranger in strangers)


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


def test_the_token_is_not_on_the_wire_and_a_recording_is_no_proof(cluster):
    cluster.env["INSTEP_TOKEN"] = TOKEN
    coordinator = cluster.coordinator().address
    cluster.leader()
    tap = Tap(cluster.free_address(), coordinator)
    assert cluster.command("status", "--join", tap.address).returncode == 0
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
