"""New, restarted and woken workers come back by snapshot and replay, while the others keep stepping."""

import os
import signal
import time

import numpy as np
import pytest

import chronicle
import instep
from chronicle import start, step_on, stop_and_check, train
from harness import CORES, await_flag, first_to, log, wait_until


def assert_undisturbed(cluster, since: float, *hosts) -> None:
    assert not [event for host in hosts for event in cluster.events("refused", host=host.name) if event.time > since]


def test_a_new_host_loads_a_state_that_has_grown_and_replays_the_rest(cluster):
    start(cluster, 2, 2, patience=60)
    cluster.wait_status(lambda status: status["snapshot"], "a snapshot of a later step than 0")
    step_on(cluster, 20)
    since, late = time.monotonic(), cluster.host(train, 2)
    step_on(cluster, members=6)
    assert all(event.step > 0 for event in cluster.events("joined", host=late.name))
    assert cluster.events("applied", host=late.name, replayed=True)
    assert_undisturbed(cluster, since, *cluster.hosts)
    stop_and_check(cluster)


def slow_to_replay():
    """Stops in its first `apply`, long enough for the job to take newer snapshots."""
    advance = chronicle.advance

    def held(state, gradient):
        if first_to("held"):
            log("held")
            await_flag("go")
        advance(state, gradient)

    chronicle.advance = held
    train()


def test_the_job_goes_on_while_a_learner_is_stuck_and_it_still_catches_up(cluster):
    start(cluster, 2, 1)
    late = cluster.host(slow_to_replay)
    cluster.wait_events("held")
    assert cluster.wait_status(lambda status: status["learners"], "a learner")
    for _ in range(2):
        passed = cluster.status()["committed"]
        cluster.wait_status(lambda status: status["snapshot"] > passed, "a newer snapshot")  # noqa: B023
    cluster.flag("go")
    step_on(cluster, host=late.name)
    stop_and_check(cluster)


def test_a_worker_that_crashes_is_restarted_alone_and_comes_back(cluster):
    cluster.coordinator()
    cluster.host(train, 2)
    cluster.host(train, 2, restarts=1)
    step_on(cluster, members=4)
    cluster.flag("crash-host-1")
    step_on(cluster, pid=cluster.wait_events("joined", 5)[-1].pid, members=4)
    stop_and_check(cluster)
    assert len(cluster.events("started")) == 5


@pytest.mark.parametrize("behind", ["a few steps", "two snapshots"])
def test_a_host_that_wakes_catches_up(cluster, behind):
    start(cluster)
    cluster.hosts[1].pause()
    step_on(cluster, members=4)
    for _ in range(2 * (behind == "two snapshots")):
        passed = cluster.status()["committed"]
        cluster.wait_status(lambda status: status["snapshot"] > passed, "a newer snapshot")  # noqa: B023
    cluster.hosts[1].resume()
    step_on(cluster, members=6)
    stop_and_check(cluster)
    assert len(cluster.events("started")) == 6


def shared_bytes(process) -> int:
    """How much of its shared memory it has filled."""
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) << 10 for line in status if line.startswith("RssShmem"))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_source_is_lost_in_the_middle_of_a_transfer(cluster, fault):
    big = {"ballast": 192 << 20, "compute_s": 0.05}
    start(cluster, 3, 1, big, copies=2, min_workers=2)
    cluster.wait_status(lambda status: status["copies"] == 2 and not status["snapshotting"], "two copies")
    late, deadline = cluster.host(train, 1, big), time.monotonic() + 60
    # It runs a moment at a time, so that the test sees the transfer however busy the machine is.
    late.pause()
    while shared_bytes(late) < 1 << 20:
        assert time.monotonic() < deadline
        os.kill(late.pid, signal.SIGCONT)
        time.sleep(0.002)
        os.kill(late.pid, signal.SIGSTOP)
    assert shared_bytes(late) < big["ballast"] and not cluster.events("joined", host=late.name)
    getattr(cluster.hosts[0], fault)()
    late.resume()
    step_on(cluster, host=late.name)
    stop_and_check(cluster, *cluster.hosts[1:])


