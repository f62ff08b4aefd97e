"""Trains four epochs of four steps under Lightning, with the habit that HABIT names, and notes the weights and items.

The first process to reach step AT sends itself SIGNAL.
"""

import os
import signal
import time

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.utilities import rank_zero_only
from notes import LAB, NAME, flag, note, setting
from torch.utils.data import DataLoader, DistributedSampler, SubsetRandomSampler

from instep.data import Shards
from instep.lightning import InstepStrategy

HABIT, OUT = setting("HABIT"), LAB / f"{NAME}-out"
INPUTS = torch.randn(48, 4, generator=torch.Generator().manual_seed(0))
trained = set()


class Tuned(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.backbone = torch.nn.Sequential(torch.nn.Linear(4, 8), torch.nn.Dropout(0.5))
        self.head = torch.nn.Linear(8, 1)
        self.backbone.train(not HABIT.startswith("train in"))

    def on_fit_start(self):
        if HABIT == "train in on_fit_start":
            self.backbone.train()

    def on_train_start(self):
        if HABIT == "train in on_train_start":
            self.backbone.train()

    def forward(self, items):
        return (self.head(self.backbone(INPUTS[items])) - INPUTS[items].sum(1, keepdim=True)).square().mean()

    def training_step(self, items):
        if self.global_step == int(setting("AT", -1)) and not flag("signalled"):
            (LAB / "flag.signalled").touch()
            os.kill(os.getpid(), getattr(signal, setting("SIGNAL")))
        trained.update(items.tolist())
        self.log("loss", loss := self(items))
        self.log("tokens", float(INPUTS[items].numel()))
        return loss

    def validation_step(self, items):
        overfitting = 100 * (self.current_epoch > 1)
        self.log("baseline", self(items) + overfitting)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.05)

    def train_dataloader(self):
        items, sampler = range(32), None
        if HABIT == "distributed sampler":
            sampler = DistributedSampler(items, self.trainer.world_size, self.trainer.global_rank)
        if HABIT == "hold out of a list":
            items, sampler = range(48), SubsetRandomSampler(range(16, 48))
        if HABIT == "hold out of shards":
            items = Shards([48], lambda _, start: range(start, 48), shuffle=False)
            sampler = SubsetRandomSampler(range(16, 48))
        return DataLoader(items, 4, sampler=sampler)


class SaveBest(lightning.Callback):
    """As one that calls `save_pretrained`."""

    best = float("inf")

    def on_validation_end(self, trainer, module):
        if (loss := trainer.callback_metrics["baseline"].item()) < self.best:
            self.best = loss
            if trainer.is_global_zero:
                torch.save({"step": trainer.global_step, "weights": module.state_dict()}, LAB / f"{NAME}-best.pt")

    def state_dict(self):
        return {"best": self.best}

    def load_state_dict(self, state):
        self.best = state["best"]


class Describe(lightning.Callback):
    def __init__(self, hook):
        setattr(self, hook, self.describe)

    def describe(self, trainer, module):
        trainer.logger.log_hyperparams({"revision": "abc"})
        rank_zero_only((LAB / f"{NAME}-config.txt").write_text)(repr(module))


lightning.seed_everything(0)
module = Tuned()
trainer = lightning.Trainer(
    strategy="auto" if setting("STOCK") else InstepStrategy(),
    accelerator="cpu",
    max_epochs=4,
    num_sanity_val_steps=int(setting("SANITY_STEPS", 2)),
    accumulate_grad_batches=int(setting("BATCHES", 2)),
    log_every_n_steps=1,
    enable_progress_bar=False,
    logger=CSVLogger(OUT, name="logs", version=0),
    callbacks=[ModelCheckpoint(OUT, every_n_epochs=2, save_last=True, save_on_exception=HABIT == "save on exception")],
)
if HABIT == "save the best":
    trainer.callbacks.append(SaveBest())
if HABIT.startswith("describe in"):
    trainer.callbacks.append(Describe(HABIT.split()[-1]))
if HABIT == "validate first":
    trainer.validate(module, DataLoader(range(32, 48), 4))
    note("validations")
    while setting("LOCAL_RANK") == setting("LATE_RANK") and not flag("join"):
        time.sleep(0.05)
trainer.fit(module, val_dataloaders=DataLoader(range(32, 48), 4) if HABIT == "save the best" else None)
note("results", weights=torch.nn.utils.parameters_to_vector(module.parameters()).tolist(), items=sorted(trained))
