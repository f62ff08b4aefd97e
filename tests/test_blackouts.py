"""Everything is killed at random moments, again and again, and the job goes on from every receipt."""

import random
import shutil
import time

import pytest

import chronicle
from chronicle import kill, newest_receipt, restart, start, step_on, stop_and_check, train
from harness import wait_until
from scenario import give_up_hosts

# A step of a few milliseconds is mostly saving and committing, so that is where the kills land.
BUSY = {"compute_s": 0.001, "size": 20_000, "ballast": 1 << 20}


def blackouts(cluster, times: int, seed: int, wipe=()) -> None:
    """Most come amid steps. The rest come while the job recovers from the last, or a machine at a time."""
    draw = random.Random(seed)
    everything = [*cluster.etcd_members, *cluster.coordinators, *cluster.hosts]
    for _ in range(times):
        if draw.random() < 0.75:
            step_on(cluster, 2)
            time.sleep(draw.uniform(0, 0.4))
        else:
            time.sleep(draw.uniform(0, 1.5))
        draw.shuffle(everything)
        if draw.random() < 0.5:
            kill(*everything)
        for process in everything:
            process.kill()
            time.sleep(draw.uniform(0, 0.02))
        if len(everything) == 1 and cluster.events("offered") and not cluster.events("applied"):
            # One machine that has taken no step begins anew, with the first state of its next run.
            assert len({(it.step, it.digest) for it in cluster.events("offered")}) == 1
            cluster.forget(lambda event: event.event == "offered" and event.step == 1)
        for process in wipe:
            shutil.rmtree(process.dir, ignore_errors=True)
        draw.shuffle(everything)
        restart(*everything)
    step_on(cluster)


@pytest.mark.parametrize("seed", [1, 2])
def test_one_machine(cluster, seed):
    host = cluster.host(train, 3, BUSY)
    blackouts(cluster, 15, seed)
    assert cluster.command("stop", "--dir", host.dir).returncode == 0
    cluster.finish()
    chronicle.check(cluster)


@pytest.mark.parametrize(("seed", "pace"), [(3, {"batch": 3}), (4, {"global_batch": 7}), (5, {"batch": 1})])
def test_four_hosts_with_two_copies(cluster, seed, pace):
    start(cluster, 4, 1, BUSY | pace, copies=2)
    blackouts(cluster, 12, seed)
    stop_and_check(cluster)


def test_standbys_and_etcd(cluster):
    etcd = cluster.etcd()
    cluster.coordinator(etcd=etcd)
    cluster.coordinator(etcd=etcd)
    start(cluster, 3, 1, BUSY)
    blackouts(cluster, 12, seed=6)
    stop_and_check(cluster)


def test_the_ledger_is_lost_each_time(cluster):
    start(cluster, 3, 1, BUSY, copies=2, min_workers=3)
    blackouts(cluster, 12, seed=7, wipe=cluster.coordinators)
    stop_and_check(cluster)


@pytest.mark.parametrize("ledger", ["kept", "lost"])
@pytest.mark.parametrize("kind", ["directory", "s3"])
def test_with_a_store_every_disk_is_lost_each_time(cluster, kind, ledger):
    start(cluster, 3, 1, BUSY, store=cluster.s3() if kind == "s3" else cluster.store(), takeover_wait=1)
    assert "loss of every host" in cluster.status()["survives"]
    blackouts(cluster, 12, seed=8, wipe=cluster.hosts + cluster.coordinators * (ledger == "lost"))
    stop_and_check(cluster)


def test_a_wholly_new_fleet_carries_on_under_the_same_leader(cluster):
    start(cluster, 2, 2, BUSY, store=cluster.store())
    for hosts in (3, 1, 2):
        kill(*cluster.hosts)
        start(cluster, hosts, 1, BUSY)
    stop_and_check(cluster, *cluster.hosts[-2:])


@pytest.mark.parametrize("outage", ["s3 killed", "s3 paused", "directory gone"])
def test_a_store_outage_delays_commits_and_never_fakes_one(cluster, outage):
    start(cluster, 3, 1, BUSY, store=cluster.s3() if "s3" in outage else cluster.store())
    share, away = cluster.dir / "store", cluster.dir / "away"
    begin, end = {
        "s3 killed": lambda: (cluster.s3_server.kill, cluster.s3_server.start),
        "s3 paused": lambda: (cluster.s3_server.pause, cluster.s3_server.resume),
        "directory gone": lambda: (lambda: share.rename(away), lambda: away.rename(share)),
    }[outage]()

    def stall() -> None:
        begin()
        stuck = cluster.wait_status(lambda status: "the store" in (status["waiting_for"] or ""), "the reason")
        time.sleep(3)
        assert newest_receipt(cluster) <= stuck["committed"] + 1

    stall()
    end()
    step_on(cluster, members=3)

    # What was committed up to an outage is all in the store, and a cold leader waits for the store to say so.
    stall()
    everything = cluster.coordinators + cluster.hosts
    kill(*everything)
    for process in everything:
        shutil.rmtree(process.dir)
    joined = len(cluster.events("joined"))
    if "s3" in outage:
        restart(*everything)
        cluster.wait_status(lambda status: "the store" in (status["waiting_for"] or ""), "the reason")
        time.sleep(1)
        assert len(cluster.events("joined")) == joined
        end()
    else:
        end()
        restart(*everything)
    wait_until(lambda: len(cluster.events("joined")) == joined + 3, "the workers")
    step_on(cluster)
    stop_and_check(cluster)


@pytest.mark.parametrize("before", ["none", "another"])
def test_a_new_store_is_not_said_to_have_every_step_until_it_has(cluster, before):
    old = (cluster.dir / "old-store").as_uri()
    start(cluster, 2, 1, BUSY | {"compute_s": 0.05}, store=old if before == "another" else None)
    coordinator = cluster.coordinators[0]
    cluster.operate("store", cluster.store())
    coordinator.kill()
    coordinator.command = [word for word in coordinator.command if word not in ("--store", old)]
    coordinator.command += ["--store", cluster.store(), "--takeover-wait", "1"]
    coordinator.start()
    step_on(cluster, 3)
    cluster.wait_status(lambda status: "loss of every host" in status["survives"], "the store to have it all")
    kill(coordinator, *cluster.hosts)
    for process in [coordinator, *cluster.hosts]:
        shutil.rmtree(process.dir)
    restart(coordinator, *cluster.hosts)
    step_on(cluster)
    stop_and_check(cluster)


def test_copies_are_repaired_so_a_job_outlives_all_its_first_disks(cluster):
    start(cluster, 2, 1, BUSY, copies=2)
    cluster.wait_status(lambda status: status["copies"] == 2, "two copies")
    for victim in range(4):
        cluster.hosts[victim].kill()
        shutil.rmtree(cluster.hosts[victim].dir)
        step_on(cluster, host=cluster.host(train, 1, BUSY).name)
        cluster.wait_status(lambda status: status["copies"] == 2, "two copies")
    kill(*cluster.coordinators, *cluster.hosts)
    restart(*cluster.coordinators, cluster.hosts[-1])
    give_up_hosts(cluster, needed=1, last=2)
    step_on(cluster)
    stop_and_check(cluster, cluster.hosts[-1])
