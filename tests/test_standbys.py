"""A leader and standbys on a real etcd of three members."""

import base64
import json
import time
import urllib.request

import pytest

import chronicle
from chronicle import kill, newest_receipt, restart, step_on, stop_and_check
from step_cost import Cost, Meter


def start(cluster, args=None, **options) -> dict:
    etcd = cluster.etcd()
    for _ in range(3):
        cluster.coordinator(etcd=etcd, **options)
    chronicle.start(cluster, args=args)
    return cluster.wait_members(6)


def await_other_leader(cluster, old) -> dict:
    return cluster.wait_status(lambda status: status["leading"] and status["leader"] != old.address, "another leader")


@pytest.mark.alone
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_lost_leader_is_replaced_within_1_5_s_and_nobody_is_removed(cluster, fault):
    before = start(cluster)
    for _ in range(3):
        leader = cluster.leader()
        began = time.monotonic()
        getattr(leader, fault)()
        # Two steps on, since a commit may have been on its way.
        step = newest_receipt(cluster) + 2
        assert cluster.wait_events("receipt", step=step)[0].time - began < 1.5
        await_other_leader(cluster, leader)
        leader.resume() if fault == "pause" else leader.start()
        step_on(cluster, 20)
    after = cluster.status()
    assert (after["epoch"], after["members"]) == (before["epoch"], before["members"]), after["epochs"]
    stop_and_check(cluster)


@pytest.mark.parametrize("watched_s", [0, 2.2], ids=["cold", "warm"])
def test_a_leader_that_wakes_commits_nothing_and_becomes_a_standby(cluster, watched_s):
    start(cluster, {"compute_s": 0})
    # A standby that has watched the ledger for less than 2 s asks the hosts before it leads.
    time.sleep(watched_s)
    for _ in range(4):
        leader = cluster.leader()
        deposed = leader.output().count("stepping down")
        leader.pause()
        await_other_leader(cluster, leader)
        step_on(cluster)
        leader.resume()
        chronicle.wait_until(lambda: leader.output().count("stepping down") > deposed, "it to step down")  # noqa: B023
        step_on(cluster)
    stop_and_check(cluster)


def test_steps_go_on_while_any_one_member_of_etcd_is_down(cluster):
    start(cluster)
    for member in cluster.etcd_members:
        member.kill()
        step_on(cluster)
        member.start()
        step_on(cluster)
        member.pause()
        step_on(cluster)
        member.resume()
    stop_and_check(cluster)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_without_a_ledger_majority_steps_wait_say_why_and_go_on(cluster, fault):
    before = start(cluster, patience=30)
    for member in cluster.etcd_members[:2]:
        getattr(member, fault)()
    stuck = cluster.wait_status(lambda status: "majority of etcd" in (status["waiting_for"] or ""), "the reason")
    chronicle.wait_until(lambda: "majority of etcd" in cluster.hosts[0].output(), "a worker to give the reason")
    assert newest_receipt(cluster) <= stuck["committed"] + 1
    for member in cluster.etcd_members[:2]:
        member.resume() if fault == "pause" else member.start()
    step_on(cluster)
    assert cluster.wait_members(6)["epoch"] == before["epoch"]
    stop_and_check(cluster)


def test_the_whole_control_plane_restarts_under_running_workers(cluster):
    before = start(cluster, patience=30)
    kill(*cluster.coordinators, *cluster.etcd_members)
    restart(*cluster.coordinators, *cluster.etcd_members)
    step_on(cluster, members=6)
    assert cluster.wait_members(6)["members"] == before["members"]
    stop_and_check(cluster)


@pytest.mark.timeout(1800)  # The meter ends it if steps stop or cost too much.
def test_the_ledger_does_not_grow_with_the_age_of_the_job(cluster):
    meter = Meter(cluster)
    cluster.coordinator(etcd=cluster.etcd())
    cluster.host(chronicle.train, 1, {"compute_s": 0, "size": 1})
    meter.run_until(2000, Cost(processor_ms=70, idle_ms=20, syncs=8))

    def ask(**request) -> dict:
        keys = {"key": b"/instep", "range_end": b"/insteq"}
        body = {name: base64.b64encode(key).decode() for name, key in keys.items()} | {"count_only": True} | request
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{cluster.etcd_members[0].address}/v3/kv/range", json.dumps(body).encode()) as answer:
            return json.load(answer)

    assert 0 < int(ask()["count"]) < 1100
    with pytest.raises(urllib.error.HTTPError) as refusal:
        ask(revision=500)
    assert "compacted" in refusal.value.read().decode()
    stop_and_check(cluster)


def test_a_full_etcd_is_named_with_the_remedy_and_the_job_goes_on_after_it(cluster):
    cluster.coordinator(etcd=(etcd := cluster.etcd(1)), patience=30)
    chronicle.start(cluster, 2, 1)

    def ask(path, **fields):
        with urllib.request.urlopen(f"{etcd}/v3/maintenance/{path}", json.dumps(fields).encode()) as answer:
            return json.load(answer)

    alarm = {"memberID": ask("status")["header"]["member_id"], "alarm": "NOSPACE"}
    ask("alarm", action="ACTIVATE", **alarm)
    full = cluster.wait_status(lambda status: "quota is full" in (status["waiting_for"] or ""), "the reason")
    assert "etcdctl alarm disarm" in full["waiting_for"]
    ask("alarm", action="DEACTIVATE", **alarm)
    step_on(cluster)
    stop_and_check(cluster)
