"""A change that the loop makes to the state gets into no step, since a replay would miss it."""

import os

import numpy as np
import pytest

import instep
from harness import await_flag, local_rank, log


def train(change=None, changer=None):
    """Eight steps. After step 3, the loop changes one element of a state of 4 MiB, or a number, for good."""
    state = {"frozen": np.zeros(4 << 20, np.uint8), "rate": 1.0, "w": np.zeros(1)}

    def apply(update):
        state["w"] += state["rate"]

    def make_change():
        nonlocal change
        if change == "number":
            state["rate"] /= 2
        elif change == "array":
            state["w"] = state["w"] / 2
        else:
            state["frozen"][3_000_001] = 1
        change = None

    if changer not in (None, local_rank()):
        change = None
    try:
        with instep.join(state, apply, batch=1) as job:
            for step in job.steps(until=8):
                if change == "inside" and step.number == 4:
                    make_change()
                if step.commit():
                    log("receipt", step=step.number)
                    if change not in (None, "inside") and step.number == 3:
                        make_change()
    except instep.UsageError as error:
        log("refused", message=str(error))
        raise
    log("ended", w=state["w"].item(), frozen=int(state["frozen"].sum()))


def start(cluster, workers, mended=None, **args):
    options = {"dir": cluster.dir / "job", "min_workers": workers, "restarts": 3, "patience": 60, "mended": mended}
    return cluster.host(train, workers, args, **options)


# Among six members, only two hash the element that is changed.
@pytest.mark.parametrize(
    ("workers", "change"), [(1, "number"), (2, "array"), (2, "inside"), (6, "between"), (6, "inside")]
)
def test_a_change_that_every_loop_makes_is_an_error_before_the_next_step_is_agreed(cluster, workers, change):
    assert start(cluster, workers, change=change).wait() == 3
    refusals = cluster.events("refused")
    assert len(refusals) == workers and all("outside `apply` after step 3" in each.message for each in refusals)
    assert max(receipt.step for receipt in cluster.events("receipt")) == 3

    cluster.finish(start(cluster, workers, mended=3))
    assert [(each.w, each.frozen) for each in cluster.events("ended")] == [(8, 0)] * workers


def test_a_change_that_one_loop_of_two_makes_is_undone(cluster):
    cluster.finish(start(cluster, 2, change="number", changer=1))
    assert [each.w for each in cluster.events("ended")] == [8, 8]


def change_after_a_dispute():
    """One of two members gets step 3 wrong, and dies. Whoever has replayed it changes the state within step 4."""
    state = {"rate": 1.0, "w": np.zeros(1)}
    has_replayed = False

    def apply(update):
        nonlocal has_replayed
        has_replayed |= update.replayed
        state["w"] += state["rate"] + (update.step == 3 and local_rank() == 1 and not update.replayed)

    with instep.join(state, apply, batch=1, local=["has_replayed"]) as job:
        for step in job.steps(until=8):
            if step.number == 4 and has_replayed:
                state["rate"] = 0.5
            if step.commit():
                log("receipt", step=step.number)
                if step.number == 3 and local_rank() == 1:
                    os._exit(1)


def test_a_change_in_the_step_after_a_dispute_is_an_error_too(cluster):
    host = cluster.host(change_after_a_dispute, 2, dir=cluster.dir / "job", min_workers=2, restarts=3, patience=60)
    assert host.wait() == 3
    assert max(receipt.step for receipt in cluster.events("receipt")) == 3


def change_what_only_the_dead_have_hashed():
    """Of six members, the two that are to hash the state's last third die in `apply`. The others then change it."""
    state = {"frozen": np.zeros(4 << 20, np.uint8)}
    is_doomed = False

    def apply(update):
        if is_doomed and not update.replayed:
            os._exit(0)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            # Shares and the window move with the step's number.
            membership = step.membership
            is_due = len(membership.members) == 6 and step.number % 3 == 0 and step.number % 17 < 12
            is_doomed = is_due and membership.rank in (1, 4)
            if not step.commit():
                continue
            if state["frozen"][4_000_000]:
                log("committed with the change")
                break
            if is_due:
                state["frozen"][4_000_000] = 1


