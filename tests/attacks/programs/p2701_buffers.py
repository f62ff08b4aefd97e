"""Trains under Lightning with a non-persistent buffer that is named in `local`. BUFFER says of what kind it is."""

import lightning
import torch
from notes import LAB, setting

from instep.lightning import InstepStrategy

BUFFER = setting("BUFFER")


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)
        table = torch.eye(4)
        self.register_buffer("table", table.to_sparse() if BUFFER == "sparse" else table, persistent=False)

    def on_train_epoch_start(self):
        if BUFFER == "cleared":
            self.table = None

    def training_step(self, batch, _):
        if self.table is None:
            self.table = torch.eye(4)
        return self.layer((self.table @ batch.T).T).pow(2).mean()

    def validation_step(self, batch, _):
        self.table = torch.eye(4)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


lightning.seed_everything(0)
module, loader = Module(), torch.utils.data.DataLoader(torch.randn(16, 4), 4)
strategy = InstepStrategy(local=["table"])
trainer = lightning.Trainer(strategy=strategy, accelerator="cpu", max_epochs=2, default_root_dir=LAB)
if BUFFER == "made in validate":
    trainer.validate(module, loader)
trainer.fit(module, loader)
