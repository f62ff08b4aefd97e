"""Trains and then tests under Lightning. The script adds up the workers' counts of test samples, as DDP needs it to.

With LOGS=1, `self.log` does that, and otherwise `strategy.reduce`, in the line after `trainer.test`.
"""

import lightning
import torch
from notes import note, setting
from p1401_lightning import INPUTS, TARGETS, Regression
from torch.utils.data import DataLoader, TensorDataset

from instep.lightning import InstepStrategy


class Model(Regression):
    tested = 0

    def training_step(self, batch, index):
        return self.loss(*batch)

    def test_step(self, batch, index):
        self.tested += len(batch[0])
        self.log("tested", float(len(batch[0])), reduce_fx="sum", sync_dist=True)


options = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "limit_val_batches": 0}
options |= {"strategy": "ddp", "devices": 2} if setting("STOCK", 0) else {"strategy": InstepStrategy(8)}
trainer, model, data = (
    lightning.Trainer(accelerator="cpu", max_epochs=1, **options),
    Model(),
    TensorDataset(INPUTS, TARGETS),
)
trainer.fit(model, DataLoader(data, 4, shuffle=True))
trainer.test(model, DataLoader(data, 4))
if setting("LOGS") == "1":
    note("totals", total=trainer.callback_metrics["tested"].item())
else:
    note("totals", total=trainer.strategy.reduce(torch.tensor(model.tested), reduce_op="sum").item())
