"""One member's `apply` goes wrong in a part of the state that only others hash, and those others are then lost."""

import numpy as np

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
