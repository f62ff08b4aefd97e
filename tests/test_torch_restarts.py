"""A loop that the adapter refuses must stay refused under `instep run`, which restarts workers that fail."""

import pytest
import torch
from torch import nn

import instep.torch
from harness import await_flag, log


def join_with_two_optimizers(model):
    optimizers = [torch.optim.SGD(half.parameters()) for half in model]
    return instep.torch.join(model, optimizers, batch=1, shared_losses=False)


def gan_that_freezes_only_its_generator(until=6, waits_after=None):
    generator, _ = model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3))
    with join_with_two_optimizers(model) as job:
        for step in job.steps(until):
            generator.requires_grad_(step.number % 2 == 1)
            model(torch.ones(1, 3)).sum().backward()
            if step.commit() and step.number == waits_after:
                await_flag("go")
    log("ended", outcome=job.outcome)


def test_a_restart_does_not_hide_the_error_for_a_gan_that_does_not_freeze(cluster):
    host = cluster.host(gan_that_freezes_only_its_generator, restarts=3)
    assert host.wait() != 0 and "UsageError" in host.output()
    assert not cluster.events("ended")


def test_nor_does_a_member_that_has_joined_later(cluster):
    cluster.coordinator(store=cluster.store(), patience=600)
    hosts = [cluster.host(gan_that_freezes_only_its_generator, 1, {"until": 4, "waits_after": 1})]
    cluster.wait_committed(1, 120)
    cluster.operate("resize", "--min-workers", 2)
    hosts.append(cluster.host(gan_that_freezes_only_its_generator, 1, {"until": 4}))
    cluster.wait_members(2, 120)
    cluster.operate("resize", "--min-workers", 1)
    cluster.flag("go")
    assert [host.wait() for host in hosts] == [3, 3]
    assert cluster.status()["committed"] == 3


def gan_that_lingers_after_its_error():
    generator, _ = model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3))
    with join_with_two_optimizers(model) as job:
        try:
            for step in job.steps(until=4):
                generator.requires_grad_(step.number % 2 == 1)
                model(torch.ones(1, 3)).sum().backward()
                if step.commit() and step.number == 1:
                    await_flag("go")
        except instep.UsageError:
            log("lingering")
            await_flag("end")
            raise


def test_nor_does_a_first_worker_that_lingers_after_its_error(cluster):
    cluster.coordinator(store=cluster.store())
    cluster.host(gan_that_lingers_after_its_error)
    cluster.wait_committed(1, 120)
    cluster.operate("resize", "--min-workers", 2)
    cluster.flag("go")
    later = cluster.host(gan_that_freezes_only_its_generator, 1, {"until": 4})
    cluster.wait_events("lingering", timeout=120)
    cluster.operate("resize", "--min-workers", 1)
    assert (later.wait(), cluster.status()["committed"]) == (3, 3)


def gan(until, is_mended=False):
    generator, discriminator = model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3))
    with join_with_two_optimizers(model) as job:
        for step in job.steps(until):
            generator.requires_grad_(step.number % 2 == 1)
            discriminator.requires_grad_(step.number % 2 == 0 or not is_mended)
            model(torch.ones(1, 3)).sum().backward()
            step.commit()
            log("took", step=step.number)


def test_a_process_that_has_missed_the_first_steps_takes_no_further_wrong_one(cluster):
    directory = cluster.dir / "job"
    cluster.finish(cluster.host(gan, 1, {"until": 3}, dir=directory))
    assert cluster.host(gan, 1, {"until": 6}, dir=directory).wait() == 3
    assert [event.step for event in cluster.events("took")] == [1, 2, 3, 4]


def test_the_wrong_steps_are_not_held_against_a_mended_program(cluster):
    directory = cluster.dir / "job"
    cluster.finish(cluster.host(gan, 1, {"until": 3}, dir=directory))
    cluster.finish(cluster.host(gan, 2, {"until": 12, "is_mended": True}, dir=directory))


def loop_that_loses_gradients(how):
    model = nn.Linear(3, 3)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        begun = {1, 2}
        for step in job.steps(until=5):
            model(torch.ones(1, 3)).sum().backward()
            if how == "accumulates over turns" and step.number not in begun:
                begun.add(step.number)
                continue
            step.commit()
            log("took", step=step.number)
            if how == "backward after commit":
                model(torch.ones(1, 3)).sum().backward()
    log("ended", outcome=job.outcome)


@pytest.mark.parametrize(("how", "steps"), [("accumulates over turns", 3), ("backward after commit", 1)])
def test_nor_the_error_for_a_loop_that_loses_gradients(cluster, how, steps):
    host = cluster.host(loop_that_loses_gradients, 1, {"how": how}, restarts=3)
    assert host.wait() != 0 and "UsageError" in host.output()
    assert len(cluster.events("took")) == steps


@pytest.mark.parametrize("thawed_in", [1, 3])
def test_a_trunk_with_its_own_optimizer_may_be_thawed_after_backward(thawed_in):
    trunk, _ = model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3))
    trunk.requires_grad_(False)
    with join_with_two_optimizers(model) as job:
        for step in job.steps(6):
            model(torch.ones(1, 3)).sum().backward()
            if step.number == thawed_in:
                trunk.requires_grad_(True)
            step.commit()
        assert job.committed == 6


def test_such_a_trunk_may_also_be_frozen_after_backward():
    trunk, _ = model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 1))
    with join_with_two_optimizers(model) as job:
        for step in job.steps(6):
            model(torch.ones(3)).sum().backward()
            if step.number == 3:
                trunk.requires_grad_(False)
            assert step.commit()
