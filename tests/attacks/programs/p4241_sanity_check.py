"""Trains two epochs of four steps under Lightning, with a validation that leaves work to rank 0 as HABIT says."""

import lightning
import torch
from notes import LAB, NAME, note, setting
from torch.utils.data import DataLoader

from instep.lightning import InstepStrategy

HABIT = setting("HABIT")
INPUTS = torch.randn(48, 4, generator=torch.Generator().manual_seed(0))


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.body, self.head = torch.nn.Linear(4, 4), torch.nn.Linear(4, 1)
        if setting("BUFFER"):
            self.register_buffer("scale", torch.ones(()))
        else:
            self.scale = 1.0

    def forward(self, items):
        return (self.head(self.body(INPUTS[items])) - INPUTS[items].sum(1, keepdim=True)).square().mean()

    def training_step(self, items):
        return self(items) / self.scale

    def validation_step(self, items):
        self.log("score", self(items))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.05)


class Predictions(lightning.Callback):
    def on_validation_epoch_end(self, trainer, module):
        folder = LAB / f"{NAME}-predictions-{trainer.global_step}"
        if trainer.is_global_zero or setting("ALL_MAKE") == "1":
            folder.mkdir(exist_ok=True)
        trainer.strategy.barrier()
        torch.save(module.body(INPUTS), folder / f"{trainer.global_rank}.pt")


class FreezeBody(lightning.Callback):
    """As one that needs gradients of the inputs alone, for saliency maps."""

    def on_validation_start(self, trainer, module):
        self.flags = {it: it.requires_grad for it in module.body.parameters()}
        module.body.requires_grad_(False)

    def on_validation_end(self, trainer, module):
        for parameter, flag in self.flags.items():
            parameter.requires_grad_(flag)
        self.flags = None


class FolderOnce(lightning.Callback):
    folder = None

    def on_validation_epoch_end(self, trainer, module):
        if self.folder is None or setting("EACH_TIME") == "1":
            self.folder = LAB / f"{NAME}-predictions"
            if trainer.is_global_zero:
                self.folder.mkdir(exist_ok=True)
            trainer.strategy.barrier()
        torch.save(module.body(INPUTS), self.folder / f"{trainer.global_step}-{trainer.global_rank}.pt")


class Calibration(lightning.Callback):
    """The loss is scaled by that of the untrained model, which rank 0 measures for all."""

    def on_validation_epoch_end(self, trainer, module):
        if trainer.sanity_checking:
            is_measuring = trainer.is_global_zero or setting("ALL_MEASURE") == "1"
            scale = trainer.strategy.broadcast(module(range(48)).item() if is_measuring else 1.0)
            if setting("BUFFER"):
                module.scale.fill_(scale)
            else:
                module.scale = scale


lightning.seed_everything(0)
kinds = {"freeze": [FreezeBody, Predictions], "once": [FolderOnce], "calibrate": [Calibration]}
trainer = lightning.Trainer(
    strategy=InstepStrategy(),
    accelerator="cpu",
    max_epochs=2,
    enable_progress_bar=False,
    enable_checkpointing=False,
    logger=False,
    callbacks=[kind() for kind in kinds[HABIT]],
)
trainer.fit(model := Model(), DataLoader(range(16), 4), DataLoader(range(32, 48), 4))
note("results", weights=torch.nn.utils.parameters_to_vector(model.parameters()).tolist())
