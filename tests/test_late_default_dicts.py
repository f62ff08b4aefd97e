"""A `defaultdict` with a lambda that `apply` has made is restored with its default."""

from collections import defaultdict

import numpy as np
import pytest

import instep
from harness import log


def tens():
    return np.full(2, 5)


FACTORIES = {
    "function": tens,
    "number": lambda: 10,
    "list": lambda: [10],
    "array": lambda: np.full(1, 10),
}


def count(kind, until):
    state = {"counts": defaultdict(lambda: defaultdict(FACTORIES[kind]))}

    def apply(update):
        counts = state["counts"]["layer"]
        counts[update.step] = counts[update.step] * 2

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until):
            step.commit()
    log("ended", total=sum(int(np.sum(each)) for each in state["counts"]["layer"].values()))


@pytest.mark.parametrize("kind", FACTORIES)
def test_a_resumed_job_ends_like_a_plain_loop(cluster, kind):
    for until in 2, 4:
        cluster.finish(cluster.host(count, args={"kind": kind, "until": until}, dir=cluster.dir / "job"))
    assert [event.total for event in cluster.events("ended")] == [40, 80]
