"""Steps that are large enough for several lanes."""

import hashlib
import os
from pathlib import Path

import numpy as np

import instep
from chronicle import kill, restart
from harness import log

SIZES = {"large": 5_000_001, "small": 3, "odd": 1_234_567}


def terms(rank, step):
    """Numbers whose sum depends on its order."""
    rng = np.random.default_rng([rank, step])
    return {name: rng.random(size, np.float32) - 0.5 for name, size in SIZES.items()}


def average(until):
    def apply(update):
        digest = hashlib.sha256(b"".join(update[name].tobytes() for name in update)).hexdigest()
        everyone = [terms(rank, update.step) for rank in range(int(update["members"]))]
        is_right = all(np.array_equal(update[name], sum(each[name] for each in everyone)) for name in SIZES)
        log("applied", step=update.step, digest=digest, is_right=is_right, members=len(everyone))

    with instep.join({}, apply, batch=1) as job:
        for step in job.steps(until):
            mine = terms(step.membership.rank, step.number)
            for name, values in mine.items():
                step.submit(name, values, "sum")
            step.submit("half", mine["odd"].astype(np.float16))
            step.submit("members", 1, "sum")
            step.advance()
        threads = Path(f"/proc/{os.getppid()}/task").glob("*/comm")
        log("lanes", threads=sum(name_of(thread) == "instep-lane" for thread in threads))


def name_of(thread):
    try:
        return thread.read_text().strip()
    except OSError:
        return None


def on_cores(count):
    return ("taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-count:])))


def test_no_bit_depends_on_the_number_of_lanes_and_a_host_has_at_most_a_thread_for_each_core(cluster):
    for cores in (1, 3):
        cluster.finish(cluster.host(average, 3, {"until": 2}, wrapper=on_cores(cores), min_workers=3, patience=600))
    applied = cluster.events("applied")
    assert len(applied) == 12 and all(event.is_right and event.members == 3 for event in applied)
    assert len({(event.step, event.digest) for event in applied}) == 2
    assert {event.threads for event in cluster.events("lanes")} == {1, min(3, len(os.sched_getaffinity(0)))}


def test_hosts_with_unlike_cores_sum_exactly_through_a_loss_and_a_join(cluster):
    cluster.coordinator(min_workers=3, patience=600, store=cluster.store())
    hosts = [cluster.host(average, args={"until": 8}, wrapper=on_cores(cores)) for cores in (2, 3, 5)]
    cluster.wait_committed(1, 120)
    hosts.pop().kill()
    cluster.finish(*hosts, cluster.host(average, args={"until": 8}, wrapper=on_cores(4)))
    assert all(event.is_right for event in cluster.events("applied"))
    assert len(cluster.events("applied", step=8, members=3)) >= 3


def add_up_large_steps(until):
    """A step is large enough for huge pages, and for several threads to write its log."""
    pattern, state = np.resize(np.arange(1021, dtype=np.int32), (12, 2 << 20)), {"steps": np.zeros(1, np.int64)}

    def apply(update):
        is_right = all(np.array_equal(update[f"{at}"], row + update.step) for at, row in enumerate(pattern))
        state["steps"] += update.step
        log("applied", step=update.step, is_right=is_right and state["steps"].item() == sum(range(update.step + 1)))

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until):
            for at, row in enumerate(pattern):
                step.submit(f"{at}", row + step.number)
            step.advance()


def test_large_steps_are_replayed_exactly_from_the_disks_after_a_blackout(cluster):
    coordinator = cluster.coordinator(min_workers=2, patience=600)
    hosts = [cluster.host(add_up_large_steps, args={"until": 6}) for _ in range(2)]
    cluster.wait_committed(2, 120)
    kill(coordinator, *hosts)
    restart(coordinator, *hosts)
    cluster.finish(*hosts)
    assert all(event.is_right for event in cluster.events("applied"))
    assert len(cluster.events("applied", step=6)) >= 2
