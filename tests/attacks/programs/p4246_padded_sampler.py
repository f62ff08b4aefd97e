"""Trains two epochs under Lightning, with a sampler that draws DRAWS of 46 items, and notes each batch.

The first process to reach step KILL_AT is killed. With IN_ORDER, an epoch has that many items in their own order.
"""

import os
import signal

import lightning
import torch
from notes import LAB, flag, note, setting
from torch.utils.data import DataLoader, RandomSampler

from instep.data import Shards
from instep.lightning import InstepStrategy

INPUTS = torch.randn(46, 4, generator=torch.Generator().manual_seed(0))


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)

    def training_step(self, items):
        if self.global_step == int(setting("KILL_AT", -1)) and not flag("killed"):
            (LAB / "flag.killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        note("batches", step=self.global_step + 1, items=items.tolist())
        return self.layer(INPUTS[items]).square().mean()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.05)


lightning.seed_everything(0)
items = Shards([46], lambda _, start: range(start, 46))
sampler = RandomSampler(items, replacement=True, num_samples=int(setting("DRAWS")))
sampler = items.in_order(int(setting("IN_ORDER"))) if setting("IN_ORDER") else sampler
trainer = lightning.Trainer(
    strategy=InstepStrategy(),
    accelerator="cpu",
    max_epochs=2,
    enable_progress_bar=False,
    enable_checkpointing=False,
    logger=False,
)
trainer.fit(Model(), DataLoader(items, 4, sampler=sampler))
