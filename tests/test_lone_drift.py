"""One member's `apply` goes wrong in a part of the state that only others hash, and those others are then lost."""

import os
import time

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


def drift_when_left_alone():
    """The last member's `apply` goes wrong once, thirty steps after the other has gone."""
    state, steps_alone = {"w": np.zeros(4)}, 0

    def apply(update):
        state["w"] += 1
        if steps_alone == 30 and not update.replayed and first_to("drift"):
            state["w"][2] += 1000
            log("drifted", step=update.step)

    with instep.join(state, apply, batch=1) as job:
        had_company = False
        for step in job.steps():
            time.sleep(0.03)
            is_alone = len(step.membership.members) == 1
            had_company, steps_alone = had_company or not is_alone, steps_alone + (is_alone and had_company)
            if step.advance():
                log("applied", step=job.applied, is_right=bool((state["w"] == job.applied).all()))


def test_a_lone_members_drift_stops_the_job_when_a_joiner_comes_and_recover_undoes_it(cluster):
    cluster.coordinator(store=cluster.store(), save_every=1, patience=60)
    survivor, other = (cluster.host(drift_when_left_alone) for _ in range(2))
    cluster.wait_committed(cluster.wait_members(2)["agreed"] + 2)
    other.terminate()
    (drifted,) = cluster.wait_events("drifted")
    cluster.wait_committed(drifted.step + 70)
    joiner = cluster.host(drift_when_left_alone)
    assert (joiner.wait(), survivor.wait()) == (1, 1)
    cluster.wait_status(lambda status: "instep recover" in (status["waiting_for"] or ""), "the hint")
    cluster.operate("recover", "--accept-data-loss")
    first = cluster.wait_events("applied", host=cluster.host(drift_when_left_alone).name)[0]
    assert first.step == drifted.step and first.is_right
