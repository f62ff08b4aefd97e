"""A callback asks in the hook `HOOK` for an evaluation and a checkpoint of step 5. The first evaluation is killed."""

import os
import signal

import torch
import transformers

from instep.transformers import Trainer
from notes import LAB, note, setting


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)

    def forward(self, x, labels):
        return {"loss": (self.layer(x) - labels).square().mean()}


class Early(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        if setting("HOOK") == "on_step_begin" and state.global_step == 4:
            control.should_evaluate = control.should_save = True

    def on_step_end(self, args, state, control, **_):
        if setting("HOOK") == "on_step_end" and state.global_step == 5:
            control.should_evaluate = control.should_save = True

    def on_prediction_step(self, *_, **__):
        if not (LAB / "has died").exists():
            (LAB / "has died").touch()
            os.kill(os.getpid(), signal.SIGKILL)

    def on_evaluate(self, args, state, control, **_):
        note("evaluations", step=state.global_step)


rows = [{"x": [n / 64], "labels": [1.0]} for n in range(64)]
args = transformers.TrainingArguments(str(LAB / "out"), max_steps=10, save_strategy="no")
Trainer(Model(), args, train_dataset=rows, eval_dataset=rows, callbacks=[Early()]).train()
