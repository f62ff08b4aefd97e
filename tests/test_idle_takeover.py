"""A member without samples takes over when all members with samples hang."""

import time

import numpy as np
import pytest

import instep
from harness import first_to, flagged, log, wait_until


def hang_once_with_the_only_sample():
    try:
        with instep.join({}, lambda update: None, global_batch=1, timeout=30) as job:
            for step in job.steps():
                if step.samples and len(step.membership.members) == 2 and first_to("hang"):
                    log("hung")
                    time.sleep(600)
                step.submit("ones", np.ones(1))
                if step.advance() and step.samples and flagged("hang"):
                    return log("end", outcome="took over")
    except instep.Unreachable:
        log("end", outcome="gave up")


@pytest.mark.timeout(600)
def test_an_idle_member_takes_over_before_its_timeout(cluster):
    cluster.host(hang_once_with_the_only_sample, 2, restarts=0)
    wait_until(lambda: cluster.events("hung") and cluster.events("end"), "the idle member's end", timeout=300)
    assert cluster.events("end")[0].outcome == "took over"
