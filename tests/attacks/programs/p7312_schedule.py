"""Trains EPOCHS epochs of one step under Lightning, and notes each one's rate.

With INTERVAL it has a cosine schedule.
"""

import lightning
import torch
from lightning.pytorch.demos.boring_classes import BoringModel

from instep.lightning import InstepStrategy
from notes import note, setting


class Model(BoringModel):
    def on_train_batch_start(self, *_):
        note("rates", epoch=self.current_epoch, rate=self.trainer.optimizers[0].param_groups[0]["lr"])

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=0.01)
        if not setting("INTERVAL"):
            return optimizer
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 12)
        return [optimizer], [{"scheduler": scheduler, "interval": setting("INTERVAL")}]


quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
trainer = lightning.Trainer(strategy=InstepStrategy(), accelerator="cpu", max_epochs=int(setting("EPOCHS")), **quiet)
trainer.fit(Model(), torch.utils.data.DataLoader(torch.ones(4, 32), 4))
