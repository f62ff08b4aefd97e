"""`instep resume` and `instep keep`."""

import shutil

import pytest

import instep
from chronicle import kill, restart
from harness import await_flag, log, wait_until
from harness.cluster import INSTEP
from harness.store_proxy import StoreProxy
from test_fork import BATCH, exported, train, weights_after

PACE = {"compute_s": 0.02}


def stop(cluster, hosts):
    cluster.wait_committed(cluster.wait_members(len(hosts))["committed"] + 3)
    cluster.operate("stop")
    cluster.finish(*hosts)
    return cluster.status()["committed"]


def check_step(cluster, step, *source):
    source = source or ("--join", cluster.addresses())
    assert exported(cluster, *source, "--step", step)[2] == weights_after(range(step * BATCH))


@pytest.mark.parametrize("has_store", [True, False])
def test_a_stopped_job_goes_on_after_a_resume_with_no_restart_of_the_coordinator(cluster, has_store):
    cluster.coordinator(patience=600, **({"store": cluster.store()} if has_store else {}))
    hosts = [cluster.host(train, args=PACE) for _ in range(2)]
    assert "not stopped" in cluster.operate("resume")
    for _ in range(2):
        last = stop(cluster, hosts)
        assert "instep resume" in cluster.attempt("status").stdout
        if not has_store:
            cluster.wait_status(lambda status: not status["hosts"], "the hosts' links to close")
            assert "takes its hosts, which have left" in cluster.attempt("keep").stderr
        assert "the stop is lifted" in cluster.operate("resume") and not cluster.status()["stopped"]
        restart(*hosts)
        cluster.wait_committed(last + 3)
    check_step(cluster, int(cluster.operate("keep")))
    assert cluster.status()["term"] == 1


@pytest.mark.parametrize("has_store", [True, False])
def test_no_restart_lifts_a_stop_and_with_a_store_no_new_ledger_does(cluster, has_store):
    coordinator = cluster.coordinator(patience=600, **({"store": cluster.store()} if has_store else {}))
    hosts = [cluster.host(train, args=PACE) for _ in range(2)]
    last = stop(cluster, hosts)
    kill(coordinator)
    if has_store:
        shutil.rmtree(coordinator.dir)
    restart(coordinator, *hosts)
    cluster.finish(*hosts)
    assert cluster.status()["stopped"] and cluster.status()["committed"] == last
    assert all("run `instep resume`" in host.output_since_start() for host in hosts)

    kill(coordinator)
    restart(coordinator)
    cluster.operate("resume")
    restart(*hosts)
    cluster.wait_committed(last + 3)


def train_in_two_phases():
    with instep.join({}, lambda update: None, batch=1) as job:
        for phase, until in ("first", 10**6), ("second", 2 * 10**6):
            for step in job.steps(until):
                log("step", phase=phase)
                step.commit()
            log("ended", phase=phase, outcome=job.outcome)
            await_flag("evaluated")


@pytest.mark.parametrize("processes", [None, 2])
@pytest.mark.parametrize("has_store", [True, False])
def test_a_program_that_a_stop_has_taken_past_its_loop_trains_no_step_in_a_later_one(cluster, has_store, processes):
    cluster.coordinator(patience=600, **({"store": cluster.store()} if has_store else {}))
    hosts = [cluster.host(train_in_two_phases, processes=processes) for _ in range(2)]
    cluster.wait_committed(cluster.wait_members(2)["committed"] + 3)
    cluster.operate("stop")
    cluster.wait_events("ended", 2 * (processes or 1))
    cluster.operate("resume")
    cluster.flag("evaluated")
    wait_until(lambda: cluster.events("step", phase="second") or not any(it.running for it in hosts), "the end")
    assert not cluster.events("step", phase="second")
    cluster.finish(*hosts)
    assert {it.outcome for it in cluster.events("ended", phase="second")} == {"stopped"}
    restart(*hosts)
    cluster.wait_committed(cluster.status()["committed"] + 3)


@pytest.mark.parametrize("options", [{}, {"save_every": 600}, {"keep_every": 100_000}])
def test_keep_prints_a_step_that_can_be_exported_at_once_and_later(cluster, options):
    cluster.coordinator(store=(url := cluster.store()), patience=600, **options)
    hosts = [cluster.host(train, args=PACE) for _ in range(2)]
    before = cluster.wait_status(lambda status: status["agreed"] >= 5, "steps")["agreed"]
    step = int(cluster.operate("keep"))
    assert step > before and cluster.status()["kept"] == [step]
    check_step(cluster, step, "--store", url, "--wait", 0)
    cluster.wait_status(lambda status: status["agreed"] >= step + 5, "further steps")
    cluster.operate("stop")
    cluster.finish(*hosts)
    last = cluster.status()["committed"]
    assert int(cluster.operate("keep")) == last and cluster.status()["kept"] == [step, last]
    check_step(cluster, step, "--store", url)


def test_keep_goes_on_through_a_takeover(cluster):
    url, etcd = cluster.s3(), cluster.etcd(1)
    with StoreProxy(cluster) as proxy:
        for _ in range(2):
            cluster.coordinator(store=url, etcd=etcd, patience=600)
        cluster.host(train, 2, PACE | {"ballast": 4 << 20})
        cluster.wait_committed(3)
        # Only the slices of a snapshot are so large.
        proxy.fault = lambda method, path: (
            (503, "SlowDown") if method == "PUT" and "-s" in path and dict(proxy.puts).get(path, 0) > 1 << 20 else None
        )
        keep = cluster.spawn("keep", [INSTEP, "keep", "--join", cluster.addresses()])
        status = cluster.wait_status(lambda status: "to keep it" in (status["waiting_for"] or ""), "the wait for it")
        kill(cluster.leader())
        proxy.fault = lambda *_: None
        assert keep.wait() == 0 and int(keep.output()) == status["agreed"]
        check_step(cluster, status["agreed"], "--store", url)


def test_both_commands_find_a_job_on_one_machine(cluster):
    host = cluster.host(train, 2, PACE)
    wait_until(lambda: "steps/s" in cluster.command("status", "--dir", host.dir).stdout, "a step")
    step = int(cluster.command("keep", "--dir", host.dir).stdout)
    assert cluster.command("stop", "--dir", host.dir).returncode == 0
    cluster.finish(host)
    check_step(cluster, step, "--dir", host.dir)
    resumed, kept = (cluster.command(verb, "--dir", host.dir) for verb in ("resume", "keep"))
    assert resumed.returncode == 0 and "`instep run` is given again" in resumed.stdout
    assert kept.returncode == 1 and "no job is running" in kept.stderr


def test_keep_is_refused_by_a_job_that_keeps_no_steps(cluster):
    cluster.coordinator(store=cluster.store(), keep_last=0)
    refused = cluster.attempt("keep")
    assert refused.returncode == 1 and "--keep-last 0" in refused.stderr
