"""Trains four epochs of four steps under Lightning, with the use of ranks that HABIT names.

The first process to reach step KILL_AT is killed. The validation's loss is best after step 8.
"""

import os
import shutil
import signal

import lightning
import torch
from notes import LAB, NAME, flag, note, setting
from torch.utils.data import DataLoader

from instep.lightning import InstepStrategy

HABIT = setting("HABIT")
INPUTS = torch.randn(48, 4, generator=torch.Generator().manual_seed(0))


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)

    def forward(self, items):
        return (self.layer(INPUTS[items]) - INPUTS[items].sum(1, keepdim=True)).square().mean()

    def training_step(self, items):
        if self.global_step == int(setting("KILL_AT", -1)) and not flag("killed"):
            (LAB / "flag.killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return self(items)

    def validation_step(self, items):
        self.log("score", self(items) + 100 * (self.current_epoch > 1))

    def on_train_epoch_end(self):
        if HABIT == "divide and sum":
            reduce = self.trainer.strategy.reduce
            note(
                "means", values=[reduce(torch.ones(()) / self.trainer.world_size, reduce_op="sum").item() for _ in "ab"]
            )
        if HABIT == "log a mean":
            self.log("mean", 1 / self.trainer.world_size, sync_dist=True)
        if HABIT == "guard in a hook":
            sum_and_wait(self.trainer)

    def on_train_end(self):
        if HABIT == "log a mean":
            note("means", values=[self.trainer.callback_metrics["mean"].item()])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.05)


def sum_and_wait(trainer):
    if setting("REDUCES") == "0":
        trainer.strategy.barrier()
    else:
        trainer.strategy.reduce(torch.ones(()), reduce_op="sum")
    if trainer.world_size > 1:
        torch.distributed.barrier()


class SaveBest(lightning.Callback):
    """As one that calls `save_pretrained`."""

    best = float("inf")

    def save(self, trainer, module):
        if (score := trainer.callback_metrics["score"].item()) < self.best:
            self.best = score
            if trainer.is_global_zero:
                torch.save({"step": trainer.global_step, "weights": module.state_dict()}, LAB / f"{NAME}-best.pt")

    def state_dict(self):
        return {"best": self.best}

    def load_state_dict(self, state):
        self.best = state["best"]


class SavePredictions(lightning.Callback):
    def save(self, trainer, module):
        folder = LAB / f"{NAME}-predictions-{trainer.global_step}"
        if trainer.is_global_zero:
            folder.mkdir(exist_ok=True)
        trainer.strategy.barrier()
        torch.save(module.layer(INPUTS), folder / f"{trainer.global_rank}.pt")


class SaveAndCopy(lightning.Callback):
    def save(self, trainer, module):
        trainer.save_checkpoint(path := LAB / f"{NAME}-{trainer.global_step}.ckpt")
        if trainer.is_global_zero:
            shutil.copyfile(path, LAB / f"{NAME}-backup.ckpt")


lightning.seed_everything(0)
kinds = {"best": SaveBest, "predictions": SavePredictions, "copy": SaveAndCopy}
callbacks = [kinds[HABIT]()] if HABIT in kinds else []
for each in callbacks:
    setattr(each, setting("HOOK"), each.save)
trainer = lightning.Trainer(
    strategy=InstepStrategy(global_batch=8),
    accelerator="cpu",
    max_epochs=4,
    enable_progress_bar=False,
    enable_checkpointing=False,
    logger=False,
    callbacks=callbacks,
)
trainer.fit(Model(), DataLoader(range(32), 4), DataLoader(range(32, 48), 4))
if HABIT == "guard after fit":
    sum_and_wait(trainer)
