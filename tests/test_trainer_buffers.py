"""A buffer that a trainer's program moves once for each batch, as a teacher's average of the weights."""

import pytest
import torch
import transformers

import instep.transformers
from harness import first_to, log
from in_process import Killed, run_here
from instep.lightning import InstepStrategy
from test_trainers_together import ROWS, Line, die_once, fit, in_the_clusters_folder, out, run_on_two  # noqa: F401
from test_transformers import ALONE

pytestmark = pytest.mark.timeout(900)


class Student(Line):
    """`hook` moves its teacher."""

    def __init__(self, hook):
        super().__init__()
        self.register_buffer("teacher", torch.zeros(2, 3))
        self.register_buffer("is_odd", torch.tensor(False))
        self.hook = hook

    def follow(self, hook):
        if hook == self.hook:
            self.teacher.data.lerp_(self.line.weight.detach(), 0.2 + 0.01 * self.global_step + 0.1 * self.current_epoch)
            self.is_odd.logical_not_()

    def on_train_batch_start(self, *_):
        self.follow("on_train_batch_start")

    def training_step(self, batch):
        self.follow("training_step")
        return super().training_step(batch) + (1 + self.is_odd) * (self.line.weight - self.teacher).square().sum()

    def on_before_zero_grad(self, _):
        self.follow("on_before_zero_grad")

    def on_train_batch_end(self, *_):
        self.follow("on_train_batch_end")

    def numbers(self):
        return torch.cat([self.line.weight, self.teacher]).flatten().tolist()


def stock_numbers(hook):
    numbers = fit(Student(hook), size=8, max_epochs=2, is_stock=True).lightning_module.numbers()
    return pytest.approx(numbers, abs=1e-6)


def fit_as_ranks(module, size=4, **options):
    strategy = InstepStrategy(8, **options)
    return fit(module, size=size, max_epochs=2, strategy=strategy, accumulate_grad_batches=1).lightning_module.numbers()


@pytest.mark.parametrize("hook", ["on_train_batch_start", "training_step", "on_before_zero_grad"])
def test_a_worker_with_several_ranks_batches_moves_a_buffer_once(cluster, hook):
    assert run_here(cluster, lambda: fit_as_ranks(Student(hook), size=2)) == stock_numbers(hook)


def teach_on_three():
    log("end", numbers=fit_as_ranks(Student("on_train_batch_start"), size=2))


def test_workers_with_unequal_numbers_of_batches_move_a_buffer_once(cluster):
    cluster.finish(cluster.host(teach_on_three, 3, min_workers=3), timeout=600)
    assert [it.numbers for it in cluster.events("end")] == [stock_numbers("on_train_batch_start")] * 3


@pytest.mark.parametrize("hook", ["on_train_batch_start", "training_step", "on_before_zero_grad"])
def test_a_batch_of_an_accumulation_may_not_move_a_buffer(cluster, hook):
    with pytest.raises(instep.UsageError, match=r"buffer is_odd(.|\n)*accumulate_grad_batches=1"):
        run_here(cluster, lambda: fit(Student(hook)))


def test_batch_norm_counts_each_batch_of_an_accumulation(cluster):
    module = Line()
    module.line = torch.nn.Sequential(torch.nn.BatchNorm1d(3), module.line)
    run_here(cluster, lambda: fit(module, max_epochs=1))
    assert module.line[0].num_batches_tracked == 8


@pytest.mark.parametrize("size", [4, 8])
def test_on_train_batch_end_may_not_move_a_buffer(cluster, size):
    with pytest.raises(instep.UsageError, match=r"in on_train_batch_end(.|\n)*InstepStrategy\(on_apply=\)"):
        run_here(cluster, lambda: fit_as_ranks(Student("on_train_batch_end"), size))


def teach_in_on_apply(module, size=4):
    return fit_as_ranks(module, size, on_apply=lambda _: module.follow("on_apply"))


def test_on_apply_moves_a_buffer_as_on_train_batch_end_does_through_a_restart(cluster):
    class Module(Student):
        def on_train_batch_start(self, *_):
            if self.global_step == 6 and first_to("kill") and self.trainer.strategy.job.flush():
                raise Killed

    assert run_here(cluster, lambda: teach_in_on_apply(Module("on_apply"))) is None
    assert run_here(cluster, lambda: teach_in_on_apply(Module("on_apply"))) == stock_numbers("on_train_batch_end")


