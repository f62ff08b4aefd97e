"""Open bugs. Each test asserts the right behavior, and is expected to fail."""

import threading
import time

import numpy as np
import pytest

import instep
from harness import log, wait_until


def hang_in_step_9(step_bytes=8):
    """The state is as large as ten steps, so that all steps stay in the log. A replay is slower than the disk."""
    state = {"ballast": np.ones(10 * step_bytes, np.uint8)}

    def apply(update):
        if update.replayed:
            time.sleep(0.5)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            if step.number == 9:
                log("hangs")
                threading.Event().wait()
            step.submit("gradient", np.ones(step_bytes // 4, np.float32))
            step.commit()


@pytest.mark.xfail(reason="see journal/bugs/hung-member-outstays-a-notice.md", raises=AssertionError)
def test_a_hung_member_does_not_keep_its_host_beyond_25_seconds_of_a_notice(cluster):
    cluster.coordinator(store=cluster.store())
    host = cluster.host(hang_in_step_9)
    cluster.wait_events("hangs")
    host.terminate()
    wait_until(lambda: not host.running, "the host to leave", timeout=25)
    assert host.wait() == 0 and cluster.status()["committed"] == 8
