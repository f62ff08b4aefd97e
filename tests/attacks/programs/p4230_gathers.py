"""Notes the mean confidence of a validation's gathered scores, which it flattens if there are several ranks."""

import lightning
import torch
from notes import note, setting
from torch.utils.data import DataLoader

from instep.lightning import InstepStrategy


class Confident(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.scores = torch.nn.Parameter(torch.tensor([50.0, 0.0]))

    def training_step(self, labels):
        return torch.nn.functional.cross_entropy(self.scores.expand(len(labels), 2), labels)

    def validation_step(self, labels):
        scores, ranks = self.all_gather(self.scores.expand(len(labels), 2)), self.trainer.world_size
        if ranks > 1:
            scores = scores.reshape(-1, 2)
        note("confidences", value=scores.softmax(1).amax(1).mean().item())

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.01)


strategy = InstepStrategy(gather_dim=False if setting("NO_GATHER_DIM") else None)
trainer = lightning.Trainer(
    strategy=strategy, accelerator="cpu", max_epochs=1, logger=False, enable_checkpointing=False
)
trainer.fit(Confident(), DataLoader([0] * 8, 4), DataLoader([0] * 8, 4))
