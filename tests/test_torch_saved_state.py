"""What the adapter must save, or refuse, so that a job that is run again trains the model of one that never stopped."""

import copy
import gc
import random
import types
from collections import deque

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler
from torch.utils.checkpoint import checkpoint

import instep
import instep.torch
from harness import log
from in_process import run_here


def network(dtype=torch.float32):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3)).to(dtype)


def backward(model, step=0):
    inputs = torch.randn(4, 3, generator=torch.Generator().manual_seed(step))
    model(inputs.to(model[0].weight.dtype)).float().sin().mean().backward()


def weights(model):
    return [parameter.tolist() for parameter in model.parameters()]


def join(model, optimizer=None, **options):
    return instep.torch.join(model, optimizer or torch.optim.SGD(model.parameters(), lr=0.1), batch=1, **options)


def train(job, model, until):
    for step in job.steps(until):
        backward(model, step.number)
        step.commit()


def train_in_order(is_reversed, until):
    model = network()
    matrices = [layer.weight for layer in model][:: -1 if is_reversed else 1]
    try:
        with join(model, torch.optim.AdamW(matrices)) as job:
            train(job, model, until)
    except instep.StateMismatch as error:
        log("refused", text=str(error))


def test_an_optimizer_with_its_parameters_in_another_order_is_refused(cluster):
    for is_reversed, until in (False, 2), (True, 4):
        args = {"is_reversed": is_reversed, "until": until}
        run_here(cluster, train_in_order, args)
    assert "has 1.weight where the job's has 0.weight" in cluster.events("refused")[0].text


class Hoarder(torch.optim.Optimizer):
    """It draws from every kind of generator, and keeps every kind of container, wherever an author might put them."""

    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.in_a_list = [torch.Generator().manual_seed(1)]
        self.numpy, self.legacy, self.python = np.random.default_rng(2), np.random.RandomState(3), random.Random(4)
        self.noise = types.SimpleNamespace(generator=torch.Generator().manual_seed(5), draw=torch.rand)
        self.norms, self.seen = deque(maxlen=2), set()

    @torch.no_grad()
    def step(self):
        if not hasattr(self, "late"):
            self.late = self.late_again = torch.Generator().manual_seed(6)
        generators = self.in_a_list[0], self.noise.generator, self.late, self.late_again
        for parameter in self.param_groups[0]["params"]:
            noise = sum(self.noise.draw((), generator=each).item() for each in generators)
            noise += self.numpy.normal() + self.legacy.normal() + self.python.gauss(0, 1)
            gradient, state = parameter.grad.float(), self.state[parameter]
            state.setdefault("squares", [torch.full_like(gradient, 1 / 3)])[0].add_(gradient.square())
            state.setdefault("last", deque(maxlen=2)).append(gradient.clone())
            self.norms.append(gradient.norm().item())
            scale = sum(self.norms) * (1 if parameter in self.seen else 2)
            self.seen.add(parameter)
            parameter.sub_(0.1 * scale * sum(state["last"]) / state["squares"][0] + 0.01 * noise)


def train_a_hoarder(until):
    model = network(torch.bfloat16)
    optimizer = Hoarder(model.parameters())
    with join(model, optimizer, extra_state={"noise": optimizer.noise}) as job:
        train(job, model, until)
    log("ended", step=job.applied, weights=weights(model))


def test_generators_deques_sets_and_lists_of_tensors_survive_a_restart(cluster):
    for until in 3, 6:
        run_here(cluster, train_a_hoarder, {"until": until})
    model = network(torch.bfloat16)
    optimizer = Hoarder(model.parameters())
    for number in range(1, 7):
        backward(model, number)
        optimizer.step()
        model.zero_grad()
    assert [event.weights for event in cluster.events("ended", step=6)] == [weights(model)]


def test_a_scheduler_that_the_state_leaves_out_is_refused():
    model = network()
    optimizer = torch.optim.SGD(model.parameters())
    scheduler = lr_scheduler.StepLR(optimizer, 2)
    with pytest.raises(instep.UsageError, match=r"(?s)a StepLR that was not given.*extra_state"):
        join(model, optimizer, on_apply=lambda _: scheduler.step()).close()


