"""One member's `apply` goes wrong in a part of the state that only others hash, and those others are then lost."""

import os

import numpy as np
import pytest

import instep
from harness import await_flag, first_to, host_name, log


def train():
    state = {"w": np.zeros(1 << 20, np.float32)}
    rank = None

    def apply(update):
        state["w"] += 1
        if update.step == 3 and rank == 0 and not update.replayed and first_to("drift"):
            state["w"][600_000] += 0.5
            log("drifted", name=host_name())

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=6):
            if step.number == 4:
                log("held")
                await_flag("go")
            if receipt := step.commit():
                rank = receipt.rank
    log("ended", is_right=bool((state["w"] == 6).all()))


def test_a_member_that_has_drifted_and_is_left_alone_loads_the_state_again(cluster):
    cluster.coordinator(min_workers=4, store=cluster.store(), patience=60)
    hosts = [cluster.host(train) for _ in range(4)]
    cluster.wait_events("held", 4)
    (drifted,) = cluster.events("drifted")
    (survivor,) = [host for host in hosts if host.name == drifted.name]
    for host in hosts:
        if host is not survivor:
            host.kill()
    cluster.wait_members(1)
    cluster.operate("resize", "--min-workers", 1)
    cluster.flag("go")
    assert survivor.wait() == 0
    assert [end.is_right for end in cluster.events("ended")] == [True]


def drift_as_the_others_die(workers, survivors):
    """The first ranks get the last byte of a state of 64 MiB wrong, in the same way. The others die after that step."""
    state = {"frozen": np.zeros(64 << 20, np.uint8)}
    drifts = has_drifted = False

    def apply(update):
        if drifts and not update.replayed:
            state["frozen"][-1] = 1

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            membership = step.membership
            # In the step after this one, the first ranks have the first shares.
            is_due = len(membership.members) == workers and (step.number + 1) % (workers // 2) == 0
            drifts = is_due and membership.rank < survivors
            if not step.commit():
                continue
            # Those who have loaded the state again may come back one by one.
            if has_drifted and len(membership.members) == survivors:
                log("went on", is_right=not state["frozen"][-1])
                break
            if is_due and not drifts:
                os._exit(0)
            has_drifted |= drifts


@pytest.mark.parametrize(("workers", "survivors"), [(6, 1), (6, 2), (8, 1)])
def test_survivors_with_a_large_state_that_has_drifted_load_it_again(cluster, workers, survivors):
    args = {"workers": workers, "survivors": survivors}
    host = cluster.host(drift_as_the_others_die, workers, args, dir=cluster.dir / "job", patience=60)
    assert host.wait() == 0
    assert [each.is_right for each in cluster.events("went on")] == [True] * survivors
