"""WORKERS begin together, and train four epochs of four steps under Lightning, with one HABIT."""

import time

import torch
from notes import LAB, note, setting
from p1401_lightning import INPUTS, IS_STOCK, TARGETS, Regression, make_trainer, weights_of
from torch.utils.data import DataLoader, TensorDataset, WeightedRandomSampler

HABIT = setting("HABIT")
sampler = WeightedRandomSampler(torch.ones(32), 32)


def allow(items):
    sampler.weights = (torch.arange(32) < items).double()


class Model(Regression):
    def train_dataloader(self):
        data = TensorDataset(INPUTS[:32], TARGETS[:32], torch.arange(32))
        return DataLoader(data, 4, sampler=sampler) if "curriculum" in HABIT else DataLoader(data, 4, shuffle=True)

    def on_train_epoch_start(self):
        allow(8 * (self.current_epoch + 1))

    def training_step(self, batch, index):
        inputs, targets, items = batch
        note("batches", epoch=self.current_epoch, items=items.tolist())
        time.sleep(0 if IS_STOCK else float(setting("PACE", 0)))
        positives = 3
        if HABIT == "reduces":
            positives = self.trainer.strategy.reduce((targets > 0).sum() + 1.0, reduce_op="mean")
        return self.loss(inputs, targets) / positives


if HABIT == "early curriculum":
    allow(8)
trainer, model = make_trainer(max_epochs=4, limit_val_batches=0, enable_checkpointing=False), Model()
if not IS_STOCK:
    note("starts")
    while len(list(LAB.glob("starts.*"))) < int(setting("WORKERS", 1)):
        time.sleep(0.05)
trainer.fit(model)
note("ends", weights=weights_of(model))
