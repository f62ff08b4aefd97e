"""A joiner that is slower than the snapshots, in a store with little room."""

import subprocess
import time

import numpy as np
import pytest

import instep
from harness import log, wait_until

STEP_BYTES = 16 << 20


class SlowToLoad:
    def __init__(self):
        self.ballast = np.ones(3 * STEP_BYTES, np.uint8)

    def state_dict(self):
        return {"ballast": self.ballast}

    def load_state_dict(self, saved):
        log("loads")
        time.sleep(2.8)
        self.ballast[:] = saved["ballast"]


def join_as_slowly_as_at_the_real_size():
    """A load takes as long as seven steps, and a replay is twice as quick as a step."""
    state = SlowToLoad()
    with instep.join(state, lambda update: time.sleep(0.2), batch=1) as job:
        for step in job.steps():
            log("offered")
            time.sleep(0.2)
            step.submit("gradient", np.ones(STEP_BYTES // 4, np.float32))
            step.advance()


def test_a_joiner_does_not_load_again_and_again_from_a_store_of_five_states(cluster, request):
    store, folder, least_memory = cluster.store(), cluster.dir / "store", int(13.3 * STEP_BYTES)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(15.4 * STEP_BYTES)}", "none", folder]).returncode:
        pytest.skip("needs root")
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", folder]))
    cluster.coordinator(store=store, save="log", patience=30)
    cluster.host(join_as_slowly_as_at_the_real_size, memory=least_memory)
    cluster.wait_committed(10)
    joiner = cluster.host(join_as_slowly_as_at_the_real_size, memory=least_memory)

    def count(kind):
        return sum(event.host == joiner.name for event in cluster.events(kind))

    began = time.monotonic()
    wait_until(
        lambda: count("offered") or count("loads") > 2, "the joiner's first step, or its third load", timeout=180
    )
    assert count("loads") <= 2
    cause = "the wait for room" if "waiting for room in the store" in joiner.output() else "something else"
    assert time.monotonic() - began < 60, f"{cause} kept the joiner out for a minute"