@pytest.mark.alone
def test_a_hundred_arrive_together_in_a_few_epochs(cluster):
    args = {"compute_s": 0.1 if CORES >= 8 else 0.5, "ballast": 1 << 20}
    start(cluster, 2, 1, args, patience=60)
    before, since = cluster.status(), time.monotonic()
    for _ in range(10):
        cluster.host(train_when_told, 10, args)
    cluster.wait_events("imported", 100, timeout=200)
    cluster.flag("arrive")
    after = cluster.wait_members(102, timeout=200)
    step_on(cluster, members=102)
    assert after["epoch"] - before["epoch"] <= 10
    assert_undisturbed(cluster, since, *cluster.hosts)
    stop_and_check(cluster)


def train_when_told(**args):
    log("imported")
    await_flag("arrive")
    train(**args)


def of_another_model(change):
    state = chronicle.initial(1, 1000)
    match change:
        case "shape":
            state["model"]["w"] = np.zeros(999, np.int64)
        case "dtype":
            state["model"]["w"] = np.zeros(1000, np.float64)
        case "extra":
            state["model"]["bias"] = np.zeros(3)
        case "missing":
            del state["model"]["w"]
    pace = {"global_batch": 8} if change == "pace" else {"batch": 3}
    try:
        with instep.join(state, lambda update: chronicle.advance(state, update["w"]), **pace) as job:
            for _ in job.steps():
                raise AssertionError("it was admitted")
    except instep.StateMismatch as error:
        log("turned away", change=change, message=str(error))


def test_a_joiner_with_another_model_gets_state_mismatch_and_disturbs_nobody(cluster):
    start(cluster, 2, 1, patience=60)
    before, since = cluster.status(), time.monotonic()
    named = {"shape": "model/w", "dtype": "model/w", "extra": "model/bias", "missing": "model/w", "pace": "batch"}
    cluster.finish(*[cluster.host(of_another_model, 1, {"change": change}) for change in named])
    for change, name in named.items():
        assert name in cluster.events("turned away", change=change)[0].message
    step_on(cluster)
    assert cluster.status()["epoch"] == before["epoch"]
    assert_undisturbed(cluster, since, *cluster.hosts)
    stop_and_check(cluster)


@pytest.mark.parametrize(("hosts", "workers"), [(3, 1), (2, 1), (1, 2)])
def test_a_replica_that_drifts_by_one_bit_is_removed_and_healed(cluster, hosts, workers):
    start(cluster, hosts, workers, {"ballast": 4 << 20}, patience=60)
    cluster.flag("drift-host-0")
    drifter = cluster.wait_events("drift")[0].worker
    wait_until(lambda: "has drifted" in cluster.coordinators[0].output(), "the drift to be found")
    step_on(cluster, worker=drifter, members=hosts * workers)
    reasons = [epoch["reason"] for epoch in cluster.status()["epochs"] if "drifted" in epoch["reason"]]
    assert len(reasons) == 1 and drifter in reasons[0]
    # The bit is flipped after the members have hashed the result, so even of two only that one goes back to the log.
    assert reasons[0].count("drifted") == 1
    stop_and_check(cluster)


def with_a_random_apply():
    advance = chronicle.advance
    chronicle.advance = lambda state, gradient: advance(state, gradient + np.random.randint(1, 1 << 30))
    chronicle.log = lambda event, **fields: log(f"stranger's {event}", **fields)
    train(local=[np.random])


def test_a_joiner_whose_apply_gives_other_bits_never_gets_a_receipt(cluster):
    start(cluster, 2, 1, patience=60)
    assert cluster.host(with_a_random_apply).wait() == 1
    assert cluster.events("stranger's error")[0].kind == "StateMismatch"
    assert not cluster.events("stranger's receipt")
    stop_and_check(cluster, *cluster.hosts[:2])
