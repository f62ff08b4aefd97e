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
        return loss

    def validation_step(self, items):
        self.log("baseline", self(items))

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


lightning.seed_everything(0)
module = Tuned()
trainer = lightning.Trainer(
    strategy="auto" if setting("STOCK") else InstepStrategy(),
    accelerator="cpu",
    max_epochs=4,
    accumulate_grad_batches=2,
    log_every_n_steps=1,
    enable_progress_bar=False,
    logger=CSVLogger(OUT, name="logs", version=0),
    callbacks=[ModelCheckpoint(OUT, every_n_epochs=2, save_last=True, save_on_exception=HABIT == "save on exception")],
)
if HABIT == "validate first":
    trainer.validate(module, DataLoader(range(32, 48), 4))
    note("validations")
    while setting("LOCAL_RANK") == setting("LATE_RANK") and not flag("join"):
        time.sleep(0.05)
trainer.fit(module)
note("results", weights=torch.nn.utils.parameters_to_vector(module.parameters()).tolist(), items=sorted(trained))
