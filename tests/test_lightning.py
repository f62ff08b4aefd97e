"""`instep.lightning.InstepStrategy` against Lightning on a single device."""

import contextlib
import csv
import os
from pathlib import Path
from unittest import mock

import lightning
import pytest
import torch
import torchmetrics
from lightning.pytorch.callbacks import EarlyStopping, LearningRateMonitor, ModelCheckpoint, StochasticWeightAveraging
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.utilities import rank_zero_only
from torch import nn
from torch.utils.data import DataLoader, DistributedSampler

import instep
from harness import log
from in_process import Killed, run_here
from instep.lightning import InstepStrategy
from through_faults import meet_faults, run_through_faults

FAULTS = 4, 10, 20


def stock_ddp():
    """Its port is above those that the system hands out. Lightning's own choice may be gone once its ranks are up."""
    return mock.patch.dict(os.environ, GLOO_SOCKET_IFNAME="lo", MASTER_PORT=str(61_000 + os.getpid() % 4_000))


@pytest.fixture(autouse=True)
def as_rank_zero(monkeypatch):
    monkeypatch.setattr(rank_zero_only, "rank", 0)


class Regression(lightning.LightningModule):
    def __init__(self, interval="step"):
        super().__init__()
        torch.manual_seed(0)
        self.net = nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 1))
        self.interval = interval

    def loss(self, batch):
        return (self.net(batch) - batch.prod(1, keepdim=True)).square().mean()

    def training_step(self, batch, batch_idx):
        loss = self.loss(batch) * (1 + batch_idx % 3 + self.current_epoch)
        self.log("loss", loss, on_step=False, on_epoch=True)
        self.log("samples", float(len(batch)), on_step=False, on_epoch=True, reduce_fx="sum")
        self.log("global_step", float(self.global_step), prog_bar=True)
        return loss

    def validation_step(self, batch, _):
        self.log_dict({"val_loss": self.loss(batch), "constant": 1.0})

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), 0.02)
        steps = self.trainer.estimated_stepping_batches if self.interval == "step" else 5
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, steps)
        return [optimizer], [{"scheduler": scheduler, "interval": self.interval}]


def fit(module, folder, callbacks=(), **options):
    data = torch.randn(72, 4, generator=torch.Generator().manual_seed(0))
    # Lightning puts this sampler in the place of `shuffle=True` under DDP.
    order = {"shuffle": True} if "strategy" in options else {"sampler": DistributedSampler(data[:61], 1, 0)}
    options = {
        "max_epochs": 3,
        "accumulate_grad_batches": 4,
        "gradient_clip_val": 0.5,
        "log_every_n_steps": 3,
    } | options
    callbacks = [ModelCheckpoint(monitor="val_loss", save_top_k=2, enable_version_counter=False), *callbacks]
    trainer = lightning.Trainer(logger=CSVLogger(folder), callbacks=callbacks, **options)
    trainer.fit(module, DataLoader(data[:61], 2, **order), DataLoader(data[61:], 3))
    trainer.save_checkpoint(folder / "final.ckpt")
    return trainer


def logged(folder):
    with open(folder / "lightning_logs/version_0/metrics.csv") as file:
        return {(row["step"], name): float(text) for row in csv.DictReader(file) for name, text in row.items() if text}


def check_same_results(ours, stock):
    found, wanted = (torch.load(folder / "final.ckpt") for folder in (ours, stock))
    torch.testing.assert_close(found["state_dict"], wanted["state_dict"], atol=1e-4, rtol=0)
    assert (found["global_step"], found["epoch"]) == (wanted["global_step"], wanted["epoch"])
    files = [sorted(str(path.relative_to(folder)) for path in folder.rglob("*")) for folder in (ours, stock)]
    assert files[0] == files[1]
    assert logged(ours) == pytest.approx(logged(stock), rel=1e-3)