def test_such_a_scheduler_is_found_among_the_objects_that_the_program_has_frozen():
    model = network()
    optimizer = torch.optim.SGD(model.parameters())
    scheduler = lr_scheduler.StepLR(optimizer, 2)
    gc.freeze()
    try:
        with pytest.raises(instep.UsageError, match="a StepLR that was not given"):
            join(model, optimizer, on_apply=lambda _: scheduler.step()).close()
        assert not any(each is optimizer for each in gc.get_objects())
    finally:
        gc.unfreeze()


@pytest.mark.parametrize("how", ["nested", "through a closure", "dropped"])
def test_a_scheduler_that_is_saved_in_another_way_is_not_refused(how):
    model = network()
    optimizer = torch.optim.SGD(model.parameters())
    inner = [lr_scheduler.ConstantLR(optimizer), lr_scheduler.StepLR(optimizer, 2)]
    options = {}
    if how == "nested":
        options["scheduler"] = lr_scheduler.SequentialLR(optimizer, inner, [1])
    elif how == "through a closure":
        saver = types.SimpleNamespace(state_dict=lambda: [each.state_dict() for each in inner], load_state_dict=id)
        options["extra_state"] = {"schedulers": saver}
    else:
        inner[0].cycle = inner[0]
        inner.clear()
    with join(model, optimizer, **options) as job:
        train(job, model, 2)


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("strategy", ["cos", "linear"])
def test_a_job_that_outlasts_its_one_cycle_schedule_goes_on_at_the_last_rate(strategy, is_nested):
    model = network()
    optimizer = torch.optim.SGD(model.parameters())
    scheduler = lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=10, anneal_strategy=strategy)
    with join(
        model, optimizer, scheduler=lr_scheduler.ChainedScheduler([scheduler]) if is_nested else scheduler
    ) as job:
        train(job, model, 13)
    assert job.applied == 13 and 0 < optimizer.param_groups[0]["lr"] < 0.01


@pytest.mark.skipif(not hasattr(torch.Tensor, "grad_dtype"), reason="grad_dtype came with PyTorch 2.10")
def test_gradients_may_have_another_type_than_their_parameters():
    model, plain = network(torch.bfloat16), network(torch.bfloat16)
    for parameter in *model.parameters(), *plain.parameters():
        parameter.grad_dtype = torch.float32
    with join(model) as job:
        train(job, model, 1)
    backward(plain, 1)
    torch.optim.SGD(plain.parameters(), lr=0.1).step()
    assert weights(model) == weights(plain)


def test_the_weights_that_torch_ema_keeps_from_an_evaluation_are_no_part_of_the_state():
    model = network()
    average = {"shadow_params": [each.detach().clone() for each in model.parameters()], "collected_params": None}
    part = types.SimpleNamespace(state_dict=average.copy, load_state_dict=average.update)
    with pytest.raises(instep.UsageError, match="shadow_params/0"), join(model, extra_state={"ema": part}) as job:
        for step in job.steps(until=4):
            backward(model)
            step.commit()
            average["collected_params"] = [each.clone() for each in model.parameters()]
            if step.number == 3:
                average["shadow_params"][0].add_(1)
    assert job.applied == 3


def test_the_averages_of_torch_ema_may_be_saved_as_a_list():
    model = network()
    average = {"shadow_params": [], "collected_params": None}
    part = types.SimpleNamespace(state_dict=lambda: [average.copy()], load_state_dict=id)
    with join(model, extra_state={"averages": part}) as job:
        train(job, model, 1)
        average["collected_params"] = [torch.ones(1)]
        train(job, model, 2)


@pytest.mark.parametrize(
    ("frozen_in", "applied"),
    [({2, 4, 6}, 3), ({1, 3, 5}, 3), ({2, 3, 5, 6}, 4), ({3, 4}, 6), ({1, 2, 5, 6}, 6)],
    ids=str,
)
def test_a_gan_that_freezes_only_its_generator_is_refused_and_one_freeze_and_thaw_is_not(frozen_in, applied):
    generator, _ = model = network()
    try:
        with join(model, [torch.optim.SGD(half.parameters()) for half in model], shared_losses=False) as job:
            for step in job.steps(until=6):
                generator.requires_grad_(step.number not in frozen_in)
                backward(model)
                step.commit()
    except instep.UsageError as error:
        assert "discriminator" in str(error)
    assert job.applied == applied


