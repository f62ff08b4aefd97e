"""An optimizer that wraps another must not skip a step for a reason that is not in the state."""

import pytest
import torch
from torch import nn

import instep.torch
from harness import log, wait_until
from in_process import Killed, run_here

IS_SYNCING = True


class Skipping(torch.optim.Optimizer):
    def __init__(self, inner):
        self.inner, self.param_groups = inner, inner.param_groups

    def step(self):
        if IS_SYNCING:
            self.inner.step()


class SkippingByItsCount(Skipping):
    count = 0

    def step(self):
        self.count += 1
        if self.count != 3:
            self.inner.step()


class SteppingByItself(Skipping):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data -= parameter.grad


def weight_after_4_steps(kind, monkeypatch):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    with instep.torch.join(model, kind(torch.optim.SGD(model.parameters(), 1)), batch=1) as job:
        for step in job.steps(4):
            monkeypatch.setitem(globals(), "IS_SYNCING", step.number != 3)
            # A step whose gradient is zero changes nothing, and is no skipped step.
            (model.weight.sum() * (step.number != 2)).backward()
            step.commit()
    return model.weight.item()


def test_a_skip_that_the_loop_has_caused_is_refused(monkeypatch):
    with pytest.raises(instep.UsageError, match="Skipping did not step its SGD in step 3"):
        weight_after_4_steps(Skipping, monkeypatch)


def test_a_wrapper_may_skip_by_its_own_count_or_take_the_step_itself(monkeypatch):
    assert [weight_after_4_steps(kind, monkeypatch) for kind in (SkippingByItsCount, SteppingByItself)] == [-2, -3]


def train_with_accelerate(killed_in=None):
    from accelerate import Accelerator

    accelerator, model = Accelerator(gradient_accumulation_steps=2, cpu=True), nn.Linear(3, 1)
    inner = torch.optim.AdamW(model.parameters())
    schedule = torch.optim.lr_scheduler.ExponentialLR(inner, 0.5)
    model, optimizer, scheduler = accelerator.prepare(model, inner, schedule)
    with pytest.raises(instep.UsageError, match="leave it out of prepare"):
        instep.torch.join(model, optimizer, batch=1, extra_state={"scheduler": scheduler})
    with instep.torch.join(model, optimizer, scheduler=scheduler, batch=1) as job:
        for step in job.steps(6):
            if step.number == killed_in:
                raise Killed
            optimizer.zero_grad()
            # A resize leaves a worker with another number of micro-batches than Accelerate was told.
            for _ in range(3):
                with accelerator.accumulate(model):
                    accelerator.backward(model(torch.ones(3)).sum())
            with pytest.raises(instep.UsageError, match="would drop the gradients"):
                optimizer.zero_grad()
            step.commit()
    return int(inner.state[model.weight]["step"]), schedule.last_epoch


def test_an_optimizer_and_a_scheduler_from_accelerate_take_every_step(cluster):
    # Accelerate would start a process group for any other LOCAL_RANK.
    env = {"LOCAL_RANK": "-1"}
    run_here(cluster, train_with_accelerate, {"killed_in": 4}, env=env)
    assert run_here(cluster, train_with_accelerate, env=env) == (6, 6)


def step_accelerates_scheduler_in_on_apply(killed_in=None):
    from accelerate import Accelerator

    accelerator, model = Accelerator(gradient_accumulation_steps=2, cpu=True), nn.Linear(3, 1)
    inner = torch.optim.AdamW(model.parameters())
    schedule = torch.optim.lr_scheduler.ExponentialLR(inner, 0.5)
    model, optimizer, scheduler = accelerator.prepare(model, inner, schedule)
    options = {"extra_state": {"schedule": schedule}, "on_apply": lambda _: scheduler.step()}
    with instep.torch.join(model, optimizer, batch=1, **options) as job:
        for step in job.steps(6):
            if step.number == killed_in:
                raise Killed
            for _ in range(3):
                with accelerator.accumulate(model):
                    accelerator.backward(model(torch.ones(3)).sum())
            step.commit()
    return schedule.last_epoch


def test_on_apply_may_step_the_scheduler_from_accelerate(cluster):
    env = {"LOCAL_RANK": "-1"}
    run_here(cluster, step_accelerates_scheduler_in_on_apply, {"killed_in": 4}, env=env)
    assert run_here(cluster, step_accelerates_scheduler_in_on_apply, env=env) == 6


def join_with_a_scheduler_on_accelerates_optimizer():
    from accelerate import Accelerator

    model = nn.Linear(3, 1)
    optimizer = Accelerator(cpu=True).prepare(torch.optim.AdamW(model.parameters()))
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    with instep.torch.join(model, optimizer, scheduler=scheduler, batch=1) as job:
        assert not list(job.steps(1))
    log("end", outcome=job.outcome)


def test_a_notice_before_the_state_is_loaded_is_not_taken_for_a_change(cluster):
    host = cluster.host(join_with_a_scheduler_on_accelerates_optimizer, 1, min_workers=2, patience=120)
    wait_until(lambda: "for the job's state" in host.output(), "the worker to join", 280)
    host.terminate()
    cluster.finish(host)
    assert [each.outcome for each in cluster.events("end")] == ["preempted"]
