"""Trains four epochs of two steps under Lightning, with the habit that HABIT names.

The first process to reach step AT kills itself.
"""

import os
import signal

import lightning
import torch
from notes import LAB, flag, note, setting
from torch.utils.data import DataLoader

from instep.lightning import InstepStrategy

HABIT = setting("HABIT", "")
VALIDATION_ERRORS = {0: 9.0, 2: 2.0, 4: 1.0, 6: 3.0, 8: 4.0}


class Overfitting(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer, self.losses = torch.nn.Linear(4, 1), []

    def training_step(self, inputs):
        if self.global_step == int(setting("AT", -1)) and not flag("killed"):
            (LAB / "flag.killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        loss = self.layer(inputs).square().mean()
        self.losses.append(loss.detach())
        return loss

    def on_train_epoch_end(self):
        if HABIT in ("sum by world_size", "mean"):
            own, strategy = torch.stack(self.losses).mean(), self.trainer.strategy
            if HABIT == "mean":
                self.log("mean", own, sync_dist=True)
                self.last_loss = own
            else:
                loss = strategy.reduce(own.clone(), reduce_op="sum") / self.trainer.world_size
                note("epochs", own=own.item(), mean=loss.item())
        self.losses.clear()

    def on_train_end(self):
        if HABIT == "mean":
            note("epochs", own=self.last_loss.item(), mean=self.trainer.callback_metrics["mean"].item())

    def validation_step(self, _):
        self.log("error", VALIDATION_ERRORS[self.global_step])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.05)


class SaveBest(lightning.Callback):
    """As one that calls `save_pretrained`."""

    best = float("inf")

    def on_validation_end(self, trainer, module):
        if not trainer.sanity_checking and (error := trainer.callback_metrics["error"].item()) < self.best:
            self.best = error
            if trainer.is_global_zero:
                torch.save({"step": trainer.global_step, "weights": module.state_dict()}, LAB / "best.pt")

    def state_dict(self):
        return {"best": self.best}

    def load_state_dict(self, state):
        self.best = state["best"]


lightning.seed_everything(0)
trainer = lightning.Trainer(
    strategy=InstepStrategy(8),
    accelerator="cpu",
    max_epochs=4,
    enable_progress_bar=False,
    enable_checkpointing=False,
    logger=False,
    callbacks=[SaveBest()],
)
module, validation = Overfitting(), DataLoader(torch.ones(4, 4), 4)
if HABIT == "validate first":
    trainer.validate(module, validation)
trainer.fit(module, DataLoader(torch.ones(16, 4), 4), validation)