class Measured(Regression):
    """It uses torchmetrics in each common way, and logs with each reduction."""

    def __init__(self):
        super().__init__()
        self.error, self.largest, self.total = (
            torchmetrics.R2Score(),
            torchmetrics.MaxMetric(),
            torchmetrics.SumMetric(),
        )
        self.signs = torchmetrics.MetricCollection([torchmetrics.Precision("binary"), torchmetrics.Recall("binary")])
        self.accuracy, self.least = torchmetrics.Accuracy("binary"), torchmetrics.MinMetric()
        self.curve = torchmetrics.AUROC("binary")

    def training_step(self, batch, batch_idx):
        self.error.update(self.net(batch)[:, 0], batch.prod(1))
        self.signs.update(batch[:, 0] > 0, batch[:, 1] > 0)
        self.accuracy(batch[:, 2] > 0, batch[:, 3] > 0)
        for metric in self.largest, self.least, self.total:
            metric.update(batch + self.current_epoch)
        self.log_dict({"r2": self.error, "max": self.largest, "min": self.least}, on_step=False, on_epoch=True)
        self.log("accuracy", self.accuracy, on_epoch=True)
        self.log("high", batch.sum(), reduce_fx="max", on_epoch=True, on_step=False)
        self.log("low", batch.sum(), reduce_fx="min", on_epoch=True, on_step=False)
        return super().training_step(batch, batch_idx)

    def on_before_backward(self, _):
        self.log("batches", 1.0, on_step=False, on_epoch=True, reduce_fx="sum")

    def on_train_epoch_end(self):
        self.log_dict(self.signs.compute() | {"never_reset": self.total.compute()})
        self.signs.reset()

    def validation_step(self, batch, index):
        self.curve.update(batch[:, 0].sigmoid(), batch[:, 1] > 0)
        self.log("val_auroc", self.curve)
        super().validation_step(batch, index)


