"""Trains 12 steps under the Trainer. A callback anneals a buffer after each, through `.data` if DATA is set.

The second worker kills itself once, in step 6.
"""

import os
import signal

import torch
import transformers

import instep.transformers
from notes import LAB, flag, note, setting


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(2, 2)
        self.register_buffer("temperature", torch.tensor(4096.0))

    def forward(self, inputs, labels):
        return {"loss": torch.nn.functional.cross_entropy(self.layer(inputs) / self.temperature, labels)}


class Anneal(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        if state.global_step == 5 and setting("LOCAL_RANK") == "1" and not flag("killed"):
            (LAB / "flag.killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)

    def on_step_end(self, args, state, control, model, **_):
        (model.temperature.data if setting("DATA") == "1" else model.temperature).mul_(0.5)
        note("temperatures", step=state.global_step, value=float(model.temperature))


rows = [{"inputs": torch.tensor([n, 1.0]), "labels": n % 2} for n in range(256)]
args = transformers.TrainingArguments(
    str(LAB / "out"), use_cpu=True, disable_tqdm=True, max_steps=12, save_strategy="no"
)
instep.transformers.Trainer(Model(), args, train_dataset=rows, callbacks=[Anneal()], global_batch=16).train()
