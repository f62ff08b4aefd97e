"""A worker whose loop changes the state after the last step must not end as "finished" with that state."""

import numpy as np
import pytest

import instep
from harness import log


def train(change):
    state = {"rate": 1.0, "w": np.zeros(1)}

    def apply(update):
        state["w"] += state["rate"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=3):
            if step.commit() and step.number == 3:
                if change == "number":
                    state["rate"] /= 2
                elif change == "replaced array":
                    state["w"] = state["w"] / 2
                else:
                    state["w"] /= 2
        log("ended", outcome=job.outcome, rate=state["rate"], w=state["w"].item())


@pytest.mark.parametrize("change", ["in place", "number", "replaced array"])
def test_a_worker_that_has_finished_has_the_jobs_state(cluster, change):
    host = cluster.host(train, 1, {"change": change})
    code = host.wait()
    ends = [(end.outcome, end.rate, end.w) for end in cluster.events("ended")]
    is_refused = code != 0 and not ends and "UsageError" in host.output()
    assert is_refused or ends == [("finished", 1, 3)]