class OnOneDevice(Measured):
    """Its four batches in a step are those of four ranks, which have one `batch_idx` and one accuracy."""

    def training_step(self, batch, batch_idx):
        self.batches = [*self.batches, batch] if batch_idx % 4 else [batch]
        loss, rows = super().training_step(batch, batch_idx // 4), torch.cat(self.batches) > 0
        self.trainer._results["training_step.accuracy"]._forward_cache = (rows[:, 2] == rows[:, 3]).float().mean()
        # Only three ranks have a batch in an epoch's last step.
        return loss * 4 / 3 if batch_idx >= 28 else loss


def fit_through_faults():
    class Faulty(Measured):
        def on_train_batch_start(self, *_):
            # The first to be killed is the one that logs and saves.
            if self.trainer.is_global_zero or self.global_step + 1 != FAULTS[0]:
                meet_faults(self.global_step + 1, FAULTS, self.trainer.strategy.job.excuse)

    log("joining")
    folder = Path(os.environ["HARNESS_DIR"], "ours")
    trainer = fit(Faulty(), folder, [LearningRateMonitor()], strategy=InstepStrategy(8), accumulate_grad_batches=1)
    log("end", is_writer=trainer.is_global_zero, best=Path(trainer.checkpoint_callback.best_model_path).name)


@pytest.mark.timeout(900)
def test_a_run_with_faults_equals_that_on_a_single_device(cluster):
    run_through_faults(cluster, fit_through_faults, {}, FAULTS)
    stock = fit(OnOneDevice(), cluster.dir / "stock", [LearningRateMonitor()])
    check_same_results(cluster.dir / "ours", cluster.dir / "stock")
    best = Path(stock.checkpoint_callback.best_model_path).name
    assert sorted((it.is_writer, it.best) for it in cluster.events("end")) == [(False, best), (True, best)]


class Counting(Measured):
    killed_after = None

    def setup(self, stage):
        """Spawned ranks would share this tensor's memory."""
        self.total.sum_value = self.total.sum_value.clone()

    def training_step(self, batch, batch_idx):
        trainer = self.trainer
        self.log("index", float(batch_idx), on_step=False, on_epoch=True)
        counts = trainer.num_training_batches, len(trainer.train_dataloader), trainer.accumulate_grad_batches
        self.log_dict({f"count {index}": float(count) for index, count in enumerate(counts)})
        return super().training_step(batch, batch_idx)

    def log(self, name, value, **options):
        """DDP needs `sync_dist`, and its ranks' batches have other rows than the job's, and a part of a validation."""
        if name not in ("high", "low", "accuracy", "val_auroc"):
            super().log(name, float(self.global_step) if name == "val_loss" else value, **options | {"sync_dist": True})

    def on_train_batch_start(self, *_):
        if self.global_step == self.killed_after:
            self.trainer.strategy.job.flush()
            raise Killed


@pytest.mark.timeout(900)
def test_batches_are_counted_and_metrics_reduced_as_under_ddp(cluster):
    def run(name, strategy, killed_after=None, **options):
        module = Counting()
        module.killed_after = killed_after
        options |= {"accumulate_grad_batches": 2, "limit_train_batches": 11, "val_check_interval": 4}
        fit(module, cluster.dir / name, strategy=strategy, log_every_n_steps=1, enable_progress_bar=False, **options)

    with stock_ddp():
        run("stock", "ddp_spawn", devices=2)
    # The restart is at the end of an epoch, so the new process logs metrics that it has never updated.
    for killed_after in 6, None:
        run_here(cluster, lambda step=killed_after: run("ours", InstepStrategy(8), step))
    assert logged(cluster.dir / "ours") == pytest.approx(logged(cluster.dir / "stock"), rel=1e-3)
    ours, stock = (torch.load(cluster.dir / name / "final.ckpt")["state_dict"] for name in ("ours", "stock"))
    torch.testing.assert_close(ours, stock, atol=1e-4, rtol=0)


class Hooked(lightning.LightningModule):
    """Each hook around a batch logs values that depend on the batch."""

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.ones(1))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.001)

    def log_rows(self, hook):
        value = self.rows.square().mean() * self.weight.detach()
        self.log(f"{hook} mean", value, on_step=True, on_epoch=True, sync_dist=True)
        # After the step, any other reduction is refused.
        if hook != "end":
            self.log(f"{hook} sum", value, reduce_fx="sum", sync_dist=True)
            self.log(f"{hook} max", self.rows.max(), reduce_fx="max", on_step=False, on_epoch=True, sync_dist=True)
        if self.trainer.is_global_zero:
            self.log(f"{hook} weight", self.weight.item(), on_epoch=True, rank_zero_only=True)

    def on_train_batch_start(self, batch, _):
        Hooked.rows = batch
        self.log_rows("start")

    def training_step(self, batch, _):
        return (self.weight * batch).mean()

    def on_after_backward(self):
        self.log_rows("backward")

    def on_before_optimizer_step(self, _):
        self.log("gradient", self.weight.grad.item(), reduce_fx="sum", on_epoch=True)

    def on_train_batch_end(self, *_):
        self.log_rows("end")