def test_a_skipped_step_keeps_a_mask_that_the_loop_has_set_and_drops_what_has_overflowed():
    model = nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3))
    for name in "mask", "bias_mask", "largest":
        model.register_buffer(name, torch.ones(2))
    with join(model) as job:
        for step in job.steps(until=1):
            model.mask[0], model.bias_mask[0], model.largest[0] = 0, -torch.inf, torch.inf
            (model(torch.randn(4, 3)).sum() * torch.inf).backward()
            step.commit()
    assert job.skipped and model[1].num_batches_tracked == 0
    assert [each[0] for each in (model.mask, model.bias_mask, model.largest)] == [0, -torch.inf, 1]


def test_a_baseline_that_overflows_to_minus_infinity_does_not_spoil_later_steps():
    model = network()
    model.register_buffer("baseline", torch.zeros(()))
    with join(model) as job:
        for step in job.steps(until=2):
            score = model(torch.ones(3)).sum() - (torch.inf if step.number == 1 else 0)
            model.baseline.mul_(0.9).add_(0.1 * score.detach())
            (score - model.baseline).square().backward()
            step.commit()
    assert not job.skipped


def test_a_complex_buffer_keeps_both_of_its_parts():
    model = network()
    model.register_buffer("phase", torch.zeros(2, dtype=torch.complex64))
    with join(model) as job:
        for step in job.steps(until=1):
            model.phase += 0.5 + 0.25j
            backward(model)
            step.commit()
    assert model.phase.tolist() == [0.5 + 0.25j] * 2


@pytest.mark.parametrize("is_thawed_later", [False, True])
def test_a_complex_parameter_is_refused_before_it_is_trained(is_thawed_later):
    model = nn.Linear(3, 3, dtype=torch.complex64).requires_grad_(not is_thawed_later)
    with pytest.raises(instep.UnsupportedType, match="view_as_real"), join(model, wire_dtype=torch.float32) as job:
        for step in job.steps(until=1):
            model.requires_grad_(True)(torch.ones(3, dtype=torch.complex64)).abs().sum().backward()
            step.commit()


@pytest.mark.parametrize("keeps_the_iterator", [False, True])
def test_weights_may_be_borrowed_after_a_break(keeps_the_iterator):
    model, kept = network(), []
    with join(model) as job:
        for _ in range(2):
            kept.append(job.steps())
            for step in kept[-1] if keeps_the_iterator else kept.pop():
                backward(model)
                step.commit()
                break
            own = copy.deepcopy(model.state_dict())
            model.load_state_dict({name: value / 2 for name, value in own.items()})
            model.load_state_dict(own)
    assert job.applied == 2


def test_weights_may_be_borrowed_before_a_flush_after_a_break_that_keeps_the_iterator():
    model = network()
    with join(model) as job:
        steps = job.steps()
        for step in steps:
            backward(model)
            step.advance()
            break
        model.load_state_dict(copy.deepcopy(model.state_dict()))
        job.flush()


def test_gradients_may_be_divided_by_the_number_of_passes_although_their_hooks_fire_more_often():
    model = network()
    model[1].weight, model[1].bias = model[0].weight, model[0].bias
    with join(model) as job:
        for step in job.steps(until=2):
            for _ in range(3):
                checkpoint(model[1], model[0](torch.ones(3)), use_reentrant=True).sum().backward()
            for parameter in model.parameters():
                parameter.grad /= 3
            step.commit()
    assert job.applied == 2


def test_a_parameter_may_move_to_other_memory_with_its_values():
    """An LSTM's `flatten_parameters` does so on an accelerator."""
    model = network()
    with join(model) as job:
        for step in job.steps(until=2):
            model[0].weight.data = model[0].weight.data.clone()
            backward(model)
            step.commit()
    assert job.applied == 2
