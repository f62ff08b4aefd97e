"""Open bugs. Each test asserts the right behavior, and is expected to fail."""

import re
import threading
import time

import numpy as np
import pytest

import instep
from harness import log, wait_until

STEP_BYTES = 16 << 20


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


@pytest.mark.xfail(reason="see journal/bugs/real-size-exceeds-its-memory.md", raises=AssertionError)
def test_a_host_that_replays_stays_within_the_least_memory_that_is_accepted(cluster):
    # Workers import this module, and have no benchmarks on their path.
    from full_size.machine import shared_memory

    args = {"step_bytes": STEP_BYTES}
    refused = cluster.host(hang_in_step_9, args=args, memory=12 * STEP_BYTES)
    refused.wait()
    least_mb = int(re.search(r"it needs (\d+) MB, for a state of", refused.output())[1])
    host, used = cluster.host(hang_in_step_9, args=args, dir=refused.dir, memory=f"{least_mb}MB"), []
    cluster.wait_events("hangs")
    host.kill()
    host.start()

    def has_replayed():
        used.append(shared_memory([host.pid]))
        return len(cluster.events("hangs")) == 2

    wait_until(has_replayed, "the replay")
    assert max(used) <= least_mb * 10**6
