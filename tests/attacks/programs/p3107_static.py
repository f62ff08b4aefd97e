"""Trains eight steps under the Trainer, with `ddp_static_graph` if STATIC=1."""

import torch
import transformers
from notes import LAB, NAME, setting

import instep.transformers


class Regression(torch.nn.Linear):
    def forward(self, inputs):
        return {"loss": super().forward(inputs).square().mean()}


options = {"ddp_static_graph": True} if setting("STATIC") == "1" else {}
args = transformers.TrainingArguments(str(LAB / f"{NAME} out"), max_steps=8, use_cpu=True, disable_tqdm=True, **options)
kind = transformers.Trainer if setting("STOCK") == "1" else instep.transformers.Trainer
trainer = kind(Regression(4, 1), args, train_dataset=[{"inputs": torch.ones(4)}] * 32)
trainer.train()
assert isinstance(trainer.model_wrapped, torch.nn.parallel.DistributedDataParallel)
