"""Trains eight steps under Lightning. The loss warms up by the samples that `strategy.reduce` has counted with OP."""

import lightning
import torch
from notes import note, setting
from p1401_lightning import INPUTS, IS_STOCK, TARGETS, Regression, weights_of
from torch.utils.data import DataLoader, TensorDataset

from instep.lightning import InstepStrategy


class Model(Regression):
    def train_dataloader(self):
        return DataLoader(TensorDataset(INPUTS[:32], TARGETS[:32]), 4, shuffle=True)

    def training_step(self, batch, index):
        count = torch.tensor(float(len(batch[0])))
        if setting("OP"):
            count = self.trainer.strategy.reduce(count, reduce_op=setting("OP"))
        note("counts", count=count.item())
        return self.loss(*batch) * min(1, (self.global_step + 1) * count / 64)


model = Model()
options = {"strategy": "ddp", "devices": 2} if IS_STOCK else {"strategy": InstepStrategy(global_batch=8)}
options |= {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
lightning.Trainer(accelerator="cpu", max_epochs=2, limit_val_batches=0, **options).fit(model)
note("ends", weights=weights_of(model))
