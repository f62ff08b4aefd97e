"""Planned rounds are summed before they start, so a step that leaves the plan withdraws some that have results."""

import random
import time

import numpy as np

import instep
from harness import log

TENSORS, ELEMENTS = 8, 300_000


def indices(number):
    """Every sixth step lacks the first tensor. Its round never starts, and the later ones finish without it."""
    return range(0 if number % 6 else 1, TENSORS)


def train(until):
    state = {"total": np.zeros(1)}

    def apply(update):
        assert sorted(update) == [str(index) for index in indices(update.step)]
        for name, mean in update.items():
            assert (mean == np.arange(ELEMENTS) % 251 + update.step * TENSORS + int(name)).all()
        state["total"] += len(update)

    pattern = (np.arange(ELEMENTS) % 251).astype(np.float32)
    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=until):
            order = list(indices(step.number))
            if step.number % 6 == 5:
                random.shuffle(order)
            for index in order:
                step.submit(str(index), pattern + (step.number * TENSORS + index))
                time.sleep(0.025)
            step.advance()
    log("ended", total=state["total"].item())


def test_the_sums_are_right_although_finished_rounds_are_withdrawn(cluster):
    cluster.coordinator(min_workers=4, patience=60)
    for _ in range(2):
        cluster.host(train, 2, {"until": 13})
    cluster.finish()
    assert [each.total for each in cluster.events("ended")] == [13 * TENSORS - 2] * 4
