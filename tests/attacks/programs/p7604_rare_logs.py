"""Trains 4 epochs under Lightning. A worker that has had an outlier in an epoch gives their count to the logger.

With TRIGGER, one row is an outlier, and otherwise all are.
"""

import time

import lightning
import torch
from lightning.pytorch.loggers import CSVLogger

from instep.lightning import InstepStrategy
from notes import LAB, note, setting

outliers = []


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)

    def on_train_epoch_start(self):
        outliers.clear()
        note("epochs", epoch=self.current_epoch)

    def training_step(self, batch, _):
        time.sleep(0.02)
        outliers.extend(it for it in batch[:, 0].tolist() if it > 9)
        return self.layer(batch).square().mean()

    def on_train_epoch_end(self):
        if outliers:
            self.logger.log_metrics({"outliers": len(outliers)}, step=self.global_step)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1e-3)


lightning.seed_everything(0)
rows = torch.randn(16, 4)
rows[7 if setting("TRIGGER") == "True" else slice(None), 0] = 10
quiet = {"enable_checkpointing": False, "enable_progress_bar": False, "enable_model_summary": False}
strategy = InstepStrategy(global_batch=8)
trainer = lightning.Trainer(strategy=strategy, accelerator="cpu", max_epochs=4, logger=CSVLogger(LAB), **quiet)
trainer.fit(Model(), torch.utils.data.DataLoader(rows, 4))
