"""A job that has fewer workers than `--min-workers`."""

import os

import numpy as np

import instep
from harness import log


def train():
    with instep.join({"w": np.zeros(1)}, lambda update: None, batch=1) as job:
        for step in job.steps():
            step.commit()
            if step.number >= 3 and os.environ["LOCAL_RANK"] == "1":
                log("failing")
                raise RuntimeError("this worker fails for good")


def test_status_names_the_command_that_ends_the_wait_for_workers(cluster):
    cluster.coordinator(min_workers=2)
    cluster.host(train, 2, restarts=0)
    cluster.wait_events("failing")
    status = cluster.wait_status(lambda status: "1 of at least 2" in (status["waiting_for"] or ""), "the wait")
    assert "instep resize" in status["waiting_for"]
