"""A program with two loops is resumed in the second, although its `apply` knows only the loop that is running."""

import os
import signal

import numpy as np
import pytest

import instep
from harness import first_to, log


def train_in_two_phases(difference, dies_after, phases=(1, 2)):
    state = {"sum": np.zeros(1)}
    phase = 1

    def name():
        return f"loss {phase}" if difference == "name" else "loss"

    def apply(update):
        if update.step == dies_after and first_to("die"):
            # Before the result's hash is reported.
            os.kill(os.getppid(), signal.SIGKILL)
            os._exit(9)
        state["sum"] += phase * update[name()]

    with instep.join(state, apply, batch=1, timeout=30) as job:
        for loop, phase in enumerate(phases, 1):  # noqa: B007
            for step in job.steps(until=5 * loop):
                step.submit(name(), np.ones(1))
                step.commit()
    log("ended", sum=state["sum"].item())


def crash_and_resume(cluster, **args):
    host = cluster.host(train_in_two_phases, 1, args)
    assert host.wait() != 0
    host.start()
    cluster.finish(host)
    return [end.sum for end in cluster.events("ended")]


@pytest.mark.parametrize("dies_after", [6, 8])
@pytest.mark.parametrize("difference", ["name", "rate"])
def test_the_first_loop_does_no_harm_by_replaying_steps_of_the_second(cluster, difference, dies_after):
    assert crash_and_resume(cluster, difference=difference, dies_after=dies_after) == [15]


def test_nor_by_replaying_the_only_step_of_a_third(cluster):
    assert crash_and_resume(cluster, difference="rate", dies_after=11, phases=(1, 1, 2)) == [20]
