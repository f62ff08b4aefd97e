"""An agent whose workers are quiet leaves the processor to them."""

import re
import time
from pathlib import Path

import instep
from harness import log


def compute_for_ever():
    with instep.join({}, id, batch=1) as job:
        for _ in job.steps():
            log("offered")
            time.sleep(600)


def wake_ups(pid: int, thread_name: str) -> int:
    statuses = [file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/status")]
    (status,) = (status for status in statuses if status.startswith(f"Name:\t{thread_name}\n"))
    return int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", status, re.MULTILINE)[1])


def test_the_control_thread_wakes_seldom_while_the_workers_are_quiet(cluster):
    """It runs ahead of all other threads. At 120 wake-ups a second, 56 agents kept a job on one core from starting."""
    cluster.coordinator(patience=600)
    host = cluster.host(compute_for_ever)
    cluster.wait_events("offered")
    time.sleep(1)
    began, before = time.monotonic(), wake_ups(host.pid, "instep-control")
    time.sleep(4)
    # A busy machine only lowers the rate.
    assert (wake_ups(host.pid, "instep-control") - before) / (time.monotonic() - began) < 85
