"""Trains under Lightning. HABITS lists what the module does besides, and BATCH is the step's samples.

`on_after_backward` averages a square matrix with SIZE rows.
"""

import lightning
import torch
from notes import note, setting
from p1401_lightning import INPUTS, TARGETS, Regression
from torch.utils.data import DataLoader, TensorDataset

from instep.lightning import InstepStrategy

HABITS = setting("HABITS").split()


class Model(Regression):
    samples = 0

    def train_dataloader(self):
        options = {"num_workers": int("reads" in HABITS), "persistent_workers": "persists" in HABITS}
        return DataLoader(TensorDataset(INPUTS, TARGETS), 4, shuffle=True, **options)

    def on_train_start(self):
        if "reads" in HABITS:
            note("reads", samples=sum(len(targets) for _, targets in self.trainer.train_dataloader))

    def training_step(self, batch, index):
        note("steps", step=self.global_step)
        loss = self.loss(*batch)
        if "agrees" in HABITS:
            assert self.trainer.strategy.reduce_boolean_decision(bool(loss.isfinite()))
        self.samples += len(batch[0])
        if "logs" in HABITS:
            self.log("samples", float(len(batch[0])), on_step=False, on_epoch=True, reduce_fx="sum")
        return loss

    def on_after_backward(self):
        if "norms" in HABITS:
            self.trainer.strategy.reduce(self.head.weight.grad.norm())
        if size := int(setting("SIZE", 0)):
            self.trainer.strategy.reduce(torch.randn(size, size))

    def on_train_end(self):
        if "logs" in HABITS:
            note("totals", total=self.trainer.callback_metrics["samples"].item())
        if "end" in HABITS:
            note("totals", total=self.trainer.strategy.reduce(torch.tensor(self.samples), reduce_op="sum").item())


strategy = InstepStrategy(int(setting("BATCH", 8)), local=["samples"])
options = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
lightning.Trainer(accelerator="cpu", strategy=strategy, max_epochs=1, limit_val_batches=0, **options).fit(Model())
