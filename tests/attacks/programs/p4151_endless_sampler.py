"""Takes four steps under Lightning on `instep.data`, with a sampler of DRAWS items, and notes how many it drew."""

import random

import lightning
import torch
from notes import note, setting
from torch.utils.data import DataLoader, Sampler

from instep.data import Shards
from instep.lightning import InstepStrategy

drawn = 0


class WithReplacement(Sampler):
    """As `RandomSampler(replacement=True, num_samples=...)`."""

    def __len__(self):
        return int(setting("DRAWS"))

    def __iter__(self):
        global drawn
        for _ in range(len(self)):
            drawn += 1
            yield random.getrandbits(6)


class Regression(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)

    def training_step(self, items):
        return self.layer(items[:, None] / 64).square().mean()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.05)


lightning.seed_everything(0)
options = {"enable_progress_bar": False, "enable_checkpointing": False, "logger": False}
trainer = lightning.Trainer(strategy=InstepStrategy(), accelerator="cpu", max_steps=4, **options)
trainer.fit(Regression(), DataLoader(Shards([64], lambda _, start: range(start, 64)), 4, sampler=WithReplacement()))
note("results", drawn=drawn)
