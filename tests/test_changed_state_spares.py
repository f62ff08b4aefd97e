"""A spare doesn't go on without a change that the members' loops have made to the state."""

import threading
import time

import numpy as np
import pytest

import instep
from harness import await_flag, host_name, log, wait_until


def after_step(step, change):
    log("receipt", step=step.number)
    if step.number == 2:
        await_flag("go")
    if step.number == 4 and change:
        change()


def with_arrays(changer=None):
    state = {"rate": np.ones(1)}
    with instep.join(state, id, batch=1) as job:
        for step in job.steps(until=8):
            if step.commit():
                after_step(step, changer in (None, host_name()) and (lambda: state["rate"].fill(0.5)))


def with_torch(changer=None, stepping_aside=None, returns_at=None):
    import torch

    import instep.torch

    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until=8):
            model(torch.ones(1)).sum().backward()
            if step.commit():
                after_step(step, changer in (None, host_name()) and (lambda: optimizer.param_groups[0].update(lr=0.01)))
                if step.number == 4 and host_name() == stepping_aside:
                    await_flag("step aside")
                    with job.aside():
                        time.sleep(1)
                        if returns_at:
                            await_flag(returns_at)


def start(cluster, program, **args):
    """Two hosts with a member each, and a third with a spare."""
    if program is with_torch:
        pytest.importorskip("torch")
    cluster.coordinator(min_workers=2, max_workers=2, patience=600, store=cluster.store())
    hosts = [cluster.host(program, 1, args) for _ in range(2)]
    cluster.wait_events("receipt", 2, timeout=120, step=2)
    hosts.append(cluster.host(program, 1, args))
    cluster.wait_status(lambda status: status["learners"], "a spare", 120)
    cluster.operate("resize", "--min-workers", 1)
    cluster.flag("go")
    return hosts


@pytest.mark.parametrize("program", [with_arrays, with_torch])
def test_the_spare_gets_the_error_too_and_a_mended_program_can_go_on(cluster, program):
    assert [host.wait(100) for host in start(cluster, program)] == [3, 3, 3]
    assert max(event.step for event in cluster.events("receipt")) == 4
    cluster.finish(cluster.host(program, 1, {"changer": "nobody"}, mended=4))
    assert cluster.events("receipt")[-1].step == 8


def linger_after_the_error():
    """As a program does that uploads its logs before it exits."""
    try:
        with_arrays()
    except instep.UsageError:
        log("error")
        threading.Event().wait()


def test_a_spare_on_the_same_host_gets_the_error_although_the_member_is_slow_to_exit(cluster):
    cluster.coordinator(max_workers=1, patience=600, store=cluster.store())
    cluster.host(linger_after_the_error, 2)
    cluster.wait_events("receipt", step=2)
    cluster.wait_status(lambda status: status["learners"], "a spare")
    cluster.flag("go")
    wait_until(lambda: len(cluster.events("error")) == 2 or cluster.events("receipt", step=5), "the spare's fate", 60)
    assert not cluster.events("receipt", step=5)


def test_a_change_that_only_one_member_has_made_does_not_stop_another_that_steps_aside(cluster):
    hosts = start(cluster, with_torch, changer="host-0", stepping_aside="host-1")
    hosts[0].wait(100)
    cluster.flag("step aside")
    assert [host.wait(100) for host in hosts] == [3, 0, 0]


def test_a_change_that_only_one_member_has_made_does_not_stop_the_others(cluster):
    assert [host.wait(100) for host in start(cluster, with_torch, changer="host-0")] == [3, 0, 0]


def test_a_spare_waits_for_the_only_sound_worker_while_its_host_is_paused(cluster):
    hosts = start(cluster, with_torch, changer="host-0", stepping_aside="host-1", returns_at="back")
    hosts[0].wait(100)
    cluster.flag("step aside")
    cluster.wait_members(0)
    hosts[1].pause()
    time.sleep(3)
    hosts[1].resume()
    cluster.flag("back")
    assert [host.wait(100) for host in hosts] == [3, 0, 0]
