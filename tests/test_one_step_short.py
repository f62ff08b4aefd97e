"""A killed job is run again with an `until` that is one short of its newest step, to get a snapshot for an export."""

import os
import signal

import numpy as np

import instep
from harness import await_flag, log


def count(until, dies_after=None, waits_after=None):
    state = {"count": np.zeros(1)}

    def apply(update):
        if update.step == dies_after:
            # The step is committed, and the hash of its result has not been reported.
            os.kill(os.getppid(), signal.SIGKILL)
            os._exit(9)
        state["count"] += 1

    with instep.join(state, apply, batch=1, timeout=30) as job:
        for step in job.steps(until):
            if step.commit() and step.number == waits_after:
                await_flag("go")
    log("ended", outcome=job.outcome, count=int(state["count"][0]))


def test_a_loop_that_finishes_one_step_short_of_a_killed_job_can_be_exported(cluster):
    directory = cluster.dir / "job"
    assert cluster.host(count, 1, {"until": None, "dies_after": 9}, dir=directory).wait() != 0
    again = cluster.host(count, 1, {"until": 8}, dir=directory)
    again.wait()
    export = cluster.command("export", "--dir", directory, "--out", cluster.dir / "state.safetensors")
    for end in cluster.events("ended", outcome="finished"):
        assert end.count in (8, 9)
        assert export.returncode == 0 and f"exported step {end.count} " in export.stdout + export.stderr


def test_so_can_one_whose_job_was_resized_twice_between_its_last_two_steps(cluster):
    store = cluster.store()
    cluster.coordinator(store=store, patience=600)
    first = cluster.host(count, 1, {"until": None, "dies_after": 9, "waits_after": 8})
    cluster.wait_committed(8)
    for most in (5, 6):
        cluster.operate("resize", "--max-workers", most)
    cluster.flag("go")
    assert first.wait() != 0
    cluster.finish(cluster.host(count, 1, {"until": 8}))
    export = cluster.command("export", "--store", store, "--out", cluster.dir / "state.safetensors")
    (end,) = cluster.events("ended", outcome="finished")
    assert export.returncode == 0 and f"exported step {end.count} " in export.stdout + export.stderr
