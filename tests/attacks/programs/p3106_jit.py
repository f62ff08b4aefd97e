"""Trains 60 steps under the Trainer, with `enable_jit_checkpoint` if JIT=1."""

import os
import time

import torch
import transformers
from notes import LAB, note, setting

import instep.transformers


class Regression(torch.nn.Linear):
    def forward(self, inputs):
        note("batches", pid=os.getpid(), step=trainer.state.global_step + 1)
        time.sleep(0.2)
        return {"loss": super().forward(inputs).square().mean()}


args = transformers.TrainingArguments(
    str(LAB / "out"),
    max_steps=60,
    per_device_train_batch_size=2,
    enable_jit_checkpoint=setting("JIT") == "1",
    use_cpu=True,
    disable_tqdm=True,
)
rows = [{"inputs": torch.ones(4)}] * 32
trainer = instep.transformers.Trainer(Regression(4, 1), args, train_dataset=rows, global_batch=4)
trainer.train()
note("ends", step=trainer.state.global_step, outcome=trainer.job.outcome)
