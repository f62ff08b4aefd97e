"""A released job moves to format 5 only once a worker has replayed it, and the earlier release has stopped.

The tests that run the earlier release itself need INSTEP_RELEASED, the path of a built checkout of 759261fb.
INSTEP_LAST_RELEASE is the same for 2a8d7e20, which must refuse the fields that format 5 has got since.
"""

import contextlib
import os
import re
import socket
import sys
import time
from pathlib import Path

import pytest

from harness import stranger, wait_until
from released_archives import V0_1, V0_2
from released_jobs import COMMITTED, JOBS, STORE, WORKERS, kill, start
from test_released_jobs import assert_exact, unpack

LAST = COMMITTED + 3
WITHOUT_TORCH = ["one-machine", "fleet", "store", "etcd"]
MIGRATED, REFUSAL = "moves to a format that earlier releases can't read", "was saved by another version of instep"


@pytest.fixture
def earlier_release():
    return release_in("INSTEP_RELEASED")


def release_in(variable: str):
    """A context in which the cluster starts the release whose checkout this environment variable names."""
    if variable not in os.environ:
        pytest.skip(f"{variable} is not set")
    programs = Path(os.environ[variable], ".venv/bin")

    @contextlib.contextmanager
    def context():
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("harness.cluster.INSTEP", str(programs / "instep"))
            patch.setattr(sys, "executable", str(programs / "python"))
            yield

    return context


def formats(cluster) -> set[int]:
    """Those of every commit record and promise on the disks and in the store."""
    patterns = ["host-*/pieces/record-*", "host-*/pieces/promise-*", "s3/bucket/job/records/*"]
    files = [path.read_bytes() for pattern in patterns for path in cluster.dir.glob(pattern)]
    return {ord(version) for data in files for version in re.findall(rb"instepcr.{8}(.)", data, re.DOTALL)}


def fail_to_replay(cluster, name: str, etcd: str | None) -> None:
    start(cluster, JOBS[name], etcd, until=LAST, factor=4)
    for host in cluster.hosts:
        assert host.wait() != 0 and "the earlier release can still go on" in host.output()
    kill(cluster)


@pytest.mark.parametrize("name", ["one-machine", "store"])
def test_a_failed_replay_writes_nothing_in_format_5(cluster, name):
    fail_to_replay(cluster, name, unpack(cluster, name))
    assert formats(cluster) == {4}
    start(cluster, JOBS[name], until=LAST)
    cluster.finish()
    assert_exact(cluster, LAST)
    assert 5 in formats(cluster)


def test_the_migration_waits_while_the_earlier_release_keeps_dialling(cluster):
    unpack(cluster, "fleet")
    coordinator = cluster.coordinator(init=False, min_workers=WORKERS, patience=60)
    cluster.wait_status(bool, "the coordinator")

    def dial() -> None:
        with socket.create_connection(coordinator.address.split(":")) as connection:
            connection.sendall(stranger.greeting(version=4))
            connection.recv(1)

    dial()
    for _ in range(WORKERS):
        cluster.host(JOBS["fleet"].program, args={"until": LAST})
    wait_until(lambda: dial() or len(cluster.events("joined")) == WORKERS, "the replays")
    wait_until(lambda: dial() or "the earlier release of instep on 127." in str(cluster.status()), "the reason")
    assert formats(cluster) == {4}
    cluster.finish()
    assert_exact(cluster, LAST)


@pytest.mark.parametrize("name", WITHOUT_TORCH)
def test_the_earlier_release_goes_on_after_a_failed_replay(earlier_release, cluster, name):
    etcd = unpack(cluster, name)
    fail_to_replay(cluster, name, etcd)
    with earlier_release():
        start(cluster, JOBS[name], etcd, until=LAST, upgraded=False)
    cluster.finish()
    assert_exact(cluster, LAST)


@pytest.mark.parametrize(
    "name, lost", [*((name, "") for name in WITHOUT_TORCH), ("store", "coordinator-0 host-0 host-1")]
)
@pytest.mark.parametrize("variable, release", [("INSTEP_RELEASED", V0_1), ("INSTEP_LAST_RELEASE", V0_2)])
def test_the_earlier_release_refuses_a_migrated_job_and_does_it_no_harm(cluster, name, lost, variable, release):
    earlier_release, etcd = release_in(variable), unpack(cluster, name, release)
    start(cluster, JOBS[name], etcd, until=COMMITTED + 1, hang=True)
    cluster.wait_events("saved")
    kill(cluster)
    for folder in lost.split():
        (cluster.dir / folder).rename(cluster.dir / f"lost-{folder}")
    with earlier_release():
        start(cluster, JOBS[name], etcd, until=LAST, upgraded=False)
        for process in cluster.coordinators + ([] if lost else cluster.hosts):
            assert process.wait() == 1 and REFUSAL in process.output_since_start()
        source = ["--store", STORE] if JOBS[name].has_store else ["--dir", cluster.dir / "host-0"]
        assert REFUSAL in cluster.command("export", *source, "--out", cluster.dir / "model.safetensors").stderr
    start(cluster, JOBS[name], etcd, until=LAST)
    cluster.finish()
    assert_exact(cluster, LAST)


@pytest.mark.parametrize("name", ["fleet", "store"])
def test_a_job_that_is_killed_as_it_migrates_opens_again(cluster, name):
    unpack(cluster, name)
    start(cluster, JOBS[name], until=COMMITTED + 1, hang=True)
    deadline = time.monotonic() + 60
    while MIGRATED not in cluster.coordinators[0].output():
        assert time.monotonic() < deadline
        time.sleep(0.0005)
    start(cluster, JOBS[name], until=LAST)
    cluster.finish()
    assert_exact(cluster, LAST)


def test_a_new_standby_leaves_a_live_job_of_the_earlier_release_alone_and_later_takes_it_over(earlier_release, cluster):
    etcd = unpack(cluster, "etcd")
    with earlier_release():
        start(cluster, JOBS["etcd"], etcd, until=COMMITTED + 2, hang=True, upgraded=False)
    cluster.wait_events("saved")
    standby = cluster.coordinator(etcd=etcd, min_workers=WORKERS, patience=60)
    time.sleep(6)
    assert standby.running and "leading term" not in standby.output() and formats(cluster) == {4}
    for process in [cluster.coordinators.pop(0), *cluster.hosts]:
        process.kill()
    cluster.hosts.clear()
    cluster.finish(*[cluster.host(JOBS["etcd"].program, args={"until": LAST}) for _ in range(WORKERS)])
    assert_exact(cluster, LAST)
