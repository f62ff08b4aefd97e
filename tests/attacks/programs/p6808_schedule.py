"""Lightning takes 40 steps of 16 on a mix of pages and books that has only pages before position 800.

`LIMIT` is `limit_train_batches`.
"""

import lightning
import torch
from torch.utils.data import DataLoader

from instep.lightning import InstepStrategy
from notes import note, setting
from p6808_mix import data


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)

    def training_step(self, batch, _):
        note("items", items=batch.tolist())
        return self.layer(batch[:, None] / 1e4).square().mean()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.01)


quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
limit = int(setting("LIMIT", 0)) or None
trainer = lightning.Trainer(strategy=InstepStrategy(), max_steps=40, limit_train_batches=limit, **quiet)
trainer.fit(Model(), DataLoader(data, batch_size=16))
