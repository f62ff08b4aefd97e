"""`instep init` creates a job exactly once, and never over one that the ledger, the store or a host has."""

import re
import secrets

import pytest

from chronicle import kill, restart
from harness import INSTEP, wait_until
from scenario import (
    assert_goes_on,
    assert_resumes_from_the_store_alone,
    assert_waits_for,
    await_workers,
    files_in,
    lose,
    start_alone,
    start_host,
    start_hosts,
    warm_up,
    with_store,
)


def assert_init_is_refused(cluster, job: str) -> None:
    refused = cluster.attempt("init")
    assert refused.returncode == 1 and f"there is a job already, {job}" in refused.stderr


@pytest.mark.parametrize("kind", ["none", "directory", "s3"])
def test_a_fleet_waits_for_init_and_a_second_init_is_refused(cluster, kind):
    store = {"none": lambda: None, "directory": cluster.store, "s3": cluster.s3}[kind]()
    cluster.coordinator(init=False, store=store)
    await_workers(cluster, start_hosts(cluster, 2))
    assert assert_waits_for(cluster, "run `instep init`")["job"] is None
    assert not cluster.events("offered")

    created = cluster.operate("init")
    job = cluster.status()["job"]
    assert created == f"created job {job}\n"
    assert_goes_on(cluster)
    assert_init_is_refused(cluster, job)
    assert_goes_on(cluster)
    if store:
        assert_resumes_from_the_store_alone(cluster, store)
    assert cluster.status()["job"] == job


def test_of_two_inits_at_once_one_creates_the_job(cluster):
    cluster.coordinator(init=False, store=cluster.store())
    inits = [cluster.spawn(f"init-{n}", [INSTEP, "init", "--join", cluster.addresses()]) for n in range(2)]
    assert sorted(init.wait() for init in inits) == [0, 1]
    assert all(cluster.status()["job"] in init.output() for init in inits)


def test_init_is_refused_if_only_the_store_has_a_job(cluster):
    coordinator = cluster.coordinator(**with_store(cluster))
    host = start_host(cluster)
    warm_up(cluster, [host])
    job = cluster.status()["job"]
    kill(coordinator, host)
    lose(coordinator, host)
    held = files_in(cluster.dir / "store")

    coordinator.start()
    assert_init_is_refused(cluster, job)
    assert held.items() <= files_in(cluster.dir / "store").items()
    host.start()
    assert_goes_on(cluster)


def test_init_is_refused_if_only_a_host_has_a_job(cluster):
    coordinator = cluster.coordinator()
    hosts = start_hosts(cluster, 3)
    warm_up(cluster, hosts)
    job = cluster.status()["job"]
    kill(coordinator, *hosts)
    lose(coordinator)

    hosts[0].start()
    await_workers(cluster, hosts[:1])
    coordinator.start()
    assert_init_is_refused(cluster, job)
    restart(*hosts[1:])
    assert_goes_on(cluster)


def test_init_is_refused_if_the_store_has_lost_a_jobs_records_and_not_its_data(cluster):
    coordinator = cluster.coordinator(**with_store(cluster))
    host = start_host(cluster)
    warm_up(cluster, [host])
    job = cluster.status()["job"]
    kill(coordinator, host)
    lose(coordinator, host)
    for record in (cluster.dir / "store" / "records").iterdir():
        record.unlink()

    coordinator.start()
    refused = cluster.attempt("init")
    assert refused.returncode == 1 and f"the store holds data of job {job}" in refused.stderr
    for piece in (cluster.dir / "store" / "data").iterdir():
        piece.unlink()
    assert cluster.attempt("init").returncode == 0


def test_one_machine_creates_its_own_job_only_once(cluster):
    first = start_alone(cluster, args={"until": 5}, **with_store(cluster))
    cluster.finish(first)
    second = start_alone(cluster, args={"until": 10}, **with_store(cluster))
    cluster.finish(second)
    assert [receipt.step for receipt in cluster.events("receipt")] == list(range(1, 11))


def start_reachable_coordinator(cluster, **options):
    """It listens on every address, as in a fleet. The commands still reach it over loopback."""
    cluster.env["INSTEP_TOKEN"] = secrets.token_hex(16)
    coordinator = cluster.coordinator(init=False, listen="0.0.0.0:0", advertise="127.0.0.1", **options)
    port = wait_until(lambda: re.search(r"listening on 0.0.0.0:(\d+)\s", coordinator.output()), "its port")[1]
    for each in cluster.coordinators:
        each.address = f"127.0.0.1:{port}"
    return coordinator


@pytest.mark.parametrize(("flags", "env"), [(["--no-store"], {}), ([], {"INSTEP_NO_STORE": "1"})])
def test_a_fleet_gets_a_job_without_a_store_only_on_request(cluster, flags, env):
    first = start_reachable_coordinator(cluster)
    init = ["init", "--join", cluster.addresses()]
    for unset in ({}, {"INSTEP_NO_STORE": ""}, {"INSTEP_NO_STORE": "0"}):
        refused = cluster.command(*init, env=unset)
        assert refused.returncode == 1 and "has no store" in refused.stderr and "--no-store" in refused.stderr
    assert "must be 1 or 0" in cluster.command(*init, env={"INSTEP_NO_STORE": "perhaps"}).stderr
    assert cluster.status()["job"] is None

    assert cluster.command(*init, *flags, env=env).returncode == 0
    job = cluster.status()["job"]
    first.kill()
    start_reachable_coordinator(cluster, dir=cluster.dir / first.name)
    assert_init_is_refused(cluster, job)


@pytest.mark.parametrize("flags", [[], ["--no-store"]])
def test_a_fleets_job_has_its_coordinators_store_with_or_without_the_flag(cluster, flags):
    start_reachable_coordinator(cluster, store=cluster.store())
    cluster.operate("init", *flags)
    assert files_in(cluster.dir / "store")


def test_init_if_missing_creates_one_job_even_if_the_ledger_is_lost(cluster):
    first = cluster.coordinator(init=False, store=cluster.store())
    job = cluster.operate("init", "--if-missing").removeprefix("created job ").strip()
    assert cluster.operate("init", "--if-missing") == f"job {job} exists already\n"
    first.kill()
    cluster.coordinator(store=cluster.store(), listen=first.address, takeover_wait=0)
    assert cluster.operate("init", "--if-missing") == f"job {job} exists already\n"


def test_init_if_missing_creates_no_job_without_a_store(cluster):
    cluster.coordinator(init=False)
    result = cluster.attempt("init", "--if-missing", "--no-store")
    assert result.returncode == 1 and "needs a coordinator with a --store" in result.stderr
    assert cluster.status()["job"] is None
