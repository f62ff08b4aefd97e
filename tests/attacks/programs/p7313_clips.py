"""Trains under Lightning with `instep.torch.AdamW` and clipping. With LOGS it logs the gradient's norm, as is usual."""

import time

import lightning
import torch
from lightning.pytorch.demos.boring_classes import BoringModel
from lightning.pytorch.utilities import grad_norm

import instep.torch
from instep.lightning import InstepStrategy
from notes import note, setting


class Model(BoringModel):
    def on_train_batch_start(self, *_):
        time.sleep(0.05)
        note("receipts", step=self.trainer.strategy.job.committed)

    def configure_optimizers(self):
        return instep.torch.AdamW(self.parameters())


class Logging(Model):
    def on_before_optimizer_step(self, _):
        self.log_dict(grad_norm(self, 2))


lightning.seed_everything(0)
model = Logging() if setting("LOGS") == "1" else Model()
model.layer = torch.nn.Linear(32, 100)
quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
trainer = lightning.Trainer(
    strategy=InstepStrategy(), accelerator="cpu", max_epochs=-1, gradient_clip_val=0.01, **quiet
)
trainer.fit(model, torch.utils.data.DataLoader(torch.randn(64, 32), 4))
