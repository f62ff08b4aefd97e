"""Which workers `instep run` kills at the end of a job, and how it judges a launch that has several workers."""

import multiprocessing
import os
import sys
import threading
import time

import numpy as np
import pytest

import instep
from harness import await_flag, first_to, flagged, local_rank, log
from test_launcher import is_running, script

LONGER_THAN_THE_TIMEOUT = 13


def hang(place):
    """Worker 1 hangs, in a step or as it replays one. The other breaks out of its loop when the test says so."""

    def hang_in(here):
        if here == place and local_rank() == 1 and first_to("hang"):
            log("hangs")
            threading.Event().wait()

    def apply(update):
        if update.replayed:
            hang_in("replay")

    if place == "replay" and local_rank() == 1:
        await_flag("join")
    with instep.join({}, apply, batch=1, timeout=10) as job:
        for step in job.steps():
            if step.number > 1:
                hang_in("step")
            time.sleep(0.02)
            if step.commit():
                log("receipt")
                if flagged("break"):
                    break


@pytest.mark.parametrize(("place", "end"), [("step", "break"), ("replay", "stop")])
def test_a_hung_worker_does_not_outlive_the_job(cluster, place, end):
    cluster.coordinator(patience=1)
    host = cluster.host(hang, 2, {"place": place})
    cluster.wait_events("receipt", 3)
    cluster.flag("join")
    hung = cluster.wait_events("hangs")[0]
    cluster.wait_events("receipt", len(cluster.events("receipt")) + 5)
    if end == "break":
        cluster.flag("break")
    else:
        cluster.operate("stop")
    host.wait(60)
    assert not is_running(hung.pid)


def begin_the_second_loop_slowly():
    with instep.join({}, id, batch=1, timeout=10) as job:
        for until in 2, 4:
            for step in job.steps(until):
                if step.number == 3:
                    time.sleep(LONGER_THAN_THE_TIMEOUT)
                step.commit()


def test_a_long_first_step_of_a_further_loop_is_no_hang(cluster):
    cluster.finish(cluster.host(begin_the_second_loop_slowly))


def work_after_a_break(uses_torch):
    """The program still refers to the steps after its loop, as it does through a progress bar."""
    if uses_torch:
        import torch

        from instep.torch import join

        model = torch.nn.Linear(1, 1)
        job = join(model, torch.optim.SGD(model.parameters()), batch=1, timeout=10)
    else:
        job = instep.join({}, id, batch=1, timeout=10)
    with job:
        steps = job.steps()
        for _ in steps:
            break
        log("working")
        time.sleep(LONGER_THAN_THE_TIMEOUT)


@pytest.mark.parametrize("uses_torch", [False, True])
def test_work_after_a_break_is_spared_although_the_steps_are_still_referred_to(cluster, uses_torch):
    host = cluster.host(work_after_a_break, args={"uses_torch": uses_torch})
    cluster.wait_events("working")
    host.terminate()
    cluster.finish(host)


def work_after_a_break_from_a_sampler():
    import torch

    from instep.torch import Sampler, join

    model = torch.nn.Linear(1, 1)
    with join(model, torch.optim.SGD(model.parameters()), batch=1, timeout=10) as job:
        sampler = Sampler(job, 10)
        steps = sampler.steps(torch.utils.data.DataLoader(range(10), batch_sampler=sampler))
        for _ in steps:
            break
        log("working")
        time.sleep(LONGER_THAN_THE_TIMEOUT)


def test_work_after_a_break_is_spared_although_a_samplers_steps_are_still_referred_to(cluster):
    host = cluster.host(work_after_a_break_from_a_sampler)
    cluster.wait_events("working")
    host.terminate()
    cluster.finish(host)


def change_the_state(index):
    """Worker 0 changes the state and fails. Worker 1, which has joined later, is then killed by their parent."""
    if index == 1:
        await_flag("joined")
    state = {"w": np.zeros(1)}
    with instep.join(state, id, batch=1) as job:
        first_to("joined")
        if index == 1:
            first_to("both joined")
            threading.Event().wait()
        await_flag("both joined")
        for step in job.steps(until=6):
            if step.commit():
                log("receipt", step=step.number)
            if step.number == 3:
                state["w"] += 1


def spawn_two():
    """As `torch.multiprocessing.spawn` does."""
    context = multiprocessing.get_context("spawn")
    first, second = [context.Process(target=change_the_state, args=(index,)) for index in range(2)]
    if first_to("launch"):
        second.start()
    first.start()
    first.join()
    if second.pid:
        second.kill()
    sys.exit(first.exitcode)


def test_a_change_to_the_state_counts_in_any_worker_of_a_launch(cluster):
    host = cluster.host(spawn_two, restarts=3)
    assert host.wait(100) == 3
    assert max(event.step for event in cluster.events("receipt")) == 3


def fail_after_the_loop():
    is_first = first_to("first")
    if not is_first:
        await_flag("joined")
    with instep.join({}, id, batch=1) as job:
        first_to("joined" if is_first else "both joined")
        await_flag("both joined")
        for step in job.steps(until=2):
            step.commit()
    if is_first:
        sys.exit("can't save the model")


def test_a_script_hides_the_failure_of_none_of_its_workers(cluster):
    host = cluster.host(script('"$@" & "$@" & wait', fail_after_the_loop), store=cluster.store())
    assert host.wait(100) == 1


def fail_at_first():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps(until=3):
            if step.number == 2 and first_to("fail"):
                os._exit(1)
            step.commit()


def test_a_script_may_restart_its_worker_by_itself(cluster):
    cluster.finish(cluster.host(script('until "$@"; do :; done', fail_at_first)))
