"""The end of a job: early stops, hosts that come back afterwards, and when `status` says "finished"."""

import contextlib
import os
import signal
import time

import numpy as np
import pytest

import instep
from harness import await_flag, log, wait_until


def count(loops, stop_at=None, ends_between=False, timeout=600, advances=False):
    """Runs one loop for each `until`, and leaves it by `break` once the state has counted `stop_at` steps."""
    state = {"count": np.zeros(1000)}

    def apply(update):
        state["count"] += 1

    with instep.join(state, apply, batch=1, timeout=timeout) as job:
        for until in loops:
            for step in job.steps(until):
                if step.number == 10:
                    log("held")
                    await_flag("go")
                if state["count"][0] == stop_at:
                    break
                step.advance() if advances else step.commit()
            log("ended", outcome=job.outcome, count=state["count"][0])
            if ends_between:
                await_flag("evaluated")
                return


def outcomes(cluster, host) -> list[str | None]:
    return [end.outcome for end in cluster.events("ended", host=host.name)]


def test_a_spare_that_can_never_be_offered_a_step_ends_after_an_early_stop_and_the_job_can_be_run_again(cluster):
    cluster.coordinator(min_workers=2, max_workers=2, store=cluster.store())
    hosts = [cluster.host(count, 1, {"loops": [None], "stop_at": 20}) for _ in range(3)]
    cluster.wait_status(lambda status: status["members"] and status["learners"], "two members and a spare")
    cluster.flag("go")
    cluster.finish(*hosts, timeout=60)
    assert all(end.count == 20 and end.outcome in (None, "stopped") for end in cluster.events("ended"))
    assert not cluster.status()["finished"]

    # A new worker waits for the others, for longer than the spare did.
    first = cluster.host(count, 1, {"loops": [30]})
    cluster.wait_members(1)
    time.sleep(11)
    cluster.finish(first, cluster.host(count, 1, {"loops": [30]}))
    assert outcomes(cluster, first) == ["finished"]


def start_and_lose_one(cluster, args, lose):
    """Three hosts without a store take part in a job. One is lost, and the others go on until they exit."""
    cluster.coordinator(min_workers=3)
    late, *others = [cluster.host(count, 1, args) for _ in range(3)]
    cluster.wait_committed(9)
    lose(late)
    cluster.operate("resize", "--min-workers", 2)
    cluster.flag("go")
    cluster.finish(*others)
    return late


def test_a_host_that_was_paused_during_an_early_stop_ends(cluster):
    late = start_and_lose_one(cluster, {"loops": [None], "stop_at": 40}, lambda host: host.pause())
    late.resume()
    cluster.finish(late, timeout=60)
    assert outcomes(cluster, late) == ["stopped"]


def test_a_host_that_is_started_again_after_an_early_stop_ends(cluster):
    late = start_and_lose_one(cluster, {"loops": [None], "stop_at": 40, "timeout": 14}, lambda host: host.kill())
    late.start()
    assert late.wait() == 0


@pytest.mark.parametrize("end", [{"loops": [None], "stop_at": 40}, {"loops": [40]}], ids=["early stop", "finished"])
def test_a_short_timeout_does_not_turn_a_missed_end_into_a_loss(cluster, end):
    late = start_and_lose_one(cluster, end, lambda host: host.kill())
    again = cluster.host(count, 1, end | {"timeout": 8}, dir=late.dir)
    cluster.finish(again, timeout=60)
    assert outcomes(cluster, again) == ["stopped"]


@pytest.mark.parametrize("timeout", [0.6, 1.2])
def test_no_timeout_is_short_enough_to_turn_a_missed_end_into_a_loss(cluster, timeout):
    """On a busy machine it may run out between two of the leader's pings, which is no loss."""
    end = {"loops": [None], "stop_at": 40}
    late = start_and_lose_one(cluster, end, lambda host: host.kill())
    again = cluster.host(count, 1, end | {"timeout": timeout}, dir=late.dir)
    assert again.wait() == 0 or "Unreachable" in again.output()
    assert "DataLost" not in again.output()


