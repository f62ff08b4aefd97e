"""Trains three epochs under Lightning, with two batches in a step, and notes its best checkpoint.

The first process to reach step AT sends itself SIGNAL. With HELD_OUT, a sampler leaves out so many of the 64 items.
With IN_ORDER, an epoch has that many in their own order.
"""

import os
import signal

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from notes import LAB, flag, note, setting
from torch.utils.data import DataLoader, SubsetRandomSampler

from instep.data import Shards
from instep.lightning import InstepStrategy

INPUTS = torch.randn(64, 4, generator=torch.Generator().manual_seed(0))


class Overfitting(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)

    def training_step(self, items):
        if self.global_step == int(setting("AT", -1)) and not flag("signalled"):
            (LAB / "flag.signalled").touch()
            os.kill(os.getpid(), getattr(signal, setting("SIGNAL", "SIGTERM")))
        return self.layer(INPUTS[items]).square().mean()

    def validation_step(self, _):
        self.log("error", float(self.current_epoch))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.05)


lightning.seed_everything(0)
checkpoints = ModelCheckpoint(
    LAB / "out",
    setting("FILE"),
    "error",
    save_top_k=int(setting("KEEPS", 1)),
    save_last="link" if setting("LAST") == "link" else True,
    save_on_exception=True,
)
trainer = lightning.Trainer(
    strategy=InstepStrategy(8),
    accelerator="cpu",
    max_epochs=3,
    limit_train_batches=int(setting("LIMIT")) if setting("LIMIT") else None,
    enable_progress_bar=False,
    logger=False,
    callbacks=[checkpoints],
)
sampler = SubsetRandomSampler(range(int(setting("HELD_OUT")), 64)) if setting("HELD_OUT") else None
items = Shards([64], lambda _, start: range(start, 64), shuffle=False)
sampler = items.in_order(int(setting("IN_ORDER"))) if setting("IN_ORDER") else sampler
trainer.fit(Overfitting(), DataLoader(items, 4, sampler=sampler), DataLoader(range(4), 4))
note("results", steps=trainer.global_step, best=checkpoints.best_model_path)
