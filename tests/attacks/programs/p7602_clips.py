"""Trains 14 steps under Lightning, and lowers `gradient_clip_val` in the hook that HABIT names.

With KILLS, the first process to reach step 10 kills itself. With STOCK, there is no job.
"""

import os
import signal
import time

import lightning
import torch

from instep.lightning import InstepStrategy
from notes import LAB, flag, note, setting

HABIT = setting("HABIT")


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)

    def training_step(self, batch, _):
        time.sleep(0.05)
        if setting("KILLS", "1") and self.global_step == 9 and not flag("killed"):
            (LAB / "flag.killed").touch()
            note("kills", committed=self.trainer.strategy.job.committed)
            os.kill(os.getpid(), signal.SIGKILL)
        return (self.layer(batch) - batch.sum(1, keepdim=True)).square().mean()

    def on_train_epoch_start(self):
        if HABIT == "each epoch":
            self.trainer.gradient_clip_val = 0.5**self.current_epoch

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.05)


class Adaptive(lightning.Callback):
    def on_before_optimizer_step(self, trainer, module, _):
        if HABIT == "each step":
            trainer.gradient_clip_val = 0.1 * module.layer.weight.norm().item()


lightning.seed_everything(0)
quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "enable_model_summary": False}
trainer = lightning.Trainer(
    strategy="auto" if setting("STOCK") else InstepStrategy(),
    accelerator="cpu",
    max_steps=14,
    gradient_clip_val=1.0,
    callbacks=[Adaptive()] if setting("KILLS", "1") else [],
    **quiet,
)
model = Model()
trainer.fit(model, torch.utils.data.DataLoader(torch.randn(16, 4), 4))
note("ends", weights=model.layer.weight[0].tolist())
