"""What a local step takes care of and refuses, as a plain step does."""

import copy

import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler

import instep.torch
from harness import local_rank, log
from in_process import run_here
from test_diloco import loss, make_model, weights

OPTIONS = {"batch": 2, "local_steps": 4, "outer_optimizer": lambda parameters: torch.optim.SGD(parameters, 0.5)}


class MasterSGD(torch.optim.Optimizer):
    """SGD on a copy of the weights, which it keeps in the way that `kind` names."""

    def __init__(self, parameters, kind):
        super().__init__(parameters, {"lr": 0.1})
        self.kind, self.all = kind, self.param_groups[0]["params"]
        self.flat = nn.utils.parameters_to_vector(self.all).detach() if kind == "flat" else None
        self.listed = [each.detach().clone() for each in self.all] if kind in ("list", "anchor") else None
        self.arrays = [each.detach().numpy().copy() for each in self.all] if "numpy" in kind else None
        for each in self.all if kind == "replaced" else ():
            self.state[each]["master"] = each.detach().clone()

    @torch.no_grad()
    def step(self):
        rate = self.param_groups[0]["lr"]
        for index, each in enumerate(self.all):
            if self.kind == "anchor":
                new = each - rate * (each.grad + each - self.listed[index])
            elif self.kind == "flat":
                new = self.flat.split([it.numel() for it in self.all])[index].view_as(each).sub_(rate * each.grad)
            elif self.kind == "numpy":
                new = torch.from_numpy(self.arrays[index]).sub_(rate * each.grad)
            elif self.kind == "replaced numpy":
                self.arrays[index] = self.arrays[index] - rate * each.grad.numpy()
                new = torch.from_numpy(self.arrays[index])
            elif self.kind == "list":
                new = self.listed[index].sub_(rate * each.grad)
            else:
                new = self.state[each]["master"] = self.state[each].get("master", each) - rate * each.grad
            each.copy_(new)


def without_instep(model, optimizer, steps, scheduler=None):
    for number in range(steps):
        if number % 4 == 0:
            before = copy.deepcopy(model)
        model.zero_grad()
        loss(model, [2 * number, 2 * number + 1]).backward()
        optimizer.step()
        if scheduler is not None:
            scheduler.step()
        for own, old in zip(model.parameters(), before.parameters(), strict=True) if number % 4 == 3 else ():
            own.data.lerp_(old.data, 0.5)
    return weights(model)


@pytest.mark.parametrize("first_factor", [0, 1])
@pytest.mark.parametrize("kind", ["list", "flat", "replaced", "lazy", "anchor", "numpy", "replaced numpy"])
def test_an_optimizers_copy_of_the_weights_follows_the_job_also_through_a_restart(cluster, kind, first_factor):
    def schedule(optimizer):
        return lr_scheduler.LambdaLR(optimizer, lambda step: 1 if step % 8 else first_factor)

    def run(until):
        model = make_model()
        optimizer = MasterSGD(model.parameters(), kind)
        with instep.torch.join(model, optimizer, scheduler=schedule(optimizer), **OPTIONS) as job:
            for step in job.steps(until):
                loss(model, step.samples).backward()
                step.advance()
        return weights(model)

    model = make_model()
    optimizer = MasterSGD(model.parameters(), kind) if kind == "anchor" else torch.optim.SGD(model.parameters(), 0.1)
    right = without_instep(model, optimizer, 16, schedule(optimizer))
    run_here(cluster, run, {"until": 8})
    assert run_here(cluster, run, {"until": 16}) == pytest.approx(right, abs=1e-12)


def clip(model, *_):
    nn.utils.clip_grad_norm_(model.parameters(), 0.01)


def nothing(*_):
    pass


MISTAKES = {
    "cleared between": (lambda model, *_: model.zero_grad(), nothing),
    "was called after advance": (nothing, lambda model, *_: loss(model, [0, 1]).backward()),
    "'momentum' of group 0": (lambda _, optimizer, __: optimizer.param_groups[0].update(momentum=0.5), nothing),
    "0.weight was changed outside": (nothing, lambda model, *_: model[0].weight.data.mul_(2)),
    "the buffer 3.* was changed outside a step": (nothing, lambda model, *_: loss(model, [0, 1])),
    "reads model.3.momentum": (nothing, lambda model, *_: setattr(model[3], "momentum", 0.5)),
    "was submitted after advance": (nothing, lambda _, __, step: step.submit("late", 1.0)),
}


