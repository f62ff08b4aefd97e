"""Habits from plain PyTorch. Each must train the model that plain PyTorch would, or fail before it has cost a step."""

import contextlib
import os
import signal
import time

import numpy as np
import pytest
import torch
from torch.nn.functional import softplus

import instep
import instep.torch
from harness import local_rank, log
from in_process import run_here


def weights(model):
    return [parameter.tolist() for parameter in model.parameters()]


class Adversaries:
    """A GAN that leaves its discriminator frozen after the generator's loss."""

    def __init__(self):
        torch.manual_seed(0)
        self.model = torch.nn.ModuleDict({"generator": torch.nn.Linear(3, 3), "critic": torch.nn.Linear(3, 1)})
        self.optimizers = [torch.optim.SGD(half.parameters(), lr=0.1) for half in self.model.values()]

    def backward(self, step):
        fake = self.model.generator(torch.full((3,), float(step)))
        self.model.critic.requires_grad_(True)
        softplus(self.model.critic(fake.detach())).backward()
        self.model.critic.requires_grad_(False)
        softplus(-self.model.critic(fake)).backward()


def train_adversaries():
    gan = Adversaries()
    # The last step has one sample, so the other worker computes nothing in it.
    with instep.torch.join(gan.model, gan.optimizers, global_batch=2, samples=9) as job:
        for step in job.steps():
            if step.samples:
                gan.backward(step.number)
            step.advance()
    log("trained", weights=weights(gan.model))


def test_a_gradient_is_applied_although_its_parameter_was_frozen_afterwards(cluster):
    cluster.run(train_adversaries, hosts=1, workers=2, patience=60)
    gan = Adversaries()
    for step in range(1, 6):
        gan.backward(step)
        for optimizer in gan.optimizers:
            optimizer.step()
            optimizer.zero_grad()
    assert [event.weights for event in cluster.events("trained")] == [weights(gan.model)] * 2


class Noisy(torch.optim.SGD):
    """Its step depends on autocast, the default type and the random numbers, and it keeps a tensor that it has made."""

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"][:1]:
            momentum = self.state[parameter].setdefault("momentum", torch.zeros_like(parameter))
            momentum.add_(parameter.grad @ parameter.grad.T @ parameter.grad)
            parameter.sub_(momentum / 7 + torch.randn(parameter.shape) / 7)


@contextlib.contextmanager
def every_context():
    torch.set_default_dtype(torch.float64)
    with torch.autocast("cpu", torch.bfloat16), torch.inference_mode():
        yield
    torch.set_default_dtype(torch.float32)


def advance_inside_contexts_and_die(until):
    model = torch.nn.Linear(3, 3, bias=False)
    model.unused = torch.nn.Parameter(torch.zeros(1))
    optimizer = Noisy(model.parameters())
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until):
            log("begins", step=step.number, weights=weights(model))
            assert not optimizer.state[model.unused]
            if step.number == 4 and until is None:
                job.flush()
                os.killpg(0, signal.SIGKILL)
            model(torch.rand(3)).sum().backward()
            with every_context() if step.number % 2 else contextlib.nullcontext():
                step.advance()


def test_a_step_that_was_applied_inside_the_loops_contexts_can_be_replayed(cluster):
    first = cluster.host(advance_inside_contexts_and_die, args={"until": None})
    first.wait()
    cluster.finish(cluster.host(advance_inside_contexts_and_die, args={"until": 4}, dir=first.dir))
    before, after = cluster.events("begins", step=4)
    assert before.weights == after.weights


def test_apply_leaves_the_loops_random_numbers_alone_and_draws_others_in_each_step():
    model, drawn = torch.nn.Linear(3, 1), []
    optimizer = torch.optim.SGD(model.parameters())
    options = {"on_apply": lambda _: drawn.append(torch.rand(()).item()), "local": [drawn]}
    with instep.torch.join(model, optimizer, batch=1, **options) as job:
        before = torch.get_rng_state()
        assert all(step.advance() for step in job.steps(until=3))
        assert torch.equal(torch.get_rng_state(), before) and len(set(drawn)) == 3


