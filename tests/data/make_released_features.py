"""Saves the jobs of `tests/released_features.py` with a release, and packs each with that version's exports of it.

    CHECKOUT/.venv/bin/python tests/data/make_released_features.py tests/data/format-5/features

CHECKOUT is that version's source, after `make releases`.
data/format-5 is of 2a8d7e20, data/594fb2cb of that commit, and data/0.3.0 of that release.
Give names after the folder to make only those jobs. An archive in the repository is never made again.
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

# The released version is driven by its own harness, and runs this checkout's programs.
sys.path.insert(0, str(Path(sys.prefix).parent / "tests"))
import harness.cluster
from harness import Cluster
from harness.store_proxy import StoreProxy

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from released_features import ALL_JOBS, JOBS, JOBS_OF_0_3, JOBS_OF_594FB2CB, KEEP_EVERY, LAST, export, start
from released_jobs import COMMITTED, FINISHED, STORE, WORKERS, kill

# The S3 server is this checkout's.
harness.cluster.ROOT = Path(__file__).resolve().parents[2]
OVERTAKEN = 10


def overtake(cluster: Cluster, name: str) -> None:
    """Later steps are agreed while the store refuses the slices of a kept one."""
    endpoint = cluster.env["AWS_ENDPOINT"]
    with StoreProxy(cluster) as proxy:

        def refuse(method: str, path: str) -> tuple[int, str] | None:
            # The ids of the log's objects begin with 80.
            is_slice = f"-s{OVERTAKEN}-" in path and f"-s{OVERTAKEN}-80" not in path
            return (503, "SlowDown") if method == "PUT" and is_slice else None

        proxy.fault = refuse
        start(cluster, JOBS[name], COMMITTED, hang=True, hosts=4, keep_every=KEEP_EVERY, copies=1)
        status = cluster.wait_status(lambda status: status["agreed"] == COMMITTED, "steps after the kept one")
        assert status["kept"] == [KEEP_EVERY]
        if name == "kept-missed":
            for host in cluster.hosts[2:]:
                host.pause_parent()
            for host in cluster.hosts[2:]:
                host.kill()
        if name != "kept-unsaved":
            proxy.fault = lambda *_: None
            status = cluster.wait_committed(COMMITTED)
            assert status["missed"] == [OVERTAKEN] * (name == "kept-missed"), "a survivor had the slices; try again"
        kill(cluster)
    cluster.env["AWS_ENDPOINT"] = endpoint


def operate(cluster: Cluster, name: str) -> None:
    """An operator lowers `--keep-last`, gives up a lost store for another, or stops the job."""
    job = ALL_JOBS[name]
    if name == "moved":
        (bucket := cluster.dir / "s3/lost").mkdir()
        start(cluster, job, KEEP_EVERY + 1, keep_every=KEEP_EVERY, store="s3://lost/job")
        cluster.finish()
        shutil.rmtree(bucket)
        start(cluster, job, FINISHED, store="s3://lost/job")
        cluster.operate("store", STORE, "--accept-data-loss")
    else:
        start(cluster, job, FINISHED, keep_every=1 if name == "kept-fewer" else KEEP_EVERY)
    cluster.finish()
    start(cluster, job, COMMITTED, hang=True, keep_every=KEEP_EVERY, keep_last=2 if name == "kept-fewer" else None)
    cluster.wait_events("saved", WORKERS)
    if name == "kept-fewer":
        cluster.wait_status(lambda status: len(status["kept"]) == 2, "fewer kept steps")
    elif name.startswith("stopped"):
        # The command would wait for a snapshot, which the sleeping workers don't take.
        cluster.attempt("stop", "--timeout", 3)
        assert "an operator stopped the job" in cluster.coordinators[0].output()
    kill(cluster)


def save(cluster: Cluster, name: str) -> None:
    job = ALL_JOBS[name]
    if name in ("kept-overtaken", "kept-unsaved", "kept-missed"):
        return overtake(cluster, name)
    if name.startswith(("kept-fewer", "moved", "stopped")):
        return operate(cluster, name)
    keep_every = KEEP_EVERY if name.startswith(("kept", "fork", "by-snapshot", "save-every", "trainer")) else None
    # That version's Trainer can't be left by `sys.exit`, so its snapshot is that of a kept step.
    if name != "trainer":
        start(cluster, job, COMMITTED if name == "kept-finished" else FINISHED, keep_every=keep_every)
        cluster.finish()
    if name.startswith("fork"):
        old = (cluster.dir / "host-0").rename(cluster.dir / "old")
        skips = ["--skip-samples", "22:27", "--skip-samples", "66:69"]
        result = cluster.command("fork", "--from", old, "--step", KEEP_EVERY, *skips, "--dir", cluster.dir / "host-0")
        assert result.returncode == 0, result.stderr
    if name not in ("kept-finished", "fork-not-begun"):
        start(cluster, job, COMMITTED, hang=True, keep_every=keep_every)
        cluster.wait_events("saved", WORKERS, 200)
    kill(cluster)


def pack(cluster: Cluster, name: str, draft: Path) -> None:
    job = ALL_JOBS[name]
    if job.has_store:
        cluster.s3()
    save(cluster, name)
    # These hold only noise, and a leader replaces them.
    for filler in cluster.dir.glob("s3/bucket/job/reserve/*"):
        filler.unlink()
    with tarfile.open(draft, "w:xz") as archive:
        for entry in ["coordinator-0", "host-0", "host-1", "s3/bucket"]:
            if (cluster.dir / entry).exists():
                archive.add(cluster.dir / entry, entry)
        export(cluster, job, cluster.dir / "released/before")
        start(cluster, job, LAST)
        cluster.finish()
        kill(cluster)
        export(cluster, job, cluster.dir / "released/after")
        archive.add(cluster.dir / "released", "released")


def main(folder: str, *names: str) -> None:
    by_folder = {"format-5": JOBS, "594fb2cb": JOBS_OF_594FB2CB, "0.3.0": JOBS_OF_0_3}
    for name in names or by_folder[Path(folder).parent.name]:
        with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch)) as cluster:
            try:
                pack(cluster, name, draft := cluster.dir / f"{name}.tar.xz")
            except AssertionError:
                print(*(text for section in cluster.logs() for text in section), sep="\n")
                raise
            shutil.copy(draft, folder)


if __name__ == "__main__":
    main(*sys.argv[1:])