def run_with_habits(before, after, *, advances=True):
    model = make_model().append(nn.BatchNorm1d(1).double())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    with instep.torch.join(model, optimizer, **OPTIONS) as job:
        for step in job.steps(8):
            loss(model, step.samples).backward()
            before(model, optimizer, step)
            if advances:
                step.advance()
            after(model, optimizer, step)
    return job.applied


@pytest.mark.parametrize("message", MISTAKES)
def test_a_mistaken_loop_is_refused(cluster, message):
    with pytest.raises(instep.UsageError, match=message):
        run_here(cluster, lambda: run_with_habits(*MISTAKES[message]))


def test_a_loop_that_never_advances_is_refused(cluster):
    with pytest.raises(instep.UsageError, match="went on without advance"):
        run_here(cluster, lambda: run_with_habits(nothing, nothing, advances=False))


def test_a_loop_may_edit_its_gradients_and_evaluate_with_borrowed_weights(cluster):
    def evaluate(model, *_):
        model[0].weight.data.neg_()
        loss(model.eval(), [0, 1])
        model.train()[0].weight.data.neg_()

    assert run_here(cluster, lambda: run_with_habits(clip, evaluate)) == 2


@pytest.mark.parametrize("rate", [0.1, torch.tensor(0.1, dtype=torch.float64)], ids=["number", "tensor"])
@pytest.mark.parametrize("habit", ["abort", "break before", "break after"])
def test_steps_that_are_interrupted_train_as_if_they_were_not(cluster, habit, rate):
    def make():
        model = make_model()
        optimizer = torch.optim.SGD(model.parameters(), copy.deepcopy(rate))
        parts = [lr_scheduler.LinearLR(optimizer, total_iters=2), lr_scheduler.ExponentialLR(optimizer, 0.9)]
        return model, optimizer, lr_scheduler.SequentialLR(optimizer, parts, [2])

    def run():
        (model, optimizer, scheduler), stops = make(), [3, 6, 7]
        with instep.torch.join(model, optimizer, scheduler=scheduler, **OPTIONS) as job:
            while job.applied < 3:
                for step in job.steps(12):
                    loss(model, step.samples).backward()
                    if (stops_here := step.number in stops) and habit == "abort":
                        step.abort()
                    if not (stops_here and habit == "break before"):
                        step.advance()
                    if stops_here:
                        stops.remove(step.number)
                        break
        return weights(model)

    model, optimizer, scheduler = make()
    assert run_here(cluster, run) == pytest.approx(without_instep(model, optimizer, 12, scheduler), abs=1e-12)


def train_with_uneven_workers():
    """Only one worker's hook moves the counter, and only that worker thaws the last layer."""
    model = make_model()
    model[2].requires_grad_(False)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    model.counter = nn.Parameter(torch.zeros(1), requires_grad=False)
    optimizer.register_step_post_hook(lambda *_: model.counter.add_(local_rank()))
    with instep.torch.join(model, optimizer, **OPTIONS) as job:
        for step in job.steps(8):
            model[2].requires_grad_(local_rank() == 1)
            loss(model, step.samples).backward()
            model[2].requires_grad_(False)
            step.advance()
    log("end", counter=model.counter.item(), bias=model[2].bias.item())


def test_what_only_one_worker_moves_is_averaged(cluster):
    cluster.finish(cluster.host(train_with_uneven_workers, 2, min_workers=2, patience=120))
    assert [each.counter for each in cluster.events("end")] == [4, 4]
    assert cluster.events("end")[0].bias != make_model()[2].bias.item()


def test_an_average_of_the_weights_that_the_loop_keeps_is_refused(cluster):
    def run():
        model = make_model()
        average = torch.optim.swa_utils.AveragedModel(model)
        with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), **OPTIONS) as job:
            for step in job.steps(160):
                loss(model, step.samples).backward()
                step.advance()
                average.update_parameters(model)

    with pytest.raises(instep.UsageError, match="average"):
        run_here(cluster, run)
