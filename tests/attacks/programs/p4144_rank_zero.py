"""Trains two epochs under Lightning. Its validation leaves some work to rank 0, as HABIT says."""

import lightning
import torch
from notes import LAB, note, setting
from torch.utils.data import DataLoader

from instep.lightning import InstepStrategy

HABIT = setting("HABIT")


class Scored(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer, self.outputs = torch.nn.Linear(4, 1), []

    def training_step(self, inputs):
        return self.layer(inputs).square().mean()

    def on_validation_start(self):
        if self.trainer.is_global_zero:
            (LAB / "predictions").mkdir(exist_ok=True)
        self.trainer.strategy.barrier()

    def validation_step(self, inputs, index):
        self.outputs.append(self.layer(inputs))
        if HABIT == "folder":
            torch.save(self.outputs[-1], LAB / f"predictions/{self.global_rank}-{index}.pt")

    def on_validation_epoch_end(self):
        if HABIT == "broadcast":
            score = torch.cat(self.outputs).abs().median().item() if self.trainer.is_global_zero else None
            self.log("score", self.trainer.strategy.broadcast(score))
        self.outputs.clear()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.05)


lightning.seed_everything(0)
trainer = lightning.Trainer(
    strategy="auto" if setting("STOCK") else InstepStrategy(),
    accelerator="cpu",
    max_epochs=2,
    num_sanity_val_steps=int(setting("SANITY_STEPS", 2)),
    enable_progress_bar=False,
    logger=False,
    enable_checkpointing=False,
)
trainer.fit(Scored(), DataLoader(torch.randn(16, 4), 4), DataLoader(torch.randn(8, 4), 4))
note("results")
