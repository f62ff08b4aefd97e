"""A job whose log would fill its disk long before a snapshot is due."""

import os
import shutil
import subprocess

import pytest

from chronicle import check, train
from harness.cluster import INSTEP, command_for

IN_A_NAMESPACE = ["unshare", "--mount", "--map-root-user"]


def mounting(disk, megabytes):
    """The wrapper for a command that alone sees a disk of that size."""
    disk.mkdir()
    mount = f"mount -t tmpfs -o size={megabytes}m none {disk}"
    if not shutil.which("unshare") or subprocess.run([*IN_A_NAMESPACE, "sh", "-c", mount]).returncode:
        pytest.skip("this machine allows no mount namespaces")
    return (*IN_A_NAMESPACE, "sh", "-c", f'{mount} && exec "$@"', "sh")


def run_on_a_disk_of(cluster, megabytes, until, size):
    disk = cluster.dir / "disk"
    program = command_for(train, {"until": until, "size": size, "compute_s": 0, "timeout": 30})
    run = [INSTEP, "run", "--workers", "1", "--restarts", "0", "--dir", str(disk), "--", *program]
    host = cluster.spawn("host", [*mounting(disk, megabytes), *run])
    cluster.finish(host)
    check(cluster)


def test_the_log_leaves_room_for_the_snapshot_that_frees_it(cluster):
    """Steps have 4 MB and the state 8 MB. The disk has room for about twenty steps, which take less than a second."""
    run_on_a_disk_of(cluster, megabytes=96, until=80, size=500_000)


def test_so_it_does_on_a_disk_that_fills_between_two_heartbeats(cluster):
    """Steps have 0.5 MB and the state 1 MB. The disk has room for about ten steps, each of a few milliseconds."""
    run_on_a_disk_of(cluster, megabytes=10, until=300, size=62_500)


def test_a_spare_saves_the_snapshot_for_which_the_only_member_has_no_room(cluster):
    """The member's disk still takes the log and its probes. No step is committed without that snapshot."""
    disk = cluster.dir / "disk"
    cluster.coordinator(min_workers=2, max_workers=2, copies=1)
    args = {"ballast": 24 << 20, "compute_s": 0.02}
    member = cluster.host(train, args=args, dir=disk, wrapper=mounting(disk, megabytes=100))
    lost = cluster.host(train, args=args)
    cluster.wait_committed(5)
    cluster.operate("resize", "--min-workers", 1)
    cluster.host(train, args=args)
    cluster.wait_events("joined", 3)
    cluster.wait_committed(cluster.status()["committed"] + 50)

    inside = f"/proc/{member.pid}/root{disk}"
    with open(f"{inside}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(inside).free - (4 << 20))
    lost.kill()
    cluster.wait_committed(cluster.status()["agreed"] + 5, timeout=30)
