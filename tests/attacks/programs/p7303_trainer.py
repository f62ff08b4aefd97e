"""Trains 14 steps under the Trainer, with the scenario's HABIT. The first process to reach step 10 kills itself."""

import os
import signal
import time

import torch
import transformers

import instep.transformers
from notes import LAB, flag, note, setting

HABIT = setting("HABIT")


class Callback(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        time.sleep(0.05)
        if state.global_step == 9 and not flag("killed"):
            (LAB / "flag.killed").touch()
            note("kills", committed=trainer.job.committed)
            os.kill(os.getpid(), signal.SIGKILL)

    def on_pre_optimizer_step(self, args, state, control, optimizer, **_):
        if HABIT == "raises the decay":
            optimizer.param_groups[0]["weight_decay"] = 0.04 + 0.36 * state.global_step / state.max_steps

    def on_optimizer_step(self, args, state, control, model, **_):
        if HABIT == "clamps":
            model.lm_head.weight.data.clamp_(-0.02, 0.02)


torch.manual_seed(0)
model = transformers.GPT2LMHeadModel(transformers.GPT2Config(vocab_size=64, n_embd=16, n_layer=1, n_head=2))
rows = [{"input_ids": [n, n + 1], "labels": [n, n + 1]} for n in range(63)]
args = transformers.TrainingArguments(
    str(LAB / "out"), use_cpu=True, disable_tqdm=True, max_steps=14, save_strategy="no"
)
trainer = instep.transformers.Trainer(model, args, train_dataset=rows, callbacks=[Callback()])
trainer.train()
