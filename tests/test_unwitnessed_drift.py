"""A member's `apply` goes wrong in the very step in which the other members are lost, before they have applied it."""

import os
import signal

import numpy as np
import pytest

import instep
from harness import local_rank, log

FAULTY_STEP, LAST = 5, 20


def count(drifts):
    state = {"count": np.zeros(4)}

    def apply(update):
        state["count"] += 1
        if update.step == FAULTY_STEP and not update.replayed:
            if local_rank() > 0:
                os.kill(os.getpid(), signal.SIGKILL)
            state["count"][0] += 0.5 * drifts

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(LAST):
            step.commit()
    log("ended", outcome=job.outcome, count=float(state["count"][0]))


@pytest.mark.parametrize("drifts", [False, True])
def test_a_survivor_does_not_finish_with_a_result_that_nobody_else_has_hashed(cluster, drifts):
    cluster.coordinator(store=cluster.store(), min_workers=3, patience=600)
    host = cluster.host(count, 3, {"drifts": drifts})
    cluster.wait_committed(FAULTY_STEP)
    cluster.wait_members(1)
    cluster.operate("resize", "--min-workers", 1)
    host.wait()
    assert [end.count for end in cluster.events("ended", outcome="finished")] == [LAST]
