"""Trains three steps of BATCH samples under Lightning. `on_train_batch_end` averages METRICS numbers, one at a time.

After `fit`, the workers add up their counts of samples, and all take one worker's process id.
With LOGS=1, `self.log` takes the place of `strategy.reduce`.
"""

import os
import time

import lightning
import torch
from notes import note, setting
from p1401_lightning import INPUTS, TARGETS, Regression
from torch.utils.data import DataLoader, TensorDataset

from instep.lightning import InstepStrategy

LOGS = setting("LOGS") == "1"


class Model(Regression):
    samples = 0

    def training_step(self, batch, index):
        self.samples += len(batch[0])
        self.log("samples", float(len(batch[0])), on_step=False, on_epoch=True, reduce_fx="sum")
        return self.loss(*batch)

    def on_train_batch_end(self, outputs, *_):
        began = time.monotonic()
        for index in range(int(setting("METRICS"))):
            if LOGS:
                self.log(f"loss {index}", outputs["loss"], sync_dist=True)
            else:
                self.trainer.strategy.reduce(outputs["loss"])
        note("waits", step=self.global_step, seconds=round(time.monotonic() - began))


strategy, model = InstepStrategy(int(setting("BATCH")), local=["samples"]), Model()
options = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "limit_val_batches": 0}
trainer = lightning.Trainer(accelerator="cpu", strategy=strategy, max_steps=3, **options)
trainer.fit(model, DataLoader(TensorDataset(INPUTS, TARGETS), 2, shuffle=True))
total = trainer.callback_metrics["samples"] if LOGS else strategy.reduce(torch.tensor(model.samples), reduce_op="sum")
note("ends", total=total.item(), chosen=strategy.broadcast(os.getpid()))