def start_again_after_an_early_stop(cluster):
    late = start_and_lose_one(cluster, {"loops": [None], "stop_at": 40}, lambda host: host.kill())
    again = cluster.host(count, 1, {"loops": [None], "stop_at": 40, "timeout": 14}, dir=late.dir)
    wait_until(lambda: "has been waiting" in again.output(), "its worker to wait")
    return again


def test_a_worker_that_keeps_losing_its_core_is_told_of_a_missed_end(cluster):
    again = start_again_after_an_early_stop(cluster)
    (worker,) = again.children()

    def has_ended():
        with contextlib.suppress(ProcessLookupError):
            for number, seconds in [(signal.SIGSTOP, 0.4), (signal.SIGCONT, 1)]:
                os.kill(worker, number)
                time.sleep(seconds)
        return worker not in again.children()

    wait_until(has_ended, "the worker to end", timeout=120)
    cluster.finish(again)
    assert outcomes(cluster, again) == ["stopped"]


def test_an_agent_that_stands_still_does_not_turn_a_missed_end_into_a_loss(cluster):
    again = start_again_after_an_early_stop(cluster)
    again.pause_parent()
    time.sleep(5)
    again.resume()
    cluster.finish(again)
    assert outcomes(cluster, again) == ["stopped"]


def test_a_host_that_has_been_told_of_an_early_stop_waits_for_the_others_when_the_job_is_run_again(cluster):
    late = start_and_lose_one(cluster, {"loops": [None], "stop_at": 40, "timeout": 14}, lambda host: host.kill())
    late.start()
    assert late.wait() == 0
    late.start()
    assert late.wait() != 0


@pytest.mark.parametrize("leader", ["the same", "restarted"])
def test_a_host_that_had_dropped_out_may_be_the_first_of_another_run_after_an_early_stop(cluster, leader):
    late = start_and_lose_one(cluster, {"loops": [None], "stop_at": 40}, lambda host: host.kill())
    others = [host for host in cluster.hosts if host is not late]
    cluster.operate("resize", "--min-workers", 3)
    if leader == "restarted":
        cluster.coordinators[0].kill()
        cluster.coordinators[0].start()
    first = cluster.host(count, 1, {"loops": [50]}, dir=late.dir)
    wait_until(lambda: "has been waiting" in first.output(), "the first host to wait")
    time.sleep(10)
    assert first.running, first.output()
    cluster.finish(first, *(cluster.host(count, 1, {"loops": [50]}, dir=host.dir) for host in others))
    assert outcomes(cluster, first) == ["finished"]


def test_the_directory_of_a_host_that_has_missed_the_end_does_not_export_an_older_step(cluster):
    late = start_and_lose_one(cluster, {"loops": [40]}, lambda host: host.kill())
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    late.start()
    cluster.finish(late, timeout=60)
    export = cluster.command("export", "--dir", late.dir, "--out", cluster.dir / "state.safetensors")
    assert export.returncode == 1 and "has ended at step 40" in export.stderr, export.stderr


@pytest.mark.xfail(
    reason="a host with an empty disk can't be told from the first host of another run",
    raises=pytest.RaisesExc(AssertionError, match="assert 1 == 0"),
)
def test_a_new_host_that_comes_after_an_early_stop_ends(cluster):
    args = {"loops": [None], "stop_at": 40, "timeout": 14}
    start_and_lose_one(cluster, args, lambda host: host.kill())
    assert cluster.host(count, 1, args).wait() == 0


def test_a_host_that_was_paused_in_a_step_ends_under_a_leader_without_a_quorum(cluster):
    late = start_and_lose_one(cluster, {"loops": [40], "timeout": 14}, lambda host: host.pause())
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    late.resume()
    assert late.wait() == 0