def fit_with_hooks(folder, module=None, **options):
    class Uneven(Hooked):
        def training_step(self, batch, index):
            """DDP can't reduce what only some ranks log."""
            for row in batch[batch % 5 == 0]:
                self.log(f"row {row:.0f}", row, on_step=False, on_epoch=True)
            return super().training_step(batch, index)

    options = options or {"strategy": InstepStrategy(4)}
    quiet = {"enable_checkpointing": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(logger=CSVLogger(folder), max_epochs=2, log_every_n_steps=1, **quiet, **options)
    trainer.fit(module or Uneven(), DataLoader(torch.arange(24.0), 2, shuffle=True))


@pytest.mark.timeout(900)
def test_the_hooks_around_a_batch_log_as_under_ddp(cluster):
    # The third worker has no batch.
    host = cluster.host(fit_with_hooks, 3, {"folder": str(cluster.dir / "ours")}, min_workers=3)
    with stock_ddp():
        fit_with_hooks(cluster.dir / "stock", Hooked(), strategy="ddp_spawn", devices=2)
    cluster.finish(host, timeout=800)
    rows = {(step, f"row {row}"): row for step in ("5", "11") for row in range(0, 24, 5)}
    assert logged(cluster.dir / "ours") == pytest.approx(logged(cluster.dir / "stock") | rows, rel=1e-5)


@pytest.mark.parametrize(
    ("hook", "use", "message"),
    [
        ("on_after_backward", lambda it: it.curve(torch.rand(2), torch.arange(2)), r"self.curve \(BinaryAUROC\)"),
        ("on_train_batch_end", lambda it: it.total(1), "self.total .* in on_train_batch_end"),
        ("on_after_backward", lambda it: it.global_step and it.total.reset(), "resetting self.total"),
        ("on_train_epoch_end", lambda it: it.all_gather(torch.ones(1)), "all_gather outside an evaluation"),
    ],
)
def test_a_metric_that_would_see_one_workers_data_is_refused(cluster, hook, use, message):
    module = type("Module", (Measured,), {hook: lambda self, *_: use(self)})()
    with pytest.raises(instep.UsageError, match=message):
        run_here(cluster, lambda: fit(module, cluster.dir, strategy=InstepStrategy()))


class Observed(Regression):
    killed_after = None

    def on_before_optimizer_step(self, optimizer):
        self.log("largest", max(each.grad.abs().max() for each in self.parameters()))

    def on_train_batch_start(self, *_):
        if self.global_step == self.killed_after:
            self.trainer.strategy.job.flush()
            raise Killed


def test_early_stopping_and_an_epochs_schedule_go_on_through_a_restart(cluster):
    def run(name, killed_after=None, **options):
        module = Observed("epoch")
        module.killed_after = killed_after
        options |= {"max_epochs": 9, "gradient_clip_algorithm": "value"}
        return fit(module, cluster.dir / name, [EarlyStopping("constant", patience=3)], **options).global_step

    assert run("stock") == 32
    assert run_here(cluster, lambda: run("ours", 20, strategy=InstepStrategy())) is None
    assert run_here(cluster, lambda: run("ours", strategy=InstepStrategy())) == 32
    check_same_results(cluster.dir / "ours", cluster.dir / "stock")


@pytest.mark.parametrize(("skipped", "is_whole"), [("18:28", True), ("19:28", False)])
def test_a_fork_skips_whole_batches_or_is_refused(cluster, skipped, is_whole):
    class Recording(Regression):
        def training_step(self, batch, _):
            batches.append(batch[:, 0].int().tolist())
            return self.loss(batch / 100)

        def on_before_zero_grad(self, _):
            assert self.net[0].weight.grad is None, "an earlier batch of this step would be dropped"

    def run(steps):
        options = {"logger": False, "enable_checkpointing": False, "limit_val_batches": 0}
        trainer = lightning.Trainer(strategy=InstepStrategy(8), max_steps=steps, **options)
        trainer.fit(Recording("epoch"), DataLoader(torch.arange(100.0)[:, None].expand(-1, 4), 2))

    batches = []
    run_here(cluster, lambda: run(2))
    places = ["--from", cluster.dir / "job", "--dir", cluster.dir / "fork"]
    assert cluster.command("fork", *places, "--step", 2, "--skip-samples", skipped).returncode == 0
    with contextlib.nullcontext() if is_whole else pytest.raises(instep.UsageError, match="between multiples of 2"):
        run_here(cluster, lambda: run(5), folder="fork")
    assert batches == [[n, n + 1] for n in range(0, 50 if is_whole else 16, 2) if not 18 <= n < 28]


class Manual(Regression):
    automatic_optimization = False


class OnPlateau(Regression):
    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters())
        return [optimizer], [{"scheduler": torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer), "monitor": "loss"}]


@pytest.mark.parametrize(
    ("name", "kind", "options"),
    [
        ("manual optimization", Manual, {"gradient_clip_val": None, "accumulate_grad_batches": 1}),
        ("ReduceLROnPlateau", OnPlateau, {}),
        ("StochasticWeightAveraging", Regression, {"callbacks": [StochasticWeightAveraging(0.1)]}),
        ("reload_dataloaders_every_n_epochs", Regression, {"reload_dataloaders_every_n_epochs": 1}),
    ],
)
def test_what_cannot_be_supported_is_refused_by_name(tmp_path, name, kind, options):
    with pytest.raises(instep.UsageError, match=name):
        fit(kind(), tmp_path, strategy=InstepStrategy(), **options)
