"""Notes a validation's balanced accuracy, from the ranks' counts for each class. With STOCK, it runs under DDP."""

import lightning
import torch
from notes import note, setting
from torch.utils.data import DataLoader

from instep.lightning import InstepStrategy

LABELS = [0] * 12 + [1] * 4


class AlwaysZero(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.scores = torch.nn.Parameter(torch.tensor([5.0, 0.0]))

    def training_step(self, labels):
        return torch.nn.functional.cross_entropy(self.scores.expand(len(labels), 2), labels)

    def on_validation_epoch_start(self):
        self.right, self.seen = torch.zeros(2), torch.zeros(2)

    def validation_step(self, labels):
        self.right += labels[labels == self.scores.argmax()].bincount(minlength=2)
        self.seen += labels.bincount(minlength=2)

    def on_validation_epoch_end(self):
        right, seen = self.all_gather(self.right), self.all_gather(self.seen)
        note("accuracies", value=(right.sum(0) / seen.sum(0)).mean().item())

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.01)


strategy = InstepStrategy(global_batch=8, gather_dim=True if setting("GATHER_DIM") else None)
options = {"strategy": "ddp", "devices": 2} if setting("STOCK") else {"strategy": strategy}
trainer = lightning.Trainer(
    accelerator="cpu", max_epochs=1, num_sanity_val_steps=0, logger=False, enable_checkpointing=False, **options
)
trainer.fit(AlwaysZero(), DataLoader(LABELS, 4), DataLoader(LABELS, 4))