def test_the_plain_api_applies_outside_autocast_too():
    state = {"w": torch.full((2, 2), 1.001)}

    def apply(_):
        state["w"].copy_(state["w"] @ torch.eye(2))

    with instep.join(state, apply, batch=1) as job, torch.autocast("cpu", torch.bfloat16):
        for step in job.steps(until=1):
            step.submit("w", np.zeros(1))
            step.advance()
    assert torch.equal(state["w"], torch.full((2, 2), 1.001))


def test_autocast_around_the_whole_loop_computes_with_the_new_weights():
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    outputs = []
    with instep.torch.join(model, torch.optim.SGD([model.weight], lr=1), batch=1) as job, torch.autocast("cpu"):
        for step in job.steps(until=3):
            outputs.append(model(torch.ones(1)))
            outputs[-1].backward()
            step.advance()
    assert [output.item() for output in outputs] == [0, -1, -2]


class Run:
    def __init__(self):
        self.model = torch.nn.Linear(3, 1)
        self.optimizer = torch.optim.Adam(self.model.parameters())
        self.scheduler = torch.optim.lr_scheduler.StepLR(self.optimizer, 1000)
        self.scaler = torch.amp.GradScaler("cpu")
        self.average = torch.nn.Linear(3, 1)

    def join(self, **options):
        parts = {"scheduler": self.scheduler, "scaler": self.scaler, "extra_state": {"average": self.average}}
        return instep.torch.join(self.model, self.optimizer, batch=1, **parts, **options)

    def backward(self):
        self.scaler.scale(self.model(torch.ones(3))).backward()


CHANGES = {
    "scheduler/": lambda run: run.scheduler.step(),
    "scaler": lambda run: run.scaler.unscale_(run.optimizer),
    "extra/average/weight": lambda run: run.average.weight.data.lerp_(run.model.weight.data, 0.01),
    "the state of optimizer 0": lambda run: run.optimizer.state.clear(),
}


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_to_any_part_of_the_state_is_an_error_before_the_step_is_agreed(name):
    run = Run()
    with pytest.raises(instep.UsageError, match=f"^{name}.* was changed outside"), run.join() as job:
        for step in job.steps(until=3):
            run.backward()
            if step.number == 2:
                CHANGES[name](run)
            step.advance()
    assert job.applied == 1


@pytest.mark.parametrize("set_to_none", [True, False])
def test_clearing_the_gradients_before_advance_is_an_error(set_to_none):
    run = Run()
    with pytest.raises(instep.UsageError, match="zero_grad"), run.join() as job:
        for step in job.steps(until=3):
            run.backward()
            run.optimizer.zero_grad(set_to_none)
            step.advance()
    assert job.applied == 0


def test_a_later_batch_may_be_dropped_by_clearing_its_gradients():
    run = Run()
    with run.join(local_edits=True) as job:
        for step in job.steps(until=3):
            run.backward()
            if step.number == 2:
                run.optimizer.zero_grad()
            step.advance()
    assert run.optimizer.state[run.model.weight]["step"] == 2


@pytest.mark.parametrize("set_to_none", [True, False])
def test_clearing_them_in_a_later_step_is_an_error_too(set_to_none):
    run = Run()
    with pytest.raises(instep.UsageError, match="zero_grad"), run.join() as job:
        for step in job.steps(until=5):
            run.backward()
            if step.number == 4:
                run.optimizer.zero_grad(set_to_none)
            step.advance()
    assert job.applied == 3


@pytest.mark.parametrize("factor", [0, torch.nan, None], ids=["zeros", "not finite", "no backward"])
def test_a_batch_that_would_train_nothing_may_be_dropped(factor):
    run = Run()
    with run.join() as job:
        for step in job.steps(until=3):
            if step.number != 2:
                run.backward()
            elif factor is not None:
                (run.model.weight.sum() * factor).backward()
                run.optimizer.zero_grad()
            step.advance()
    assert run.optimizer.state[run.model.weight]["step"] == 2


