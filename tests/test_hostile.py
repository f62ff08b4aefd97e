"""Strangers on a port are turned away with a line in the log, and a worker's stray writes harm only itself."""

import contextlib
import ctypes
import mmap
import os
import random
import resource
import struct
from pathlib import Path

import pytest

import exact_sums
import instep
from harness import first_to, flagged, log, stranger, wait_until

TOKEN = "correct horse battery staple"


@contextlib.contextmanager
def undisturbed_job(cluster):
    """Yields its coordinator and one agent. It must go on with the same members, and run no step twice."""
    cluster.env["INSTEP_TOKEN"] = TOKEN
    # Python's TLS can't export the session's key, which a handshake by hand would need.
    cluster.connection_flags = ["--no-tls"]
    coordinator = cluster.coordinator(min_workers=2, patience=30)
    addresses = [cluster.free_address() for _ in range(2)]
    agent, _ = (cluster.host(exact_sums.train, listen=address) for address in addresses)
    agent.address = addresses[0]
    before = cluster.wait_committed(3)
    yield coordinator, agent
    after = cluster.wait_committed(cluster.status()["committed"] + 10)
    assert (after["epoch"], after["members"]) == (before["epoch"], before["members"])
    assert "runs again" not in coordinator.output()


def assert_logged(process, *words):
    def is_logged():
        return any(all(word in line for word in words) for line in process.output().splitlines())

    wait_until(is_logged, f"{process.name} to log {words}")


def attack(process, say) -> bytes:
    connection = stranger.connect(process.address)
    connection.sendall(say)
    return stranger.last_words(connection)


def test_each_kind_of_stranger_is_turned_away_with_its_own_reason(cluster):
    with undisturbed_job(cluster) as processes:
        for process in processes:
            assert attack(process, b"GET / HTTP/1.1\r\n\r\n") == b""
            assert attack(process, stranger.greeting(version=999)).startswith(b"instep")
            with stranger.connect(process.address) as connection:
                assert not stranger.prove(connection, "a guess")[1]
                assert stranger.last_words(connection) == b""
            for reason in ("does not speak instep's protocol", "protocol version 999", "different tokens"):
                assert_logged(process, "turned away 127.", reason)


def test_a_proof_that_was_good_once_is_no_good_again(cluster):
    with undisturbed_job(cluster) as processes:
        for process in processes:
            with stranger.connect(process.address) as connection:
                recording, accepted = stranger.prove(connection, TOKEN)
            assert accepted and "turned away" not in process.output()
            assert attack(process, recording)[len(stranger.greeting()) :] == bytes(32)
            assert_logged(process, "turned away 127.", "different tokens")


def test_a_bad_frame_ends_its_connection_even_after_a_good_proof(cluster):
    frames = {
        "over the limit": struct.pack("<IIQ", 2**32 - 1, 2**32 - 1, 0),
        "checksum": struct.pack("<IIQB", 1, 0, 0, 0),
    }
    with undisturbed_job(cluster) as processes:
        for process in processes:
            for reason, frame in frames.items():
                connection = stranger.connect(process.address)
                assert stranger.prove(connection, TOKEN)[1]
                connection.sendall(frame)
                assert stranger.last_words(connection) == b""
                assert_logged(process, "hung up on 127.", reason)


