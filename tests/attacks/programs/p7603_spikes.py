"""Trains 12 steps under Lightning. With TRIGGER, `on_after_backward` drops a batch whose gradient is too large.

With FOLLOWS_HINT it passes `local_edits=True`.
"""

import lightning
import torch

from instep.lightning import InstepStrategy
from notes import setting


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)

    def training_step(self, batch, _):
        return (self.layer(batch) - batch.sum(1, keepdim=True)).square().mean()

    def on_after_backward(self):
        if setting("TRIGGER") == "True" and self.layer.weight.grad.norm() > 100:
            self.zero_grad()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1e-4)


lightning.seed_everything(0)
rows = torch.randn(48, 4)
rows[22] *= 50
strategy = InstepStrategy(local_edits=True) if setting("FOLLOWS_HINT") else InstepStrategy()
quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "enable_model_summary": False}
trainer = lightning.Trainer(strategy=strategy, accelerator="cpu", max_steps=12, **quiet)
trainer.fit(Model(), torch.utils.data.DataLoader(rows, 4))