def test_accumulating_gradients_over_several_turns_of_the_loop_is_an_error():
    run = Run()
    with pytest.raises(instep.UsageError, match="without advance"), run.join() as job:
        for turn, step in enumerate(job.steps(until=1)):
            run.backward()
            if turn % 2:
                step.advance()
    assert job.applied == 0


EDITS = {"clamp": (lambda data: data.clamp_(-2, 2), [-5, 5]), "reverse": (lambda data: data.neg_(), [6, -10])}


@pytest.mark.parametrize("edit", EDITS)
def test_a_gradient_that_is_edited_through_data_counts_as_edited(edit):
    change, expected = EDITS[edit]
    model = torch.nn.Linear(2, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with instep.torch.join(model, torch.optim.SGD([model.weight], lr=1), batch=1, local_edits=True) as job:
        for step in job.steps(until=3):
            # The clamp changes nothing in the first step.
            model(torch.tensor([step.number, -1.0 if step.number == 1 else -4.5])).backward()
            change(model.weight.grad.data)
            step.advance()
    assert model.weight.tolist() == [expected]


def evaluate_borrowed_weights_at_the_top_of_each_step(until):
    torch.manual_seed(0)
    model = torch.nn.Linear(2048, 2048)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        for step in job.steps(until):
            model.weight.data.neg_()
            time.sleep(0.05)
            model.weight.data.neg_()
            log("begins", step=step.number, weights=model.weight.sum().item())
            if step.number == 6 and until is None:
                job.flush()
                os.killpg(0, signal.SIGKILL)
            model(torch.ones(2048)).sum().backward()
            step.advance()


def test_weights_that_are_borrowed_within_a_step_spoil_no_hash(cluster):
    first = cluster.host(evaluate_borrowed_weights_at_the_top_of_each_step, args={"until": None})
    first.wait()
    cluster.finish(cluster.host(evaluate_borrowed_weights_at_the_top_of_each_step, args={"until": 6}, dir=first.dir))
    before, after = cluster.events("begins", step=6)
    assert before.weights == after.weights


def test_a_flush_with_borrowed_weights_is_an_error():
    run = Run()
    with pytest.raises(instep.UsageError, match="weight was changed"), run.join() as job:
        for step in job.steps(until=1):
            step.advance()
            run.model.weight.data.neg_()
            job.flush()
            run.model.weight.data.neg_()


def test_a_scaler_that_the_loop_never_uses_is_an_error():
    run = Run()
    with pytest.raises(instep.UsageError, match="the loss was not scaled"), run.join() as job:
        for step in job.steps(until=1):
            run.model(torch.ones(3)).backward()
            step.advance()
    assert job.applied == 0


def test_a_buffer_that_is_changed_between_two_loops_is_an_error():
    model = torch.nn.BatchNorm1d(3)
    model.register_buffer("temperature", torch.ones(()))
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        assert all(step.advance() for step in job.steps(until=1))
        model.temperature /= 2
        with pytest.raises(instep.UsageError, match="buffer temperature was changed outside"):
            assert all(step.advance() for step in job.steps(until=2))


def test_a_hook_of_the_optimizer_may_read_and_change_buffers():
    """As a mixture of experts does, to balance its load."""

    def build():
        torch.manual_seed(0)
        model = torch.nn.Linear(3, 3)
        model.register_buffer("load", torch.zeros(3))
        model.register_buffer("balance", torch.zeros(3))
        optimizer = torch.optim.SGD(model.parameters(), 0.1)

        def balance(*_):
            model.balance.sub_(0.1 * model.load.sign())
            model.load.zero_()

        optimizer.register_step_pre_hook(balance)
        return model, optimizer

    def compute(model):
        scores = model(torch.ones(3)) + model.balance
        model.load.add_(scores.detach())
        scores.square().sum().backward()

    plain, optimizer = build()
    for _ in range(3):
        compute(plain)
        optimizer.step()
        optimizer.zero_grad()
    model, optimizer = build()
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(3):
            compute(model)
            step.commit()
    torch.testing.assert_close(model.state_dict(), plain.state_dict(), rtol=0, atol=0)


def train_with_a_velocity(until):
    def build():
        torch.manual_seed(0)
        model = torch.nn.Linear(3, 3)
        model.register_buffer("_v", torch.zeros(3))
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        optimizer.register_step_post_hook(lambda *_: model._v.lerp_(model.bias.grad, 0.5))
        return model, optimizer

    plain, optimizer = build()
    for _ in range(until):
        (plain(torch.ones(3)) + plain._v).sin().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    model, optimizer = build()
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until):
            (model(torch.ones(3)) + model._v).sin().sum().backward()
            step.commit()
    log("ended", is_plain=all(map(torch.equal, model.state_dict().values(), plain.state_dict().values())))