def test_a_host_that_was_paused_after_advance_ends_under_a_leader_without_a_quorum(cluster):
    late = start_and_lose_one(cluster, {"loops": [40], "timeout": 14, "advances": True}, lambda host: host.pause())
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    late.resume()
    assert late.wait() == 0
    assert outcomes(cluster, late) == ["stopped"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_leader_without_a_quorum_tells_a_late_host_of_an_early_stop(cluster, fault):
    args = {"loops": [None], "stop_at": 40, "timeout": 14}
    late = start_and_lose_one(cluster, args, lambda host: getattr(host, fault)())
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    late.start() if fault == "kill" else late.resume()
    assert late.wait() == 0
    assert outcomes(cluster, late) == ["stopped"]


@pytest.mark.xfail(
    reason="it can't be told from the first host of another run, which waits for the others",
    raises=pytest.RaisesExc(AssertionError, match="assert 1 == 0"),
)
def test_one_of_the_last_hosts_ends_if_it_comes_back_alone_to_a_leader_without_a_quorum(cluster):
    cluster.flag("go")
    cluster.run(count, hosts=4, workers=1, args={"loops": [5], "timeout": 14})
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    cluster.hosts[0].start()
    assert cluster.hosts[0].wait() == 0


def test_a_leader_without_a_quorum_tells_a_late_host_that_the_job_has_finished(cluster):
    late = start_and_lose_one(cluster, {"loops": [40]}, lambda host: host.kill())
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    late.start()
    cluster.finish(late, timeout=60)
    assert outcomes(cluster, late) == ["stopped"]
    status = cluster.status()
    assert status["finished"] and not status["data_lost"] and "recover" not in status["waiting_for"]


@pytest.mark.parametrize("fault", ["kill", "notice"])
def test_a_job_that_loses_its_members_between_two_loops_is_not_called_finished(cluster, fault):
    cluster.flag("go")
    cluster.coordinator(store=cluster.store())
    host = cluster.host(count, 1, {"loops": [5, 20], "ends_between": True})
    cluster.wait_events("ended")
    if fault == "kill":
        host.kill()
    else:
        host.terminate()
        wait_until(lambda: "notice" in host.output(), "the notice")
    cluster.flag("evaluated")
    wait_until(lambda: not host.running, "the host to exit")
    status = cluster.wait_members(0)
    assert status["committed"] == 5 and not status["finished"]
    cluster.finish(cluster.host(count, 1, {"loops": [5, 20]}))
    cluster.wait_status(lambda status: status["finished"], "the end")


def test_a_finished_job_whose_only_snapshot_is_damaged_fails(cluster):
    cluster.flag("go")
    directory = cluster.dir / "job"
    cluster.finish(cluster.host(count, 1, {"loops": [20]}, dir=directory))
    path = max((directory / "pieces").glob("snapshot-*"), key=lambda path: path.stat().st_mtime_ns)
    data = bytearray(path.read_bytes())
    data[len(data.rstrip(b"\0")) - 100] ^= 1
    path.write_bytes(data)
    again = cluster.host(count, 1, {"loops": [20], "timeout": 15}, dir=directory)
    assert again.wait() != 0 and "DataLost" in again.output()
    assert outcomes(cluster, again) == []


@pytest.mark.parametrize("has_snapshot", [False, True], ids=["above the snapshot", "below the snapshot"])
def test_a_loop_that_ends_before_the_newest_step_of_an_idle_job_replays_and_saves_that(cluster, has_snapshot):
    directory = cluster.dir / "job"
    if has_snapshot:
        cluster.finish(cluster.host(count, 1, {"loops": [6]}, dir=directory))
    first = cluster.host(count, 2, {"loops": [None]}, dir=directory)
    cluster.wait_events("held", 2)
    first.kill()
    again = cluster.host(count, 2, {"loops": [4]}, dir=directory)
    cluster.finish(again)
    assert [(end.outcome, end.count) for end in cluster.events("ended", host=again.name)] == [("finished", 9)] * 2
    export = cluster.command("export", "--dir", directory, "--out", cluster.dir / "state.safetensors")
    assert export.returncode == 0 and "step 9" in export.stdout + export.stderr


def test_a_dry_run_of_recover_answers_for_a_finished_job_whose_hosts_have_exited(cluster):
    cluster.flag("go")
    cluster.run(count, hosts=2, workers=1, args={"loops": [5]})
    cluster.wait_status(lambda status: not status["hosts"], "the hosts to leave")
    assert "the job has finished at step 5" in cluster.attempt("recover").stderr
