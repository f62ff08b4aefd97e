"""WORKERS begin together, and train under Lightning with one batch of 16 in a step, and this LOSS."""

import time

import lightning
import torch
from notes import LAB, note, setting
from p1401_lightning import INPUTS, IS_STOCK, TARGETS, Regression, weights_of
from torch.nn import functional
from torch.utils.data import DataLoader, TensorDataset

from instep.lightning import InstepStrategy


class Model(Regression):
    def train_dataloader(self):
        return DataLoader(TensorDataset(INPUTS[:16], TARGETS[:16], torch.arange(16) >= 7), batch_size=16)

    def training_step(self, batch, index):
        inputs, targets, is_known = batch
        time.sleep(0 if IS_STOCK else 0.2)
        if setting("LOSS") == "simclr":
            views = functional.normalize(self.body(torch.cat([inputs, inputs.flip(1)])))
            scores = (views @ views.T / 0.1).masked_fill(torch.eye(len(views), dtype=torch.bool), -1e9)
            return functional.cross_entropy(scores, torch.arange(len(views)).roll(len(inputs)))
        if setting("LOSS") == "masked":
            return self.loss(inputs[is_known], targets[is_known])
        return self.loss(inputs, targets)


strategy, model = "auto" if IS_STOCK else InstepStrategy(), Model()
trainer = lightning.Trainer(accelerator="cpu", strategy=strategy, max_epochs=40, limit_val_batches=0, barebones=True)
if not IS_STOCK:
    note("starts")
    while len(list(LAB.glob("starts.*"))) < int(setting("WORKERS")):
        time.sleep(0.05)
trainer.fit(model)
note("ends", weights=weights_of(model))
