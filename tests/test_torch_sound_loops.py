"""Correct loops that the adapter once refused, or trained differently. Each must give the bits of plain PyTorch."""

import itertools
import math

import pytest
import torch
from torch import nn

import instep
import instep.torch
from harness import log
from in_process import run_here
from test_torch_surprises import backward, join, network, weights

STEPS = 6


def batch(seed):
    return torch.randn(4, 3, generator=torch.Generator().manual_seed(seed))


class Loop:
    def __init__(self):
        torch.manual_seed(0)
        self.model = nn.Sequential(nn.utils.spectral_norm(nn.Linear(3, 3)), nn.BatchNorm1d(3), nn.Linear(3, 3))
        self.optimizers = [torch.optim.SGD(self.model.parameters(), lr=0.1, momentum=0.9)]

    def compute(self, step):
        self.model.zero_grad()
        self.model(batch(step)).sin().mean().backward()

    def after(self, step):
        pass


class SamplingInTrainingMode(Loop):
    """As PyTorch's DCGAN tutorial does."""

    def after(self, step):
        if step < STEPS:
            with torch.no_grad():
                self.model(batch(0))


class EvaluatingWithGradients(Loop):
    def after(self, step):
        self.model.eval()
        self.model(batch(0)).sum().backward()
        self.model.train()


class LoggingTheNorm(Loop):
    def compute(self, step):
        super().compute(step)
        if step % 2 == 0:
            nn.utils.clip_grad_norm_(self.model.parameters(), math.inf)


class DividingAccumulatedGradients(Loop):
    def compute(self, step):
        count = 3 if step < 4 else 2
        for part in range(count):
            self.model(batch(10 * step + part)).sin().mean().backward()
        for parameter in self.model.parameters():
            parameter.grad /= count


class TrainingAHeadInSomeSteps(Loop):
    def __init__(self):
        super().__init__()
        self.optimizers = [torch.optim.SGD(part.parameters(), lr=0.1) for part in (self.model[:2], self.model[2])]

    def compute(self, step):
        (self.model if step % 3 == 0 else self.model[:2])(batch(step)).sin().mean().backward()


class FreezingAndThawingAfterBackward(Loop):
    def compute(self, step):
        super().compute(step)
        if step in (2, 4):
            self.model[2].requires_grad_(step == 4)


class FreezingOnlyOnce(Loop):
    def compute(self, step):
        super().compute(step)
        if step >= 2:
            self.model[2].requires_grad_(False)


class PerturbingWeightsAndAssigningTheBackup(Loop):
    """As adversarial training with FGM or AWP does. The perturbed values stay behind in the old memory."""

    def compute(self, step):
        super().compute(step)
        backups = {parameter: parameter.data.clone() for parameter in self.model.parameters()}
        for parameter in backups:
            parameter.data.add_(parameter.grad, alpha=0.01)
        self.model(batch(step)).sin().mean().backward()
        for parameter, backup in backups.items():
            parameter.data = backup


LOOPS = [
    Loop,
    EvaluatingWithGradients,
    LoggingTheNorm,
    DividingAccumulatedGradients,
    TrainingAHeadInSomeSteps,
    FreezingAndThawingAfterBackward,
    FreezingOnlyOnce,
    PerturbingWeightsAndAssigningTheBackup,
]


@pytest.mark.parametrize("kind", LOOPS)
def test_a_correct_loop_trains_as_in_plain_pytorch_although_steps_are_refused(kind):
    plain, ours = kind(), kind()
    for number in range(1, STEPS + 1):
        plain.compute(number)
        for optimizer in plain.optimizers:
            optimizer.step()
            optimizer.zero_grad()
        plain.after(number)
    to_refuse = {2, 4}
    with join(ours.model, ours.optimizers, shared_losses=False) as job:
        for step in itertools.chain(job.steps(until=2), job.steps(until=STEPS)):
            ours.compute(step.number)
            if step.number in to_refuse:
                to_refuse.remove(step.number)
                # The adapter learns of this only in `advance`, as it does of a refusal by the job.
                step._step.abort()
            if step.advance():
                ours.after(step.number)
    torch.testing.assert_close(ours.model.state_dict(), plain.model.state_dict(), rtol=0, atol=0)