def test_a_change_is_found_although_both_hashers_of_its_block_have_died_in_apply(cluster):
    cluster.host(change_what_only_the_dead_have_hashed, 6, dir=cluster.dir / "job", restarts=0, patience=60).wait()
    assert not cluster.events("committed with the change")


def change_a_large_state_as_its_hashers_die(dying_in_apply, dying=(1, 4)):
    """Of six members, ranks 1 and 4 hash the state's last third, and die. The others then change it, once."""
    state = {"frozen": np.zeros(64 << 20, np.uint8)}
    dies_in_apply = has_changed = False

    def apply(update):
        if dies_in_apply and not update.replayed:
            os._exit(0)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            membership = step.membership
            is_due = len(membership.members) == 6 and step.number % 3 == 0 and step.number % 256 < 200
            dies_in_apply = is_due and membership.rank in dying_in_apply
            if not step.commit():
                continue
            if has_changed:
                log("went on")
                break
            if is_due and membership.rank in dying:
                os._exit(0)
            if is_due:
                state["frozen"][-1], has_changed = 1, True


@pytest.mark.parametrize("dying_in_apply", [(), (1,), (1, 4)])
def test_a_change_that_no_survivor_has_in_its_share_is_an_error_too(cluster, dying_in_apply):
    args = {"dying_in_apply": dying_in_apply}
    host = cluster.host(change_a_large_state_as_its_hashers_die, 6, args, dir=cluster.dir / "job", patience=60)
    assert host.wait() == 3 and not cluster.events("went on")


def test_a_change_outside_the_share_of_the_only_survivor_is_an_error_too(cluster):
    args = {"dying_in_apply": (), "dying": (1, 2, 3, 4, 5)}
    host = cluster.host(change_a_large_state_as_its_hashers_die, 6, args, dir=cluster.dir / "job", patience=60)
    assert host.wait() == 3 and not cluster.events("went on")


def change_among_eight(survivors):
    """Eight members hash a quarter of the state each. The first ranks change the last quarter, and the others die."""
    state = {"frozen": np.zeros(64 << 20, np.uint8)}
    has_changed = False
    with instep.join(state, lambda update: None, batch=1) as job:
        for step in job.steps():
            membership = step.membership
            is_due = len(membership.members) == 8 and step.number % 4 == 3 and step.number % 256 < 200
            if not step.commit():
                continue
            if has_changed:
                log("went on")
                break
            if is_due and membership.rank >= survivors:
                os._exit(0)
            if is_due:
                state["frozen"][-1], has_changed = 1, True


@pytest.mark.parametrize("survivors", [1, 2])
def test_a_change_is_an_error_although_no_survivor_has_hashed_the_whole_result(cluster, survivors):
    host = cluster.host(change_among_eight, 8, {"survivors": survivors}, dir=cluster.dir / "job", patience=60)
    assert host.wait() == 3 and not cluster.events("went on")


def change_after_two_waves_of_losses():
    """Of six members, both hashers of the last third die in `apply`. In the next step, so do both of the last half."""
    state = {"frozen": np.zeros(64 << 20, np.uint8)}
    is_due = dies_in_apply = has_changed = False

    def apply(update):
        if dies_in_apply:
            os._exit(0)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            members, rank = len(step.membership.members), step.membership.rank
            is_due |= members == 6 and step.number % 3 == 0 and step.number % 256 < 200
            dies_in_apply = is_due and members == 6 and step.number % 3 == 0 and rank in (1, 4)
            if is_due and members == 4 and not has_changed:
                if (rank + step.number) % 2 == 1:
                    await_flag("both have changed it")
                    os._exit(0)
                state["frozen"][-1], has_changed = 1, True
                log("changed")
            if step.commit() and has_changed:
                log("went on")
                break


def test_a_change_is_found_although_two_pairs_of_hashers_have_died_in_turn(cluster):
    host = cluster.host(change_after_two_waves_of_losses, 6, dir=cluster.dir / "job", patience=60)
    cluster.wait_events("changed", 2)
    cluster.flag("both have changed it")
    assert host.wait() == 3 and not cluster.events("went on")
