"""Trains eight steps under Lightning. `on_train_batch_end` logs the loss, as an epoch's mean with ON_EPOCH=1.

With FAULT=dies, the worker that is not the writer is killed there after step 3. With FAULT=hangs, it hangs in
step 4. TEACHES says what moves a teacher towards the weights: that `hook`, or `on_apply`.
"""

import contextlib
import time

import lightning
import torch
from notes import LAB, note, setting
from p1401_lightning import Regression, die_once, weights_of

from instep.lightning import InstepStrategy


class Model(Regression):
    def __init__(self):
        super().__init__()
        self.register_buffer("teacher", torch.zeros_like(self.head.weight))

    def has_fault(self, fault):
        return setting("FAULT") == fault and self.global_step == 3 and not self.trainer.is_global_zero

    def training_step(self, batch, index):
        note("steps", step=self.global_step + 1)
        time.sleep(0.3)
        if self.has_fault("hangs"):
            with contextlib.suppress(FileExistsError):
                (LAB / "hung").touch(exist_ok=False)
                time.sleep(1000)
        return self.loss(*batch) + 5 * (self.head.weight - self.teacher).square().sum()

    def on_train_batch_end(self, outputs, batch, index):
        if self.has_fault("dies"):
            die_once()
        if setting("TEACHES") == "hook":
            self.teach()
        self.log("loss", outputs["loss"], on_epoch=setting("ON_EPOCH") == "1")

    def teach(self, *_):
        self.teacher.lerp_(self.head.weight.detach(), 0.2)


class Average(lightning.Callback):
    weights = torch.zeros(8)

    def on_train_batch_end(self, trainer, module, *_):
        self.weights = self.weights.lerp(module.head.weight.detach()[0], 0.2)

    def on_train_end(self, trainer, module):
        if trainer.is_global_zero:
            note("averages", weights=self.weights.tolist())

    def state_dict(self):
        return {"weights": self.weights}

    def load_state_dict(self, state):
        self.weights = state["weights"]


model = Model()
options = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "callbacks": [Average()]}
strategy = InstepStrategy(8, on_apply=model.teach if setting("TEACHES") == "on_apply" else None)
trainer = lightning.Trainer(accelerator="cpu", strategy=strategy, max_epochs=2, limit_val_batches=0, **options)
note("ready")
while len(list(LAB.glob("ready.*"))) < int(setting("WORKERS", 1)):
    time.sleep(0.05)
trainer.fit(model)
note("ends", weights=weights_of(model))
