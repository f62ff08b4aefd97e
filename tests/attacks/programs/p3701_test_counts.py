"""Trains and then tests under Lightning. The script adds up the workers' counts of test samples, as DDP needs it to.

With IN_HOOK=1, `on_test_epoch_end` does that, and otherwise the line after `trainer.test`.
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

    def on_test_epoch_end(self):
        if setting("IN_HOOK") == "1":
            self.note_total()

    def note_total(self):
        note("totals", total=self.trainer.strategy.reduce(torch.tensor(self.tested), reduce_op="sum").item())


options = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "limit_val_batches": 0}
options |= {"strategy": "ddp", "devices": 2} if setting("STOCK", 0) else {"strategy": InstepStrategy(8)}
trainer, model, data = (
    lightning.Trainer(accelerator="cpu", max_epochs=1, **options),
    Model(),
    TensorDataset(INPUTS, TARGETS),
)
trainer.fit(model, DataLoader(data, 4, shuffle=True))
trainer.test(model, DataLoader(data, 4))
if setting("IN_HOOK") != "1":
    model.note_total()
