"""A job whose log would fill its disk long before a snapshot is due."""

import shutil
import subprocess

import pytest

from chronicle import check, train
from harness.cluster import INSTEP, command_for

IN_A_NAMESPACE = ["unshare", "--mount", "--map-root-user"]


def test_the_log_leaves_room_for_the_snapshot_that_frees_it(cluster):
    """Steps have 4 MB and the state 8 MB. The disk has room for about twenty steps, which take less than a second."""
    disk = cluster.dir / "disk"
    disk.mkdir()
    mount = f"mount -t tmpfs -o size=96m none {disk}"
    if not shutil.which("unshare") or subprocess.run([*IN_A_NAMESPACE, "sh", "-c", mount]).returncode:
        pytest.skip("this machine allows no mount namespaces")
    program = command_for(train, {"until": 80, "size": 500_000, "compute_s": 0, "timeout": 30})
    run = [INSTEP, "run", "--workers", "1", "--restarts", "0", "--dir", str(disk), "--", *program]
    host = cluster.spawn("host", [*IN_A_NAMESPACE, "sh", "-c", f'{mount} && exec "$@"', "sh", *run])
    cluster.finish(host)
    check(cluster)