def test_a_hooks_change_is_saved_although_the_buffer_is_named_like_a_singular_vector(cluster):
    for until in (2, 4):
        run_here(cluster, train_with_a_velocity, {"until": until})
    assert [event.is_plain for event in cluster.events("ended")] == [True, True]


def train_a_scripted_model():
    # Recent versions of PyTorch no longer export this function.
    model = torch.jit._script.script(torch.nn.Sequential(torch.nn.Linear(3, 3), torch.nn.BatchNorm1d(3)))
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1) as job:
        for step in job.steps(2):
            model(torch.eye(3)).sin().sum().backward()
            step.commit()
    log("ended", batches=int(model.state_dict()["1.num_batches_tracked"]))


def test_a_scripted_model_may_have_batch_norm(cluster):
    cluster.finish(cluster.host(train_a_scripted_model))
    assert [event.batches for event in cluster.events("ended")] == [2]


class Centring(torch.nn.Linear):
    def __init__(self):
        super().__init__(3, 3)
        self.register_buffer("mean", torch.zeros(3))

    def forward(self, inputs):
        self.mean = (self.mean + inputs[0]) / 2
        return (inputs - self.mean) @ self.weight + self.bias


def train_a_scripted_model_that_replaces_a_buffer():
    model = torch.jit._script.script(torch.nn.Sequential(Centring()))
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1) as job:
        for step in job.steps(2):
            model(torch.eye(3)).sin().sum().backward()
            step.commit()
    log("ended", mean=model.state_dict()["0.mean"].tolist())


def test_a_scripted_model_may_replace_a_buffer(cluster):
    cluster.finish(cluster.host(train_a_scripted_model_that_replaces_a_buffer))
    assert [event.mean for event in cluster.events("ended")] == [[0.75, 0, 0]]


def train_and_report_norms(until, is_upgraded=True):
    def build(reports):
        torch.manual_seed(0)
        model = torch.nn.utils.parametrizations.spectral_norm(torch.nn.Linear(20, 20))
        optimizer = torch.optim.SGD(model.parameters(), 1.0)
        optimizer.register_step_post_hook(lambda *_: report(model) if reports else None)
        return model, optimizer

    def report(model):
        # In training mode, to read the weight is to take a step of the power iteration.
        with job.evaluation() if is_upgraded else contextlib.nullcontext():
            print(model.weight.norm())

    plain, optimizer = build(reports=False)
    for _ in range(until):
        plain(torch.ones(20)).sin().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    model, optimizer = build(reports=local_rank() == 0)
    with instep.torch.join(model, optimizer, batch=1, on_apply=lambda _: None) as job:
        for step in job.steps(until):
            model(torch.ones(20)).sin().sum().backward()
            step.commit()
    log("ended", is_plain=all(map(torch.equal, model.parameters(), plain.parameters())))


@pytest.mark.parametrize("workers", [1, 2])
def test_a_hook_may_report_a_spectrally_normalised_weight_on_one_worker(cluster, workers):
    host = cluster.host(train_and_report_norms, workers, {"until": 12}, min_workers=workers)
    cluster.finish(host)
    assert [event.is_plain for event in cluster.events("ended")] == [True] * workers


def test_such_a_hook_is_refused_unless_it_puts_the_buffers_back(cluster):
    with pytest.raises(instep.UsageError, match=r"job\.evaluation"):
        run_here(cluster, train_and_report_norms, {"until": 1, "is_upgraded": False})
