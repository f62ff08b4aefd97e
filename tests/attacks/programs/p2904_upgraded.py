"""Trains EPOCHS epochs of four steps under Lightning, with one HABIT. Each step is a single batch.

With OPENS=1 it opens its loader once, as 0.2.0 did.
"""

import random

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from notes import LAB, note, setting
from p1401_lightning import INPUTS, TARGETS, Regression, weights_of
from torch.utils.data import DataLoader, Sampler, TensorDataset

from instep.lightning import InstepStrategy

HABIT, OUTSIDE = setting("HABIT"), random.Random(0)


class Shuffler(Sampler):
    def __init__(self):
        self.own = random.Random(0)

    def __len__(self):
        return 32

    def __iter__(self):
        return iter((OUTSIDE if HABIT == "outside" else self.own).sample(range(32), 32))


class Model(Regression):
    def __init__(self):
        super().__init__()
        if HABIT == "frozen":
            self.body = torch.nn.Sequential(self.body, torch.nn.BatchNorm1d(8).eval())

    def train_dataloader(self):
        data = TensorDataset(INPUTS[:32], TARGETS[:32])
        loader = DataLoader(data, batch_size=8, sampler=Shuffler(), num_workers=int(HABIT == "process"))
        if setting("OPENS") == "1":
            next(iter(loader))
        return loader

    def training_step(self, batch):
        return self.loss(*batch) * (4 if HABIT == "factor" else 1)


saves = ModelCheckpoint(LAB / setting("FOLDER"), "best", save_last=True)
options = {"enable_progress_bar": False, "logger": False, "limit_val_batches": 0, "callbacks": [saves]}
trainer = lightning.Trainer(accelerator="cpu", strategy=InstepStrategy(), max_epochs=int(setting("EPOCHS")), **options)
trainer.fit(model := Model())
note("ends", weights=weights_of(model))