def test_a_sparse_change_is_found_in_a_parameter_that_has_moved_to_other_memory():
    model = nn.Linear(3, 100, bias=False)
    with pytest.raises(instep.UsageError, match="weight was changed"), join(model) as job:
        for step in job.steps(until=1):
            model.weight.data = model.weight.data.clone()
            model.weight.data[0, 1] += 1
            step.advance()


@pytest.mark.parametrize("failing", [[3, 5], [3, 4], [3, 3], [2]], ids=str)
def test_a_step_may_be_tried_again_after_an_exception_unless_that_is_the_loops_habit(failing):
    model, is_habit, left = network(), failing != [3, 5], list(failing)
    try:
        with join(model) as job:
            for step in job.steps(until=STEPS):
                backward(model)
                if step.number in left:
                    left.remove(step.number)
                    continue
                step.advance()
    except instep.UsageError as error:
        assert "without advance" in str(error)
    assert job.applied == (failing[-1] - 1 if is_habit else STEPS)


@pytest.mark.parametrize("overlap", [True, False])
def test_clipping_through_data_is_an_error_also_when_the_gradient_waits_for_advance(overlap):
    model = network()
    with pytest.raises(instep.UsageError, match="after backward"), join(model, overlap=overlap) as job:
        for step in job.steps(until=3):
            for _ in range(step.number):
                backward(model)
            if step.number == 3:
                model[0].weight.grad.data.clamp_(-1e-3, 1e-3)
            step.advance()
    assert job.applied == 2


def test_sampling_in_training_mode_between_two_steps_is_refused():
    loop = SamplingInTrainingMode()
    with pytest.raises(instep.UsageError, match=r"job\.evaluation"), join(loop.model, loop.optimizers) as job:
        for step in job.steps(until=STEPS):
            loop.compute(step.number)
            step.advance()
            loop.after(step.number)
    assert job.applied == 1


def test_statistics_may_be_recomputed_inside_a_step_but_not_between_two_loops():
    model = nn.BatchNorm1d(3)
    with pytest.raises(instep.UsageError, match="inside a step"), join(model) as job:
        for step in job.steps(until=2):
            if step.number == 2:
                torch.optim.swa_utils.update_bn([batch(0)], model)
            step.advance()
        assert torch.allclose(model.running_mean, batch(0).mean(0))
        torch.optim.swa_utils.update_bn([batch(1)], model)
        next(job.steps(until=3))
    assert job.applied == 2


def test_on_commit_may_sample_in_training_mode_and_moves_no_statistics():
    model = nn.BatchNorm1d(3)
    with join(model, on_commit=lambda _: model(batch(0))) as job:
        assert all(step.advance() for step in job.steps(until=3))
    assert model.num_batches_tracked == 0 and not model.running_mean.any()


class Scheduled(torch.optim.Optimizer):
    """A wrapper with a scheduler and a random generator of its own, and sums under the parameters' `id`."""

    def __init__(self, inner):
        self.inner, self.param_groups, self.defaults = inner, inner.param_groups, inner.defaults
        self.scheduler = torch.optim.lr_scheduler.LambdaLR(inner, lambda step: 1 / (1 + step))
        self.sums = {}
        self.noise = torch.Generator().manual_seed(1)
        self.shared = torch.default_generator

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.grad = self.sums[id(parameter)] = parameter.grad + self.sums.get(id(parameter), 0)
            parameter.add_(torch.randn(parameter.shape, generator=self.noise), alpha=0.01)
        self.inner.step()
        self.scheduler.step()


def train_with_a_wrapper(until):
    model = network()
    with join(model, Scheduled(torch.optim.SGD(model.parameters(), lr=0.1))) as job:
        for step in job.steps(until):
            torch.seed()
            backward(model)
            step.advance()
    log("ended", step=job.applied, weights=weights(model))


def test_a_wrapper_goes_on_from_a_snapshot_as_if_it_had_never_stopped(cluster):
    for until in 2, 4:
        run_here(cluster, train_with_a_wrapper, {"until": until})
    model = network()
    optimizer = Scheduled(torch.optim.SGD(model.parameters(), lr=0.1))
    for _ in range(4):
        backward(model)
        optimizer.step()
        model.zero_grad()
    assert [event.weights for event in cluster.events("ended", step=4)] == [weights(model)]