def test_a_thousand_idle_connections_keep_nobody_out_and_are_closed(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with undisturbed_job(cluster) as processes:
        idle = [stranger.connect(process.address) for process in processes for _ in range(1000)]
        for process in processes:
            with stranger.connect(process.address) as connection:
                assert stranger.prove(connection, TOKEN)[1]
        cluster.wait_committed(cluster.status()["committed"] + 10)
        assert {stranger.last_words(connection) for connection in idle} == {b""}
        for process in processes:
            assert_logged(process, "turned away 127.", "did not prove the job's token in time")
            assert process.output().count("turned away") < 5


def test_a_host_with_another_jobs_data_is_turned_away(cluster):
    cluster.finish(cluster.host(exact_sums.train, args={"until": 2}))
    with undisturbed_job(cluster) as (coordinator, _):
        foreign = cluster.host(exact_sums.train, dir=cluster.hosts[0].dir)
        assert foreign.wait() > 0 and "another job's data" in foreign.output()
        assert_logged(coordinator, f"turned away {foreign.name}", "another job's data")


def test_a_host_with_another_jobs_data_and_no_commit_record_leaves_that_data_alone(cluster):
    cluster.finish(cluster.host(exact_sums.train, args={"until": 2}))
    theirs = cluster.hosts[0].dir
    for slot in theirs.rglob("record-?"):
        slot.unlink()
    with undisturbed_job(cluster) as (coordinator, _):
        foreign = cluster.host(exact_sums.train, dir=theirs)
        assert foreign.wait() > 0 and "its directory holds another job's data" in foreign.output()
        # Without the record, only the host can tell.
        assert f"turned away {foreign.name}" not in coordinator.output()


def shared_file(name: str) -> int:
    return next(int(fd.name) for fd in Path("/proc/self/fd").iterdir() if name in os.path.realpath(fd))


def scribble(where: str) -> None:
    """The arena is a page of counters, and then the queue: places, lengths and signatures."""
    arena, noise = shared_file("instep-arena"), random.Random(where).randbytes
    writes = {
        "zeros": [(0, bytes(1 << 16))],
        "noise": [(0, noise(1 << 16))],
        "length": [(8, struct.pack("<Q", 2**63))],
        # A well-formed submission of two numbers, beyond the arena's end.
        "place": [(4096, struct.pack("<QI", 2**63, 6) + b"\1x\2\2\1\2"), (8, struct.pack("<Q", 18))],
        "signature": [(4096, struct.pack("<QI", 64 << 20, 99) + b"\xff" * 99), (8, struct.pack("<Q", 111))],
    }
    for offset, data in writes[where]:
        os.pwrite(arena, data, offset)


def train_and_scribble(where):
    """Once the flag is set, one worker scribbles wherever it would have submitted."""
    submit, commit, chosen = instep.Step.submit, instep.Step.commit, []

    def submit_or_scribble(step, name, *rest):
        if chosen:
            scribble(where)
        else:
            submit(step, name, *rest)

    def commit_and_choose(step):
        receipt = commit(step)
        if receipt and flagged("scribble") and first_to("scribble first"):
            chosen.append(True)
        return receipt

    instep.Step.submit, instep.Step.commit = submit_or_scribble, commit_and_choose
    exact_sums.train()


def finish_rightly(cluster, members: int) -> None:
    cluster.wait_committed(cluster.wait_members(members)["committed"] + 10)
    assert all(host.running for host in cluster.hosts)
    cluster.flag("stop")
    for host in cluster.hosts:
        host.wait()
    exact_sums.check(cluster)


@pytest.mark.parametrize("where", ["zeros", "noise", "length", "place", "signature"])
def test_a_worker_that_scribbles_on_its_arena_is_killed_and_the_rest_sum_rightly(cluster, where):
    cluster.coordinator(min_workers=3, patience=30)
    hosts = [cluster.host(train_and_scribble, workers=2, args={"where": where}) for _ in range(2)]
    cluster.wait_members(4)
    cluster.flag("scribble")
    finish_rightly(cluster, members=3)
    assert sum(host.output().count("it has scribbled on its shared memory") for host in hosts) == 1


def train_and_spoil_results():
    commit, libc = instep.Step.commit, ctypes.CDLL(None)

    def spoil_and_commit(step):
        line = next(line for line in Path("/proc/self/maps").read_text().splitlines() if "instep-results" in line)
        start, harm = ctypes.c_void_p(int(line.partition("-")[0], 16)), []
        with contextlib.suppress(OSError):
            harm.append(os.pwrite(shared_file("instep-results"), b"\x55" * 65536, 0))
        if libc.mprotect(start, ctypes.c_size_t(65536), mmap.PROT_READ | mmap.PROT_WRITE) == 0:
            harm.append(ctypes.memset(start, 0x55, 65536))
        log("tried", harmed=bool(harm))
        return commit(step)

    instep.Step.commit = spoil_and_commit
    exact_sums.train()


def test_a_worker_cannot_write_to_the_results_that_its_neighbours_read(cluster):
    cluster.coordinator(min_workers=2, patience=30)
    cluster.host(train_and_spoil_results, workers=2)
    assert not cluster.wait_events("tried")[0].harmed
    finish_rightly(cluster, members=2)
