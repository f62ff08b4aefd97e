"""Trains EPOCHS epochs of four steps under Lightning, with one HABIT. The worker is killed once in step DIES_IN."""

import datetime
import random
import time

import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from notes import LAB, note, setting
from p1401_lightning import INPUTS, TARGETS, Regression, die_once, make_trainer
from torch.utils.data import DataLoader, Sampler, TensorDataset

HABIT, FOLDER = setting("HABIT"), LAB / setting("FOLDER", "out")


class Shuffler(Sampler):
    def __init__(self):
        self.indices = list(range(32))

    def __len__(self):
        return len(self.indices)

    def __iter__(self):
        indices = self.indices if HABIT == "shuffles in place" else list(self.indices)
        random.shuffle(indices)
        return iter(indices)


class Model(Regression):
    def __init__(self):
        super().__init__()
        self.register_buffer("temperature", torch.ones(()))

    def train_dataloader(self):
        data = TensorDataset(INPUTS[:32], TARGETS[:32], torch.arange(32))
        return DataLoader(data, batch_size=4, sampler=Shuffler() if HABIT.startswith("shuffles") else None)

    def on_train_epoch_start(self):
        if HABIT == "anneals":
            self.temperature.mul_(0.5)

    def on_train_batch_start(self, *_):
        step = self.global_step + 1
        if step == int(setting("DIES_IN", 0)):
            self.trainer.strategy.job.flush()
            die_once()
        if 0 < int(setting("WAITS_IN", 0)) <= step:
            note("waits")
            time.sleep(2)
        if HABIT == "saves by time" and step in (3, 6):
            time.sleep(3)

    def training_step(self, batch, index):
        note("batches", step=self.global_step + 1, index=index, items=batch[2].tolist())
        return self.loss(*batch[:2]) * self.temperature


options = {"enable_checkpointing": False}
if HABIT == "saves by time":
    options = {"callbacks": [ModelCheckpoint(FOLDER, train_time_interval=datetime.timedelta(seconds=5))]}
if HABIT == "default folders":
    options = {"logger": CSVLogger(FOLDER), "log_every_n_steps": 1}
trainer, model = make_trainer(max_epochs=int(setting("EPOCHS", 4)), num_sanity_val_steps=0, **options), Model()
trainer.fit(model)
note("ends", temperature=model.temperature.item(), best=getattr(trainer.checkpoint_callback, "best_model_path", None))
