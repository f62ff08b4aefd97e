"""A spare on another host doesn't go on without a change that the members' loops have made to the state."""

import numpy as np
import pytest

import instep
from harness import await_flag, host_name, log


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


def with_torch(changer=None):
    import torch

    import instep.torch

    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until=8):
            model(torch.ones(1)).sum().backward()
            if step.commit():
                after_step(step, changer in (None, host_name()) and (lambda: optimizer.param_groups[0].update(lr=0.01)))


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
    cluster.finish(cluster.host(program, 1, {"changer": "nobody"}))
    assert cluster.events("receipt")[-1].step == 8


def test_a_change_that_only_one_member_has_made_does_not_stop_the_others(cluster):
    assert [host.wait(100) for host in start(cluster, with_torch, changer="host-0")] == [3, 0, 0]
