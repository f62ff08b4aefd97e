"""Trains a model with a constant buffer under Lightning, for EPOCHS epochs of four steps.

A callback without state reports each batch. With EVERYWHERE=0, only each host's first worker has that callback.
"""

import os

import lightning
import torch
from notes import note, setting
from p1401_lightning import Regression, make_trainer, weights_of


class Printer(lightning.Callback):
    def on_train_batch_end(self, trainer, module, outputs, *_):
        print("loss", outputs["loss"].item())


model = Regression()
model.register_buffer("scale", torch.ones(1))
callbacks = [Printer()] if setting("EVERYWHERE") == "1" or os.environ["LOCAL_RANK"] == "0" else []
make_trainer(max_epochs=int(setting("EPOCHS")), callbacks=callbacks, enable_checkpointing=False).fit(model)
note("ends", weights=weights_of(model))
