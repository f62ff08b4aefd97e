"""A job whose log would fill its disk long before a snapshot is due."""

import shutil
import subprocess

import pytest

from chronicle import check, train
from harness.cluster import INSTEP, command_for

IN_A_NAMESPACE = ["unshare", "--mount", "--map-root-user"]


def run_on_a_disk_of(cluster, megabytes, until, size):
    disk = cluster.dir / "disk"
    disk.mkdir()
    mount = f"mount -t tmpfs -o size={megabytes}m none {disk}"
    if not shutil.which("unshare") or subprocess.run([*IN_A_NAMESPACE, "sh", "-c", mount]).returncode:
        pytest.skip("this machine allows no mount namespaces")
    program = command_for(train, {"until": until, "size": size, "compute_s": 0, "timeout": 30})
    run = [INSTEP, "run", "--workers", "1", "--restarts", "0", "--dir", str(disk), "--", *program]
    host = cluster.spawn("host", [*IN_A_NAMESPACE, "sh", "-c", f'{mount} && exec "$@"', "sh", *run])
    cluster.finish(host)
    check(cluster)


def test_the_log_leaves_room_for_the_snapshot_that_frees_it(cluster):
    """Steps have 4 MB and the state 8 MB. The disk has room for about twenty steps, which take less than a second."""
    run_on_a_disk_of(cluster, megabytes=96, until=80, size=500_000)


def test_so_it_does_on_a_disk_that_fills_between_two_heartbeats(cluster):
    """Steps have 0.5 MB and the state 1 MB. The disk has room for about ten steps, each of a few milliseconds."""
    run_on_a_disk_of(cluster, megabytes=10, until=300, size=62_500)
