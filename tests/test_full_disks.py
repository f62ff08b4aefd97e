"""Disks that really are full, and disks that a long job must not fill."""

import contextlib
import subprocess
import time
from pathlib import Path

import pytest

from chronicle import kill, newest_receipt, restart, start, step_on, stop_and_check, train
from step_cost import Cost, Meter

ARGS = {"size": 20_000}
UNSHARE = ["unshare", "--mount", "--map-root-user"]


@pytest.fixture
def small_disks():
    if subprocess.run([*UNSHARE, "mount", "-t", "tmpfs", "none", "/mnt"], capture_output=True).returncode != 0:
        pytest.skip("this machine allows no mount namespaces")


class SmallDisk:
    """Starts a process again with a file system of its own as its directory."""

    def __init__(self, process):
        process.kill()
        process.dir.mkdir(exist_ok=True)
        script = 'mount -t tmpfs -o size=256m none "$0" && exec "$@"'
        process.command = [*UNSHARE, "sh", "-c", script, str(process.dir), *process.command]
        process.start()
        self._process = process

    def fill(self) -> None:
        """Takes all free space. The process fails only when it has used up the room in its own files too."""
        self._process.pause()
        with contextlib.suppress(OSError), self._filler().open("ab", buffering=0) as filler:
            while filler.write(bytes(1 << 20)):
                pass
        self._process.resume()

    def make_room(self) -> None:
        self._filler().unlink()

    def _filler(self) -> Path:
        return Path(f"/proc/{self._process.pid}/root{self._process.dir}/filler")


def failing(status) -> list[str]:
    return [host["name"] for host in status["hosts"] if host["disk_failing"]]


def fill_until(cluster, disk: SmallDisk, condition, what: str) -> dict:
    return cluster.wait_status(lambda status: condition(status) or disk.fill(), what, timeout=120)


def test_a_full_disk_does_not_stop_a_job_whose_other_hosts_have_room(cluster, small_disks):
    cluster.coordinator(copies=2, patience=60)
    disk = SmallDisk(cluster.host(train, 1, ARGS))
    cluster.host(train, 1, ARGS)
    cluster.host(train, 1, ARGS)
    step_on(cluster, members=3)
    fill_until(cluster, disk, lambda status: failing(status) == ["host-0"], "the disk to fail")
    step_on(cluster, 50, members=3)
    disk.make_room()
    cluster.wait_status(lambda status: not failing(status), "the disk to work again")
    fill_until(cluster, disk, failing, "the disk to fail again")
    step_on(cluster, 20, members=3)

    # Its file system goes with it. No commit may have counted on a copy that it failed to write.
    kill(*cluster.coordinators, *cluster.hosts)
    restart(*cluster.coordinators, *cluster.hosts[1:])
    step_on(cluster)
    stop_and_check(cluster, *cluster.hosts[1:])


@pytest.mark.parametrize("whose", ["host", "coordinator"])
def test_with_no_other_disk_nothing_is_committed_until_there_is_room(cluster, small_disks, whose):
    coordinator = cluster.coordinator(patience=60, init=False)
    disk = SmallDisk(coordinator) if whose == "coordinator" else None
    cluster.operate("init")
    host = cluster.host(train, 2, ARGS | {"compute_s": 0})
    disk = disk or SmallDisk(host)
    step_on(cluster, members=2)

    def is_stuck(status) -> bool:
        if "disk" not in (status["waiting_for"] or ""):
            return False
        time.sleep(3)
        return newest_receipt(cluster) <= status["committed"]

    fill_until(cluster, disk, is_stuck, "the job to wait for the disk")
    disk.make_room()
    step_on(cluster, 20)
    stop_and_check(cluster)


@pytest.mark.timeout(1800)  # The meter ends it if steps stop or cost too much.
def test_disks_and_the_store_hold_far_less_than_the_whole_log(cluster):
    step_bytes, meter = 8 * 8192, Meter(cluster)
    start(cluster, 2, 1, {"size": step_bytes // 8, "compute_s": 0}, store=cluster.store())
    places = [cluster.dir / "store", *[process.dir for process in cluster.hosts + cluster.coordinators]]
    most = dict.fromkeys(places, 0)

    def measure() -> None:
        for place in places:
            with contextlib.suppress(FileNotFoundError):
                most[place] = max(most[place], sum(path.stat().st_size for path in place.rglob("*")))
        time.sleep(0.25)

    meter.run_until(3000, Cost(processor_ms=70, idle_ms=20, syncs=18), measure)
    # A snapshot is due every 512 steps at the latest, and the log goes on while it is saved.
    assert all(size < 1000 * step_bytes for size in most.values()), most
    assert most[cluster.coordinators[0].dir] < 8 << 20
    stop_and_check(cluster)
