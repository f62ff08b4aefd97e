"""Unusual optimizers and parts of `extra_state` go on through a stop and a kill as if there had been neither."""

import copy
import enum

import pytest
import torch
from torch import nn

import instep.torch
from in_process import Killed, run_here


class Mode(enum.Enum):
    PLAIN = 1
    SIGN = 2


class Keyed(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1, "dtype": torch.bfloat16, "mode": Mode.SIGN})
        self.moments = {}

    @torch.no_grad()
    def step(self):
        (group,) = self.param_groups
        for each in group["params"]:
            moment = self.moments[each] = self.moments.get(each, 0) / 2 + each.grad.to(group["dtype"])
            each.sub_(moment.sign() if group["mode"] is Mode.SIGN else moment, alpha=group["lr"])


class Average(nn.Module):
    """It holds the model, as that of `ema_pytorch` does."""

    def __init__(self, model):
        super().__init__()
        self.online, self.averaged = model, copy.deepcopy(model)

    def update(self, _=None):
        for mean, now in zip(self.averaged.state_dict().values(), self.online.state_dict().values(), strict=True):
            mean.copy_((mean + now) / 2)


def make():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2))
    return model, Keyed(model.parameters()), Average(model)


def loss(model, number):
    return model(torch.tensor([[1.0, number], [2, 0], [0, 1]])).pow(3).mean()


def train(until, killed_at=None):
    model, optimizer, average = make()
    with instep.torch.join(model, optimizer, batch=1, extra_state={"average": average}, on_apply=average.update) as job:
        for step in job.steps(until):
            loss(model, step.number).backward()
            if step.number == killed_at:
                raise Killed
            step.commit()
    return average.state_dict()


def test_an_average_that_holds_the_model_and_an_optimizer_with_a_type_and_an_enumeration(cluster):
    model, optimizer, average = make()
    for number in range(1, 10):
        optimizer.zero_grad()
        loss(model, number).backward()
        optimizer.step()
        average.update()
    run_here(cluster, lambda: train(3))
    run_here(cluster, lambda: train(9, killed_at=7))
    torch.testing.assert_close(run_here(cluster, lambda: train(9)), average.state_dict())


class Halving:
    """A scheduler that is no `LRScheduler`."""

    def __init__(self, optimizer):
        self.optimizer, self.count = optimizer, 0

    def step(self, _=None):
        self.count += 1
        self.optimizer.param_groups[0]["lr"] = 0.1 / 2 ** (self.count // 3)


@pytest.mark.parametrize("is_in_the_loop", [False, True])
def test_a_hand_written_scheduler_that_is_not_saved_is_refused(is_in_the_loop):
    model, optimizer, _ = make()
    scheduler = Halving(optimizer)
    job = instep.torch.join(model, optimizer, batch=1, on_apply=None if is_in_the_loop else scheduler.step)
    with pytest.raises(instep.UsageError, match="'lr'" if is_in_the_loop else "count"), job:
        for step in job.steps(5):
            loss(model, step.number).backward()
            step.advance()
            if is_in_the_loop:
                scheduler.step()


@pytest.fixture
def group_of_one(monkeypatch):
    if torch.distributed.is_initialized():
        yield
        return
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    yield
    torch.distributed.destroy_process_group()


@pytest.mark.parametrize("options", [{}, {"gradient_as_bucket_view": True}, {"find_unused_parameters": True}])
@pytest.mark.filterwarnings("ignore:You passed find_unused_parameters")
def test_a_wrapper_with_a_static_graph_trains_like_its_model(group_of_one, options):
    def run(wrap):
        model, optimizer, _ = make()
        with instep.torch.join(wrapped := wrap(model), optimizer, batch=1) as job:
            for step in job.steps(4):
                for part in range(2):
                    loss(wrapped, step.number + part).backward()
                step.advance()
        return model.state_dict()

    static = run(lambda model: nn.parallel.DistributedDataParallel(model, static_graph=True, **options))
    torch.testing.assert_close(static, run(lambda model: model))
