"""Only a loop that reaches its own end, with the job's state, is finished."""

import sys
import time

import pytest

import instep
from harness import await_flag, first_to, host_name, log


def count(loops, samples=None, exit_at=None, waits_between=False, timeout=600):
    """Runs one loop for each `until`. The first worker to take step `exit_at` exits with 0."""
    state = {"count": 0}

    def apply(update):
        state["count"] += 1

    with instep.join(state, apply, batch=1, samples=samples, timeout=timeout) as job:
        for until in loops:
            for step in job.steps(until):
                if step.commit() and step.number == exit_at and first_to("exit"):
                    sys.exit(0)
                time.sleep(0.01)
            log("ended", outcome=job.outcome, count=state["count"])
            if waits_between:
                await_flag(host_name())


def test_a_spare_outlasts_the_first_loop_and_the_exit_of_the_only_member(cluster):
    cluster.coordinator(max_workers=1)
    cluster.finish(cluster.host(count, 2, {"loops": [50, None], "samples": 120, "exit_at": 100}))
    ends = [(end.outcome, end.count) for end in cluster.events("ended")]
    assert ends[-1] == ("finished", 120) and [count < 100 for _, count in ends] == [True, True, False]
    assert cluster.status()["finished"]


@pytest.mark.parametrize("has_steps_left", [False, True])
def test_a_worker_that_is_away_when_the_others_finish_and_take_their_disks_away(cluster, has_steps_left):
    cluster.coordinator(copies=1)
    loops = [5, 90 if has_steps_left else 80]
    late = cluster.host(count, 1, {"loops": loops, "waits_between": True, "timeout": 16})
    other = cluster.host(count, 1, {"loops": [5, 80], "waits_between": True})
    cluster.wait_events("ended", 2)
    # A host that is awake would be given a copy of the last snapshot.
    late.pause()
    cluster.flag(other.name)
    cluster.finish(other)
    late.resume()
    cluster.flag(late.name)
    if has_steps_left:
        assert "instep recover" in cluster.wait_status(lambda status: status["data_lost"], "the loss")["waiting_for"]
        other.start()
        cluster.finish(late)
    else:
        while late.running:
            status = cluster.status()
            assert status["finished"] and not status["data_lost"] and not status["waiting_for"]
            time.sleep(0.2)
        assert late.wait() == 0 and "warning: the job has finished at step 80" in late.output()
    end = cluster.events("ended", host=late.name)[-1]
    assert (end.outcome, end.count) == (("finished", 90) if has_steps_left else ("stopped", 5))
