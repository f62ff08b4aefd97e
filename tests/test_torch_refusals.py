"""Habits that would give another model than DDP does, or a log that can't be replayed. They are errors in time."""

import numpy as np
import pytest
import torch
from torch.amp import GradScaler

import instep
from test_torch_resuming import Lookahead
from test_torch_surprises import backward, join, network

BEFORE_ADVANCE = {
    "GradScaler that join": lambda model, _: GradScaler("cpu").scale(model(torch.ones(2, 3)).sum()).backward(),
    "pass clip_grad_norm=": lambda model, _: torch.nn.utils.clip_grad_norm_(model.parameters(), 1e-3),
    "'lr' of group 0": lambda _, optimizer: optimizer.param_groups[0].update(lr=np.float32(0.5)),
    "optimizer/count": lambda _, optimizer: setattr(optimizer, "count", 0),
    "shape or type": lambda model, _: setattr(model[2], "running_mean", torch.zeros(4)),
}
AFTER_ADVANCE = {
    "requires_grad of 0.bias": lambda model: model[0].requires_grad_(False),
    "buffer temperature": lambda model: model.temperature.mul_(0.5),
}


def with_statistics():
    model = network().append(torch.nn.BatchNorm1d(1))
    model.register_buffer("temperature", torch.ones(()))
    return model


@pytest.mark.parametrize("message", BEFORE_ADVANCE)
def test_a_step_that_would_go_wrong_is_not_agreed(message):
    model = with_statistics()
    optimizer = Lookahead(torch.optim.SGD(model.parameters(), lr=np.float32(0.1)))
    with pytest.raises(instep.UsageError, match=message), join(model, optimizer) as job:
        for step in job.steps(until=3):
            backward(model)
            if step.number == 2:
                BEFORE_ADVANCE[message](model, optimizer)
            step.advance()
    assert job.applied == 1


@pytest.mark.parametrize("message", AFTER_ADVANCE)
def test_a_change_between_two_steps_is_an_error(message):
    model = with_statistics()
    with pytest.raises(instep.UsageError, match=message), join(model) as job:
        for step in job.steps(until=3):
            backward(model)
            step.advance()
            AFTER_ADVANCE[message](model)
    assert job.applied == 1


def test_on_commit_can_not_change_a_buffer_unnoticed():
    model = with_statistics()
    job = join(model, on_commit=lambda _: model.temperature.mul_(0.5))
    with pytest.raises(instep.UsageError, match="buffer"), job:
        for step in job.steps(until=1):
            step.commit()


class WithClosure(torch.optim.SGD):
    def step(self, closure):
        closure()


class ByEpoch:
    def step(self, epoch):
        pass


def test_what_would_fail_in_apply_is_refused_before_a_step_is_logged():
    model = network()
    with pytest.raises(instep.UsageError, match="WithClosure can't"):
        join(model, WithClosure(model.parameters()))
    with pytest.raises(instep.UsageError, match=r"ByEpoch\.step needs"):
        join(model, scheduler=ByEpoch())
    wrapper = Lookahead(torch.optim.SGD(model.parameters()))
    wrapper.param_groups = [{"params": [model[0].weight]}]
    with pytest.raises(instep.UsageError, match="other parameters than its own"):
        join(model, wrapper)
    with pytest.raises(instep.UsageError, match="float16"):
        join(model.half(), scaler=GradScaler("cpu"))


def test_data_that_a_module_keeps_as_a_buffer_is_not_overwritten():
    model, data = network(), torch.arange(9.0).view(3, 3)
    model.register_buffer("last_input", torch.zeros(3))
    with join(model) as job:
        for turn, step in enumerate(job.steps(until=2)):
            model.last_input = data[turn]
            if turn == 1:
                step.abort()
            step.advance()
    assert data.view(-1).tolist() == list(range(9)) and model.last_input.tolist() == [6, 7, 8]


def count_down():
    model = network()
    model.register_buffer("left", torch.tensor(9))
    model.register_buffer("least", torch.tensor(torch.inf))
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), global_batch=1) as job:
        for step in job.steps(until=3):
            if step.samples:
                model.left -= 1
                model.least.fill_(2)
            step.advance()
    assert (model.left, model.least) == (6, 2)


def test_the_buffers_of_a_worker_with_no_samples_do_not_count(cluster):
    cluster.run(count_down, hosts=1, workers=2, patience=60)
