"""A loop changes the state once, and everything is killed before any call could check the state."""

import os
import signal

import pytest

import instep
from harness import first_to, log


def train():
    state = {"rate": 1.0, "sum": 0.0}

    def apply(update):
        state["sum"] += state["rate"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=4):
            if step.commit() and step.number == 2:
                state["rate"] /= 2
                if first_to("die"):
                    os.kill(os.getppid(), signal.SIGKILL)
                    os._exit(9)
    log("ended", sum=state["sum"])


@pytest.mark.xfail(
    reason="only the process that was killed knew of the change",
    raises=pytest.RaisesExc(AssertionError, match=r"assert \[4\.0\] in"),
)
def test_a_change_just_before_a_kill_is_kept_or_refused(cluster):
    host = cluster.host(train)
    assert host.wait() != 0
    host.start()
    host.wait()
    assert [end.sum for end in cluster.events("ended")] in ([3], [])