@pytest.mark.parametrize("hook", ["on_train_start", "on_train_epoch_start"])
def test_a_restart_does_not_set_a_buffer_or_freeze_a_layer_again(cluster, hook):
    class Module(Student):
        def begin(self):
            self.teacher.copy_(self.line.weight.detach())
            self.line.bias.requires_grad_(False)

        def on_train_batch_start(self, *_):
            if self.global_step % 4 == 1:
                self.line.bias.requires_grad_(True)
            if self.hook == "dies" and self.global_step == 3 and self.trainer.strategy.job.flush():
                raise Killed

    def run(fate, **options):
        return fit(Module(fate), size=8, max_epochs=2, **options).lightning_module.state_dict()

    setattr(Module, hook, Module.begin)
    assert run_here(cluster, lambda: run("dies")) is None
    torch.testing.assert_close(run_here(cluster, lambda: run("lives")), run("lives", is_stock=True))


def test_a_program_that_gains_on_apply_replays_the_earlier_steps_without_it(cluster):
    class Module(Student):
        def on_train_batch_start(self, *_):
            if self.global_step == 6 and first_to("kill") and self.trainer.strategy.job.flush():
                raise Killed

    class Late(Student):
        def on_train_batch_end(self, *_):
            if self.global_step > 6:
                self.follow("late")

    stock = fit(Late("late"), size=8, max_epochs=2, is_stock=True).lightning_module.numbers()
    assert run_here(cluster, lambda: fit_as_ranks(Module(None))) is None
    assert run_here(cluster, lambda: teach_in_on_apply(Module("on_apply"))) == pytest.approx(stock, abs=1e-6)


def teach_and_lose_the_idle_one():
    class Module(Student):
        def on_train_epoch_end(self):
            if self.trainer.global_rank:
                die_once()

    log("end", numbers=teach_in_on_apply(Module("on_apply"), size=8))


def test_an_idle_worker_and_a_joiner_have_what_on_apply_did(cluster):
    ends = run_on_two(cluster, teach_and_lose_the_idle_one)
    assert [it.numbers for it in ends] == [stock_numbers("on_train_batch_end")] * 2


class Annealed(torch.nn.Linear):
    def __init__(self):
        torch.manual_seed(0)
        super().__init__(3, 2)
        self.register_buffer("factor", torch.ones(()))

    def forward(self, inputs):
        self.factor.mul_(0.5)
        return {"loss": self.factor * super().forward(inputs).square().mean()}


def test_the_trainer_moves_a_buffer_once_in_a_step_or_refuses_its_accumulation(cluster):
    def train(kind, size, accumulation=1, **options):
        settings = {"per_device_train_batch_size": size, "gradient_accumulation_steps": accumulation, "optim": "sgd"}
        settings |= {"max_steps": 4, "learning_rate": 0.5, "train_sampling_strategy": "sequential", "use_cpu": True}
        arguments = transformers.TrainingArguments(str(out()), save_strategy="no", **settings)
        kind(model := Annealed(), arguments, train_dataset=[{"inputs": row} for row in ROWS], **options).train()
        return model.state_dict()

    ours = run_here(cluster, lambda: train(instep.transformers.Trainer, 2, global_batch=8), env=ALONE)
    torch.testing.assert_close(ours, train(transformers.Trainer, 8))
    with pytest.raises(instep.UsageError, match=r"buffer factor(.|\n)*gradient_accumulation_steps=1"):
        run_here(cluster, lambda: train(instep.transformers.Trainer, 2, 4), folder="other", env=ALONE)


class Centred(Annealed):
    def forward(self, inputs):
        loss = self.factor.item() * torch.nn.Linear.forward(self, inputs).square().mean()
        self.factor.lerp_(inputs.square().mean(), 0.5)
        return {"loss": loss}


def centre(kind, size, **options):
    settings = {"per_device_train_batch_size": size, "max_steps": 4, "learning_rate": 0.1, "optim": "sgd"}
    settings |= {"train_sampling_strategy": "sequential", "use_cpu": True, "save_strategy": "no"}
    arguments, rows = transformers.TrainingArguments(str(out()), **settings), [{"inputs": row} for row in ROWS]
    loss = kind(model := Centred(), arguments, train_dataset=rows, **options).train().training_loss
    return [loss, model.factor.item(), *model.weight.flatten().tolist()]


def centre_three_batches():
    log("end", numbers=centre(instep.transformers.Trainer, 2, global_batch=6))


def test_the_trainer_takes_a_buffers_mean_over_the_batches_and_not_over_the_workers(cluster, monkeypatch):
    ends = run_on_two(cluster, centre_three_batches)
    monkeypatch.setenv("LOCAL_RANK", ALONE["LOCAL_RANK"])
    assert [it.numbers for it in ends] == [pytest.approx(centre(transformers.Trainer, 6), abs=1e-5)] * 2
