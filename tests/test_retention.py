"""Holds and room, with real processes. The timers are tested on a virtual clock, in the simulator's scripts."""

import contextlib
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from chronicle import start, step_on, stop_and_check, train
from harness import await_flag, flagged, log, wait_until
from harness.obstacles import Valve
from scenario import files_in
from test_export import BALLAST, export
from test_full_disks import UNSHARE

# The log outgrows the state at once, so there is a snapshot every 4 s.
LARGE_STEPS = {"size": 20_000}


def hangs_when_told():
    def on_step(_):
        if flagged("hang") and not flagged("go"):
            log("hung")
            await_flag("go")

    train(on_step=on_step, **LARGE_STEPS)


def states(status) -> list[str]:
    return [state for host in status["hosts"] for _, state in host["workers"]]


def oldest_step(store) -> int:
    return min(int(path.name.split("-")[4][1:]) for path in files_in(store / "data") if path.name.count("-") == 6)


def test_a_hung_worker_is_shown_as_stalled_holds_nothing_and_comes_back(cluster):
    start(cluster, 1, 2, LARGE_STEPS, store=cluster.store())
    hung = cluster.host(hangs_when_told)
    step_on(cluster, members=3)
    cluster.flag("hang")
    status = cluster.wait_status(lambda status: "stalled" in states(status), "the worker to count as stalled")
    assert not status["learners"]
    wait_until(lambda: oldest_step(cluster.dir / "store") >= status["committed"] - 1, "its log to be deleted", 20)
    cluster.flag("go")
    step_on(cluster, host=hung.name)
    stop_and_check(cluster)


class ThinLine(Valve):
    """Passes only 16 kB a second on each connection until `flowing` is set."""

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                sink.sendall(data)
                self.flowing.wait(len(data) / 16_000)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def test_an_export_from_the_store_alone_keeps_its_snapshot_while_the_job_replaces_it(cluster):
    url, job = cluster.s3(), cluster.dir / "s3/bucket/job"
    start(cluster, 1, 1, LARGE_STEPS | {"ballast": BALLAST}, store=url)
    address = cluster.free_address()

    def objects_of(step: int) -> list:
        return list((job / "data").glob(f"*-s{step}-*"))

    with (
        ThreadPoolExecutor() as pool,
        contextlib.closing(ThinLine(address, cluster.env["AWS_ENDPOINT"].removeprefix("http://"))) as line,
    ):
        line.flowing.clear()
        exporting = pool.submit(export, cluster, "--store", f"{url}?aws_endpoint=http://{address}")
        hold = wait_until(lambda: list(job.glob("holds/*-s*")), "the export's hold")[0]
        step = int(hold.name.split("-")[2][1:])
        later = cluster.wait_status(lambda status: status["snapshot"] > step, "a newer snapshot")["snapshot"]
        wait_until(lambda: not objects_of(later), "the newer snapshot, which nobody holds, to be deleted")
        assert objects_of(step) and not exporting.done()
        line.flowing.set()
        exported, _, said = exporting.result()
    assert exported == step and "no sound copy" not in said
    assert not files_in(job / "holds")
    stop_and_check(cluster)


@pytest.mark.parametrize(("megabytes", "fits"), [(40, True), (20, False)])
def test_a_small_store_keeps_room_for_a_snapshot_or_says_how_much_it_needs(cluster, megabytes, fits):
    """The state has 12 MB, and a snapshot is usually taken after 4 s, when the log has some hundreds."""
    if subprocess.run([*UNSHARE, "mount", "-t", "tmpfs", "none", "/mnt"], capture_output=True).returncode != 0:
        pytest.skip("this machine allows no mount namespaces")
    args = {"size": 100_000, "ballast": 10 << 20, "compute_s": 0, "until": 100}
    host = cluster.host(train, 1, args, store=cluster.store())
    host.kill()
    shutil.rmtree(host.dir, ignore_errors=True)
    script = f'mount -t tmpfs -o size={megabytes}m none "$0" && exec "$@"'
    host.command = [*UNSHARE, "sh", "-c", script, str(cluster.dir / "store"), *host.command]
    host.start()
    if fits:
        cluster.finish(host)
        assert cluster.events("ended", step=100) and "No space left" not in host.output()
    else:
        wait_until(lambda: "MB must be free for one more step and snapshot" in host.output(), "the job to say so")
