"""Jobs that a released version saved go on, to the bit, from a snapshot and a log."""

import json
import urllib.error
import urllib.request

import pytest

from harness import wait_until
from released_archives import AT_594FB2CB, V0_1, V0_2, V0_3, Release, extract, probe
from released_jobs import COMMITTED, ENVIRONMENT, JOBS, JOBS_OF_0_3, JOBS_OF_594FB2CB, JOBS_OF_FORMAT_5, WORKERS, start


def put(etcd: str, row: dict) -> bool:
    body = json.dumps({"key": row["key"], "value": row.get("value", "")}).encode()
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{etcd}/v3/kv/put", body).close()
    except urllib.error.URLError:
        return False
    return True


def unpack(cluster, name: str, release: Release = V0_1) -> str | None:
    """Puts the job's directories, store and etcd in place. Returns the address of etcd, if the job uses it."""
    if JOBS_OF_FORMAT_5[name].has_store:
        cluster.s3()
    extract(release, name, cluster.dir, uses_torch=JOBS_OF_FORMAT_5[name].uses_torch)
    if not JOBS_OF_FORMAT_5[name].has_etcd:
        return None
    etcd = cluster.etcd(1)
    wait_until(lambda: put(etcd, {"key": "AQ=="}), "etcd")
    for row in json.loads((cluster.dir / "etcd.json").read_text()):
        # The ledger's length is the number of times that one of its keys was written.
        assert all(put(etcd, row) for _ in range(int(row["version"])))
    return etcd


def assert_exact(cluster, last: int) -> None:
    assert {offer.step for offer in cluster.events("offered")} == set(range(COMMITTED + 1, last + 1))
    assert [result.state == result.plain for result in cluster.events("result")] == [True] * WORKERS


def output_of_failed_run(cluster, name: str, upgraded: bool) -> str:
    start(cluster, JOBS[name], until=COMMITTED + 2, upgraded=upgraded)
    assert cluster.hosts[0].wait() == 1
    return cluster.hosts[0].output_since_start()


@pytest.mark.parametrize("name", JOBS)
def test_a_released_job_goes_on_and_survives_another_kill(cluster, name):
    etcd = unpack(cluster, name)
    if JOBS[name].needs_unchanged_run:
        assert "unchanged program" in output_of_failed_run(cluster, name, upgraded=True)
        assert f"step {COMMITTED} is saved as a snapshot" in output_of_failed_run(cluster, name, upgraded=False)
    start(cluster, JOBS[name], etcd, until=COMMITTED + 2, hang=True)
    wait_until(lambda: cluster.events("saved") or not all(host.running for host in cluster.hosts), "two steps", 120)
    assert cluster.events("saved")
    start(cluster, JOBS[name], etcd, until=COMMITTED + 6)
    cluster.finish()
    assert_exact(cluster, COMMITTED + 6)


@pytest.mark.parametrize("name, lost", [("fleet", ["coordinator-0"]), ("store", ["coordinator-0", "host-0", "host-1"])])
@pytest.mark.parametrize("release", [V0_1, AT_594FB2CB], ids=lambda release: release.commit)
def test_it_goes_on_from_the_disks_alone_and_from_the_store_alone(cluster, name, lost, release):
    unpack(cluster, name, release)
    for folder in lost:
        (cluster.dir / folder).rename(cluster.dir / f"lost-{folder}")
    start(cluster, JOBS[name], until=COMMITTED + 3)
    cluster.finish()
    assert_exact(cluster, COMMITTED + 3)


@pytest.mark.parametrize(
    "name, release",
    [*V0_2.each_of(JOBS_OF_FORMAT_5), *AT_594FB2CB.each_of(JOBS_OF_594FB2CB), *V0_3.each_of(JOBS_OF_0_3)],
)
def test_a_job_of_format_5_goes_on_and_survives_another_kill(cluster, name, release):
    etcd = unpack(cluster, name, release)
    start(cluster, JOBS_OF_FORMAT_5[name], etcd, until=COMMITTED + 2, hang=True)
    wait_until(lambda: cluster.events("saved"), "two steps", 120)
    start(cluster, JOBS_OF_FORMAT_5[name], etcd, until=COMMITTED + 6)
    cluster.finish()
    assert_exact(cluster, COMMITTED + 6)


def test_a_release_makes_the_archive_for_a_processor_that_rounds_otherwise(cluster, monkeypatch):
    usual = probe(**ENVIRONMENT)
    monkeypatch.setitem(ENVIRONMENT, "ATEN_CPU_CAPABILITY", "avx2" if "default" in ENVIRONMENT.values() else "default")
    assert probe(**ENVIRONMENT) != usual
    unpack(cluster, "torch", V0_2)
    start(cluster, JOBS["torch"], until=COMMITTED + 2)
    cluster.finish()
    assert_exact(cluster, COMMITTED + 2)
