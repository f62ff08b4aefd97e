"""Several optimizers, and changes to the model that are made outside the step."""

import pytest
import torch

import instep
import instep.torch
from harness import log


class Pair:
    """One optimizer for the matrix and another for the bias, each with a scheduler."""

    def __init__(self):
        torch.manual_seed(0)
        self.model = torch.nn.Linear(16, 4)
        self.optimizers = [
            torch.optim.SGD([self.model.weight], lr=0.05, momentum=0.9),
            torch.optim.AdamW([self.model.bias], lr=0.01),
        ]
        self.schedulers = [
            torch.optim.lr_scheduler.ExponentialLR(self.optimizers[0], 0.9),
            torch.optim.lr_scheduler.StepLR(self.optimizers[1], 2, 0.5),
        ]
        self.scaler = torch.amp.GradScaler("cpu", init_scale=256, growth_interval=2)

    def backward(self, step):
        inputs = torch.randn(8, 16, generator=torch.Generator().manual_seed(step))
        self.scaler.scale((self.model(inputs) - inputs[:, :4]).square().mean()).backward()

    def weights(self):
        return [parameter.tolist() for parameter in self.model.parameters()]


def train_pair(until):
    pair = Pair()
    options = {"scheduler": pair.schedulers, "scaler": pair.scaler, "clip_grad_norm": 0.5, "shared_losses": False}
    with instep.torch.join(pair.model, pair.optimizers, batch=1, **options) as job:
        for step in job.steps(until):
            pair.backward(step.number)
            step.commit()
    log("left", until=until, weights=pair.weights())


def test_two_optimizers_and_schedulers_train_and_resume_as_in_plain_pytorch(cluster):
    for until in (3, 7):
        cluster.finish(cluster.host(train_pair, 2, {"until": until}, dir=cluster.dir / "job"))
    pair = Pair()
    for step in range(1, 8):
        pair.backward(step)
        for optimizer in pair.optimizers:
            pair.scaler.unscale_(optimizer)
        assert torch.nn.utils.clip_grad_norm_(pair.model.parameters(), 0.5) > 0.5
        for optimizer, scheduler in zip(pair.optimizers, pair.schedulers, strict=True):
            pair.scaler.step(optimizer)
            scheduler.step()
        pair.scaler.update()
        pair.model.zero_grad()
    assert [event.weights for event in cluster.events("left", until=7)] == [pair.weights()] * 2


def test_optimizers_and_schedulers_that_do_not_fit_together_are_errors():
    pair = Pair()
    with pytest.raises(instep.UsageError, match="bias is in two optimizers"):
        instep.torch.join(pair.model, [*pair.optimizers, torch.optim.SGD([pair.model.bias])], batch=1)
    with pytest.raises(instep.UsageError, match="an optimizer that was not given"):
        instep.torch.join(pair.model, pair.optimizers[0], scheduler=pair.schedulers, batch=1)
    with pytest.raises(instep.UsageError, match="or a list of them"):
        instep.torch.join(pair.model, [], batch=1)


def wide():
    """A model whose matrix takes three windows, and an optimizer for its bias alone."""
    model = torch.nn.Linear(400, 400)
    return model, torch.optim.SGD([model.bias], lr=0.1)


CHANGES = {
    "a second optimizer": lambda model: torch.optim.SGD([model.weight], lr=0.1).step(),
    "a fused optimizer": lambda model: torch.optim.AdamW([model.weight], fused=True).step(),
    "one element": lambda model: model.weight.detach()[7, 7].add_(1),
    "through data": lambda model: model.weight.data.mul_(0.99),
    "through numpy": lambda model: model.weight.detach().numpy().fill(0),
    "new data": lambda model: setattr(model.weight, "data", model.weight.data + 1),
    "a new parameter": lambda model: setattr(model, "weight", torch.nn.Parameter(model.weight.data + 1)),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_in_the_loop_is_an_error_before_the_step_commits(change):
    model, optimizer = wide()
    with (
        pytest.raises(instep.UsageError, match="weight was changed outside commit"),
        instep.torch.join(model, optimizer, batch=1) as job,
    ):
        for step in job.steps(until=9):
            model(torch.ones(400)).sum().backward()
            # The window is on the bias in this step.
            if step.number == 3:
                CHANGES[change](model)
            step.commit()
    assert job.applied == 2


def test_a_sparse_change_that_recurs_is_found_before_its_first_step_is_agreed():
    model, optimizer = wide()
    with (
        pytest.raises(instep.UsageError, match="the state was changed outside `apply` after step 0"),
        instep.torch.join(model, optimizer, batch=1) as job,
    ):
        for step in job.steps(until=4):
            model.weight.data[7, 7] += 1
            step.commit()
    assert job.applied == 0


def test_a_changed_setting_is_an_error():
    model, optimizer = wide()
    with (
        pytest.raises(instep.UsageError, match="'momentum' of group 0 of optimizer 0 was changed"),
        instep.torch.join(model, optimizer, batch=1) as job,
    ):
        for step in job.steps(until=1):
            optimizer.param_groups[0]["momentum"] = 0.5
            step.commit()


def change_after_the_last_commit(how, until):
    model, optimizer = wide()
    torch.nn.init.zeros_(model.weight)
    try:
        with instep.torch.join(model, optimizer, batch=1) as job:
            for step in job.steps(until):
                log("weight", largest=model.weight.max().item())
                step.commit()
                if how is not None:
                    torch.nn.init.ones_(model.weight)
                if how == "break":
                    break
    except instep.UsageError:
        log("refused", how=how)


def test_a_change_after_the_last_commit_does_not_reach_the_last_snapshot(cluster):
    for until, how in enumerate(["end", "break", None], 1):
        args = {"how": how, "until": until}
        cluster.finish(cluster.host(change_after_the_last_commit, args=args, dir=cluster.dir / "job", mended=until - 1))
    assert [event.how for event in cluster.events("refused")] == ["end", "break"]
    assert [event.largest for event in cluster.events("weight")] == [0, 0, 0]


def test_on_apply_may_replace_data_and_the_model_is_free_after_the_loop():
    model, optimizer = wide()
    model.weight.data[0, 0] = torch.nan

    def on_apply(_):
        model.weight.data = model.weight.data.clamp(max=0)

    with instep.torch.join(model, optimizer, batch=1, on_apply=on_apply) as job:
        assert all(step.commit() for step in job.steps(until=3))
        model.half()
