"""Saves the jobs of `tests/released_jobs.py` with a released version, and packs each into an archive.

    CHECKOUT/.venv/bin/python tests/data/make_released_jobs.py tests/data/format-4

CHECKOUT is that version's source, after `make build tools s3-server .venv/test.installed`.
data/format-4 is of 759261fb, data/format-5 of 2a8d7e20, data/594fb2cb of that commit, and data/0.3.0 of that release.
Give names after the folder to make only those jobs. An archive in the repository is never made again.
"""

import json
import sys
import tarfile
import tempfile
import urllib.request
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
# The released version is driven by its own harness, and runs this checkout's programs.
sys.path.insert(0, str(Path(sys.prefix).parent / "tests"))
from harness import Cluster  # noqa: E402

sys.path.insert(0, str(TESTS))
from released_jobs import (  # noqa: E402
    COMMITTED,
    FINISHED,
    JOBS,
    JOBS_OF_0_3,
    JOBS_OF_594FB2CB,
    JOBS_OF_FORMAT_5,
    STORE,
    WORKERS,
    Job,
    kill,
    start,
)


def dump_etcd(url: str) -> list[dict]:
    """Every key that has no lease, with its value and its version, as etcd's JSON gateway gives them."""
    everything = json.dumps({"key": "AA==", "range_end": "AA=="}).encode()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{url}/v3/kv/range", everything) as reply:
        return [row for row in json.load(reply)["kvs"] if "lease" not in row]


def save(cluster: Cluster, job: Job, upgraded: bool) -> None:
    etcd = cluster.etcd(1) if job.has_etcd else None
    if job.has_store:
        cluster.s3()
    start(cluster, job, etcd, init=True, until=FINISHED, upgraded=upgraded)
    cluster.finish()
    assert [result.state == result.plain for result in cluster.events("result")] == [True] * WORKERS
    start(cluster, job, etcd, until=COMMITTED, hang=True, upgraded=upgraded)
    cluster.wait_events("saved", WORKERS)
    kill(cluster)
    source = ["--store", STORE] if job.has_store else ["--dir", cluster.dir / "host-0"]
    export = cluster.command("export", *source, "--out", cluster.dir / "state.safetensors")
    assert "only as a log" in export.stderr, f"the job has no log to replay: {export.stdout}{export.stderr}"
    # These hold only noise, and a leader replaces them.
    for filler in cluster.dir.glob("s3/bucket/job/reserve/*"):
        filler.unlink()
    if etcd:
        (cluster.dir / "etcd.json").write_text(json.dumps(dump_etcd(etcd)))


def main(folder: str, *names: str) -> None:
    is_format_4 = Path(folder).name == "format-4"
    by_folder = {"format-4": JOBS, "format-5": JOBS_OF_FORMAT_5, "594fb2cb": JOBS_OF_594FB2CB, "0.3.0": JOBS_OF_0_3}
    jobs = by_folder[Path(folder).name]
    for name in names or jobs:
        with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch)) as cluster:
            try:
                save(cluster, jobs[name], upgraded=not is_format_4)
            except AssertionError:
                print(*(text for section in cluster.logs() for text in section), sep="\n")
                raise
            with tarfile.open(Path(folder, f"{name}.tar.xz"), "w:xz") as archive:
                for entry in ["coordinator-0", "host-0", "host-1", "s3/bucket", "etcd.json"]:
                    if (cluster.dir / entry).exists():
                        archive.add(cluster.dir / entry, entry)


if __name__ == "__main__":
    main(*sys.argv[1:])
