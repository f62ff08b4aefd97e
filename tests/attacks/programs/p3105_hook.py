"""Trains three epochs under Lightning. Each epoch's first hook shuffles the data set with DRAWS, "torch" or "numpy"."""

import numpy as np
import torch
from notes import note, setting
from p1401_lightning import INPUTS, TARGETS, Regression, make_trainer
from torch.utils.data import DataLoader, Subset, TensorDataset

data = Subset(TensorDataset(INPUTS, TARGETS, torch.arange(48)), list(range(48)))
permutation = torch.randperm if setting("DRAWS") == "torch" else np.random.permutation


class Model(Regression):
    def train_dataloader(self):
        return DataLoader(data, 4)

    def on_train_epoch_start(self):
        data.indices = permutation(48).tolist()

    def training_step(self, batch, index):
        note("batches", epoch=self.current_epoch, items=batch[2].tolist())
        return self.loss(*batch[:2])


make_trainer(max_epochs=3, limit_val_batches=0, enable_checkpointing=False).fit(Model())
