"""With --store-trails commits don't wait for the store, status says how far it is, and nothing goes back unasked."""

import shutil
import time

import pytest

import chronicle
from chronicle import kill, newest_receipt, restart, start, step_on, stop_and_check, train
from harness import wait_until

ARGS = {"compute_s": 0.02, "ballast": 1 << 20}
MOST_STEPS = 128


def slow_store(cluster) -> str:
    """A put takes many steps' time."""
    return cluster.store() + "?delay_ms=400"


def stored_step(status: dict) -> int:
    return status["committed"] - status["store_trails_by"]


def trailing(cluster, steps: int = 5) -> dict:
    return cluster.wait_status(lambda status: (status["store_trails_by"] or 0) >= steps, "the store to trail")


def lose(*processes) -> None:
    kill(*processes)
    for process in processes:
        shutil.rmtree(process.dir)


def resumes_at(cluster, process) -> int:
    """Starts `process` with the operator's flag, and returns the step that the job goes on after."""
    process.kill()
    process.command.insert(2, "--accept-data-loss")
    known = {event.pid for event in cluster.events("offered")}
    process.start()
    offers = wait_until(lambda: [event for event in cluster.events("offered") if event.pid not in known], "a step")
    first = min(offers, key=lambda offer: offer.step)
    assert first.digest in {event.digest for event in cluster.events("offered", step=first.step) if event.pid in known}
    wait_until(lambda: any(event.pid not in known for event in cluster.events("receipt")), "a new commit")
    return first.step - 1


def test_commits_run_ahead_of_a_slow_store_and_status_says_so(cluster):
    start(cluster, 3, 1, ARGS, store=slow_store(cluster), store_trails=True)
    status = trailing(cluster)
    assert status["survives"].endswith(f"without any host, only up to step {stored_step(status)}")
    assert "trails by" in cluster.command("status", "--join", cluster.addresses()).stdout
    cluster.wait_status(lambda status: stored_step(status) > status["snapshot"], "the log to be stored")
    stop_and_check(cluster)


def test_commits_wait_again_when_the_store_is_too_far_behind(cluster):
    start(cluster, 3, 1, {"compute_s": 0.001}, store=cluster.store(), store_trails=True)
    share, away = cluster.dir / "store", cluster.dir / "away"
    share.rename(away)
    stuck = cluster.wait_status(lambda status: "may trail no further" in (status["waiting_for"] or ""), "the reason")
    time.sleep(1)
    assert stuck["store_trails_by"] == MOST_STEPS and newest_receipt(cluster) == stuck["committed"]
    away.rename(share)
    step_on(cluster, 2 * MOST_STEPS, members=3)
    stop_and_check(cluster)


@pytest.mark.parametrize("leader", ["runs on", "restarts", "loses its ledger", "loses its ledger and the option"])
def test_after_losing_every_host_the_job_goes_back_only_when_told(cluster, leader):
    start(cluster, 3, 1, ARGS, store=slow_store(cluster), store_trails=True)
    coordinator = cluster.coordinators[0]
    promised = stored_step(cluster.wait_status(lambda status: stored_step(status) > status["snapshot"] + 5, "a log"))
    lose(*cluster.hosts)
    if leader != "runs on":
        (kill if leader == "restarts" else lose)(coordinator)
        if "option" in leader:
            coordinator.command.remove("--store-trails")
        coordinator.start()
    offers, newest = len(cluster.events("offered")), newest_receipt(cluster)
    restart(*cluster.hosts)
    assert "step" in cluster.wait_status(lambda status: status["data_lost"], "the loss")["waiting_for"]
    time.sleep(3)
    assert len(cluster.events("offered")) == offers
    # Without a ledger, only the seal of the next step proves that the last was committed.
    assert promised - ("ledger" in leader) <= resumes_at(cluster, coordinator) < newest


def test_one_machine_that_loses_its_disk_goes_back_only_when_told(cluster):
    host = cluster.host(train, 2, ARGS, store=slow_store(cluster), store_trails=True)
    step_on(cluster, 60)
    lose(host)
    offers = len(cluster.events("offered"))
    host.start()
    wait_until(lambda: "MISSING" in cluster.command("status", "--dir", host.dir).stdout, "the loss")
    time.sleep(2)
    assert len(cluster.events("offered")) == offers
    assert resumes_at(cluster, host) > 0


@pytest.mark.parametrize("lost", ["host", "leader"])
def test_a_snapshot_heals_the_hole_that_a_loss_leaves(cluster, lost):
    # With a copy on every host, the copies that are left call for no snapshot.
    start(cluster, 3, 1, ARGS, store=slow_store(cluster), store_trails=True)
    coordinator, before = cluster.coordinators[0], trailing(cluster)["committed"]
    if lost == "host":
        lose(cluster.hosts.pop())
    else:
        kill(coordinator)
        coordinator.start()
    hole = newest_receipt(cluster)
    healed = cluster.wait_status(lambda status: status["leading"] and stored_step(status) >= hole, "the repair", 20)
    assert healed["snapshot"] >= before
    chronicle.replay(cluster.events("applied"))
    lose(*cluster.hosts)
    restart(*cluster.hosts)
    assert resumes_at(cluster, coordinator) >= stored_step(healed)


def test_the_promise_returns_when_the_option_is_taken_off(cluster):
    start(cluster, 3, 1, ARGS, store=slow_store(cluster), store_trails=True)
    coordinator = cluster.coordinators[0]
    trailing(cluster)
    coordinator.kill()
    coordinator.command.remove("--store-trails")
    coordinator.start()
    step_on(cluster, 2)
    cluster.wait_status(lambda status: "loss of every host" in status["survives"], "the store to have it all")
    lose(coordinator, *cluster.hosts)
    restart(coordinator, *cluster.hosts)
    step_on(cluster, 2)
    stop_and_check(cluster)


def test_a_store_that_was_emptied_is_noticed_and_filled_again(cluster):
    # So small a log brings no snapshot for a minute.
    start(cluster, 2, 1, {"compute_s": 0.3, "size": 10, "ballast": 4 << 20}, store=cluster.store())
    coordinator = cluster.coordinators[0]
    for piece in (cluster.dir / "store/pieces").iterdir():
        piece.unlink(missing_ok=True)
    wait_until(lambda: "the store has lost" in coordinator.output(), "the leader to notice", 10)
    cluster.wait_status(lambda status: "loss of every host" in status["survives"], "the store to have it all", 10)
    lose(coordinator, *cluster.hosts)
    restart(coordinator, *cluster.hosts)
    step_on(cluster, 2)
    stop_and_check(cluster)
