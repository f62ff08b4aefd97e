"""A change that the loop makes to the state gets into no step, since a replay would miss it."""

import numpy as np
import pytest

import instep
from harness import local_rank, log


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


def start(cluster, workers, **args):
    return cluster.host(train, workers, args, dir=cluster.dir / "job", min_workers=workers, restarts=3, patience=60)


# Among six members, only two hash the element that is changed.
@pytest.mark.parametrize(
    ("workers", "change"), [(1, "number"), (2, "array"), (2, "inside"), (6, "between"), (6, "inside")]
)
def test_a_change_that_every_loop_makes_is_an_error_before_the_next_step_is_agreed(cluster, workers, change):
    assert start(cluster, workers, change=change).wait() == 3
    refusals = cluster.events("refused")
    assert len(refusals) == workers and all("outside `apply` after step 3" in each.message for each in refusals)
    assert max(receipt.step for receipt in cluster.events("receipt")) == 3

    cluster.finish(start(cluster, workers))
    assert [(each.w, each.frozen) for each in cluster.events("ended")] == [(8, 0)] * workers


def test_a_change_that_one_loop_of_two_makes_is_undone(cluster):
    cluster.finish(start(cluster, 2, change="number", changer=1))
    assert [each.w for each in cluster.events("ended")] == [8, 8]
