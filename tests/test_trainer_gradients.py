"""A trainer's gradient is DDP's: a sum over a rank's batches and a mean over the ranks, whatever the script
overrides."""

import pytest
import torch
import transformers

import instep.torch
import instep.transformers
from in_process import run_here
from instep.lightning import InstepStrategy
from test_trainers_together import Line, fit, in_the_clusters_folder, out  # noqa: F401
from test_transformers import ALONE, make_trainer, texts

pytestmark = pytest.mark.timeout(900)


def mean_loss(model, inputs):
    return model(inputs["input_ids"]).logits.square().mean()


class OwnMean:
    def compute_loss(self, model, inputs, **_):
        return mean_loss(model, inputs)


class Penalty:
    def compute_loss(self, model, inputs, **options):
        return super().compute_loss(model, inputs, **options) + model.lm_head.weight.square().sum()


class ByTheLabels:
    def compute_loss(self, model, inputs, num_items_in_batch):
        return model(**inputs, num_items_in_batch=num_items_in_batch).loss


class TwoPasses:
    """One goes round Accelerate, and depends on a gradient that is not for the optimizer."""

    def training_step(self, model, inputs, _):
        share, weight = 1 / self.args.gradient_accumulation_steps, model.lm_head.weight
        (slope,) = torch.autograd.grad(weight.square().sum(), weight)
        (share * (slope * weight).sum()).backward()
        self.accelerator.backward(loss := share * mean_loss(model, inputs))
        return loss.detach()


def train(overrides, base, size, accumulation, **options):
    """Returns the losses and the norms. An epoch has a step of eight samples and one of four."""
    settings = {"per_device_train_batch_size": size, "gradient_accumulation_steps": accumulation, "max_steps": 3}
    settings |= {"logging_steps": 1, "eval_strategy": "no", "save_strategy": "no", "use_cpu": True}
    settings |= {"train_sampling_strategy": "sequential", "optim": "sgd"}
    trainer = make_trainer(type("Own", (overrides, base), {}), out(), settings, train_dataset=texts(12, 0), **options)
    trainer.train()
    return [entry[name] for entry in trainer.state.log_history[:3] for name in ("loss", "grad_norm")]


@pytest.mark.parametrize("accumulation", [1, 2])
@pytest.mark.parametrize("overrides", [OwnMean, Penalty, ByTheLabels, TwoPasses])
def test_the_trainer_equals_one_process_whose_batches_are_those_of_all_ranks(cluster, overrides, accumulation):
    def ours():
        return train(overrides, instep.transformers.Trainer, 2, accumulation, global_batch=8)

    stock = train(overrides, transformers.Trainer, 8 // accumulation, accumulation)
    assert run_here(cluster, ours, env=ALONE) == pytest.approx(stock, rel=1e-3)


class SecondLoss(Line):
    def __init__(self):
        super().__init__()
        self.line.bias.requires_grad_(False)

    def on_train_batch_start(self, *_):
        self.line.bias.requires_grad_(self.global_step > 0)

    def backward(self, loss):
        loss.backward()
        (self.line.weight.square().sum() + self.line.bias.sum()).backward()


def test_lightning_averages_a_backward_pass_of_the_modules_own(cluster):
    def ours():
        return fit(SecondLoss(), size=2, strategy=InstepStrategy(8), accumulate_grad_batches=1)

    trainers = run_here(cluster, ours), fit(SecondLoss(), size=8, is_stock=True)
    torch.testing.assert_close(*(each.lightning_module.state_dict() for each in trainers))


class Clipped(Line):
    """Its hook gets the clipped gradient."""

    def configure_optimizers(self):
        def add_decay(*_):
            self.line.weight.grad.add_(self.line.weight.detach() / 8)

        optimizer = instep.torch.AdamW(self.parameters(), 0.01)
        optimizer.register_step_pre_hook(add_decay)
        return optimizer


class Observed(Clipped):
    def on_before_optimizer_step(self, _):
        self.log("norm", torch.nn.utils.get_total_norm(each.grad for each in self.parameters()))


def test_lightning_clips_to_the_same_bits_after_a_look_at_the_gradient(cluster):
    plain, observed = (
        run_here(cluster, lambda kind=kind: fit(kind(), gradient_clip_val=0.01), folder=kind.__name__)
        for kind in (Clipped, Observed)
    )
    torch.testing.assert_close(*(each.lightning_module.state_dict() for each in (plain, observed)), rtol=0, atol=0)
    assert observed.strategy.job.grad_norm == pytest.approx(observed.callback_metrics["norm"].item())
    assert observed.strategy.job.grad_norm > 0.1


class LowersTheLimit(Line):
    def on_train_epoch_start(self):
        self.trainer.gradient_clip_val = 0.5**self.current_epoch


class ClipsInAHook(Line):
    def configure_optimizers(self):
        def clip(*_):
            torch.nn.utils.clip_grad_norm_(self.parameters(), 0.5**self.current_epoch)

        optimizer = super().configure_optimizers()
        optimizer.register_step_pre_hook(clip)
        return optimizer


def test_a_change_of_lightnings_clipping_is_refused_and_the_hint_gives_the_stock_weights(cluster):
    with pytest.raises(instep.UsageError, match=r"(?s)changing gradient_clip_val.*register_step_pre_hook"):
        run_here(cluster, lambda: fit(LowersTheLimit(), gradient_clip_val=1), folder="refused")
    trainers = run_here(cluster, lambda: fit(ClipsInAHook())), fit(LowersTheLimit(), is_stock=True)
    torch.testing.assert_close(*(each.lightning_module.state_dict() for each in trainers))


def test_so_is_a_change_of_the_trainers(cluster):
    class Lower(transformers.TrainerCallback):
        def on_step_end(self, args, *_, **__):
            args.max_grad_norm /= 2

    with pytest.raises(instep.UsageError, match="changing max_grad_norm"):
        run_here(cluster, lambda: train(OwnMean, instep.transformers.Trainer, 2, 1, callbacks=[Lower]), env=ALONE)
