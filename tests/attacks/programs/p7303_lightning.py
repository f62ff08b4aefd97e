"""Trains 14 steps under Lightning, with the HABIT of the scenario. The first process to reach step 10 kills itself."""

import os
import signal
import time

import lightning
import torch

from instep.lightning import InstepStrategy
from notes import LAB, flag, note, setting

HABIT = setting("HABIT")


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.body, self.head = torch.nn.Linear(4, 4), torch.nn.Linear(4, 1)

    def training_step(self, batch, _):
        time.sleep(0.05)
        if self.global_step == 9 and not flag("killed"):
            (LAB / "flag.killed").touch()
            note("kills", committed=self.trainer.strategy.job.committed)
            os.kill(os.getpid(), signal.SIGKILL)
        return (self.head(self.body(batch)) - batch.sum(1, keepdim=True)).square().mean()

    def on_before_optimizer_step(self, optimizer):
        if HABIT == "warms up":
            optimizer.param_groups[0]["lr"] = 0.05 * min(1, (self.global_step + 1) / 10)
        if HABIT == "clamps":
            self.head.weight.grad.data.clamp_(-0.1, 0.1)

    def configure_optimizers(self):
        def spare_the_head(*_):
            if HABIT == "reads the epoch" and self.current_epoch < 1:
                self.head.weight.grad = None

        def factor(count):
            return min(1, ((self.global_step if HABIT == "reads the step" else count) + 1) / 10)

        optimizer = torch.optim.SGD(self.parameters(), lr=0.05)
        if HABIT in ("warms up", "clamps", "none"):
            return optimizer
        optimizer.register_step_pre_hook(spare_the_head)
        return [optimizer], [{"scheduler": torch.optim.lr_scheduler.LambdaLR(optimizer, factor), "interval": "step"}]


lightning.seed_everything(0)
quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "enable_model_summary": False}
trainer = lightning.Trainer(strategy=InstepStrategy(), accelerator="cpu", max_steps=14, **quiet)
trainer.fit(Model(), torch.utils.data.DataLoader(torch.randn(16, 4), 4))
