"""`--memory` and `--disk` bound a host, and too little is an error before the first step."""

import contextlib
import os
import re
import signal
import threading
import time

import numpy as np
import pytest

import instep
from chronicle import check, train
from harness import log, wait_until

# Steps have 4 MB, and the state 8 MB.
ARGS = {"until": 60, "size": 500_000, "compute_s": 0}
STEP_BYTES = 16 << 20


@pytest.mark.parametrize("flag", ["memory", "disk"])
def test_too_little_is_an_error_before_the_first_step_and_the_amount_that_it_names_is_enough(cluster, flag):
    refused = cluster.host(train, args=ARGS, **{flag: "26MB"})
    assert refused.wait() == 1 and not cluster.events("applied")
    needed = re.search(rf"--{flag} is 26 MB, and it needs (\d+) MB, for a state of", refused.output())
    assert needed and f"hint: raise --{flag}" in refused.output(), refused.output()
    cluster.finish(cluster.host(train, args=ARGS, dir=refused.dir, **{flag: f"{needed[1]}MB"}))
    assert cluster.events("applied")[-1].step == ARGS["until"]


@pytest.mark.parametrize("flag", ["memory", "disk"])
def test_a_budget_that_cannot_hold_the_state_is_an_error(cluster, flag):
    host = cluster.host(train, args=ARGS, **{flag: "1MB"})
    assert host.wait() == 1 and f"--{flag} is 1 MB, and it needs" in host.output(), host.output()


@pytest.mark.parametrize("has_store", [False, True])
def test_the_directory_stays_within_its_budget(cluster, has_store):
    """The log of the whole run is three times as large."""
    host = cluster.host(train, args=ARGS, disk="80MB", store=cluster.store() if has_store else None)
    sizes = [0]

    def has_exited():
        with contextlib.suppress(FileNotFoundError):
            sizes.append(sum(path.stat().st_size for path in (host.dir / "pieces").iterdir()))
        return not host.running

    wait_until(has_exited, "the run to end")
    cluster.finish(host)
    check(cluster)
    assert 8e6 < max(sizes) <= 80e6


def host_with_the_least_memory(cluster, program, too_little, **options):
    refused = cluster.host(program, memory=too_little, **options)
    refused.wait()
    least_mb = int(re.search(r"it needs (\d+) MB, for a state of", refused.output())[1])
    return cluster.host(program, dir=refused.dir, memory=f"{least_mb}MB", **options), least_mb * 10**6


def peak_memory_until(host, is_done, what):
    # Workers import this module, and have no benchmarks on their path.
    from full_size.machine import shared_memory

    used = []
    wait_until(lambda: used.append(shared_memory([host.pid])) or is_done(), what)
    return max(used)


def hang_in_step_9(step_bytes):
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


def test_a_host_that_replays_stays_within_the_least_memory_that_is_accepted(cluster):
    host, least = host_with_the_least_memory(cluster, hang_in_step_9, 22 * STEP_BYTES, args={"step_bytes": STEP_BYTES})
    cluster.wait_events("hangs")
    host.kill()
    host.start()
    used = peak_memory_until(host, lambda: len(cluster.events("hangs")) == 2, "the replay")
    # It saves no snapshot meanwhile, so the state and five steps are enough.
    assert used <= 15 * STEP_BYTES <= least


def load_and_replay_slowly():
    state = {"ballast": np.ones(6 * STEP_BYTES, np.uint8)}

    def apply(update):
        time.sleep(0.05 if update.replayed else 0.15)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            log("offered")
            step.submit("gradient", np.ones(STEP_BYTES // 4, np.float32))
            step.advance()


@pytest.mark.parametrize("save", ["log", "snapshots"])
def test_so_does_one_whose_worker_catches_up_while_the_other_saves(cluster, save):
    flags = {"workers": 2, "restarts": 1, "save": save, "store": cluster.store()}
    host, least = host_with_the_least_memory(cluster, load_and_replay_slowly, 20 * STEP_BYTES, **flags)

    def offers():
        return [event.pid for event in cluster.events("offered") if event.host == host.name]

    before = peak_memory_until(host, lambda: len(offers()) >= 40, "twenty steps")
    os.kill(offers()[-1], signal.SIGKILL)
    after = peak_memory_until(host, lambda: len(set(offers())) == 3, "the worker's return")
    assert 12 * STEP_BYTES < max(before, after) <= least
