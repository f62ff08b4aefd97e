"""Trains 24 steps under Lightning, with a `LearningRateMonitor` and a `CSVLogger`.

The first writer to end a batch at the global step AT kills itself.
"""

import os
import signal
import time

import lightning
import torch
from lightning.pytorch.callbacks import LearningRateMonitor
from lightning.pytorch.loggers import CSVLogger
from torch.utils.data import DataLoader

from instep.lightning import InstepStrategy
from notes import LAB, flag, setting


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)

    def on_train_batch_end(self, *_):
        if self.global_step == int(setting("AT")) and self.trainer.is_global_zero and not flag("killed"):
            (LAB / "flag.killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)

    def training_step(self, inputs):
        time.sleep(0.1)
        loss = self.layer(inputs).square().mean()
        self.log("loss", loss)
        return loss

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), 0.05)
        return [optimizer], [{"scheduler": torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9), "interval": "step"}]


lightning.seed_everything(0)
trainer = lightning.Trainer(
    strategy=InstepStrategy(8),
    accelerator="cpu",
    max_epochs=6,
    enable_progress_bar=False,
    enable_checkpointing=False,
    log_every_n_steps=1,
    logger=CSVLogger(LAB / "logs", version=0),
    callbacks=[LearningRateMonitor("step")],
)
trainer.fit(Model(), DataLoader(torch.ones(32, 4), 4))
