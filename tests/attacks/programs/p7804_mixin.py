"""Trains eight steps under the Trainer. A mixin saves the model on rank 0 whenever an evaluation is the best so far.

With BASELINE the script evaluates before `train`. The first process to reach step 7 kills itself.
"""

import os
import signal

import torch
import transformers

import instep.transformers
from notes import LAB, flag, setting

ERRORS = {0: 9.0, 2: 2.0, 4: 1.0, 6: 3.0, 8: 4.0}


class Record(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    def __init__(self):
        self.best = 1e9

    def on_step_begin(self, args, state, control, **_):
        if state.global_step == 7 and not flag("killed"):
            (LAB / "flag.killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)

    def state(self):
        return {"args": {}, "attributes": {"best": self.best}}


class SavesBest:
    def evaluate(self, *args, **options):
        metrics = super().evaluate(*args, **options)
        if (error := ERRORS[self.state.global_step]) < record.best:
            record.best = error
            if self.is_world_process_zero():
                torch.save({"step": self.state.global_step, "weights": self.model.state_dict()}, LAB / "best.pt")
        return metrics


class Trainer(SavesBest, instep.transformers.Trainer):
    pass


record = Record()
torch.manual_seed(0)
model = transformers.GPT2LMHeadModel(transformers.GPT2Config(vocab_size=64, n_embd=16, n_layer=1, n_head=2))
rows = [{"input_ids": [n, n + 1], "labels": [n, n + 1]} for n in range(63)]
args = transformers.TrainingArguments(
    str(LAB / "out"),
    use_cpu=True,
    disable_tqdm=True,
    max_steps=8,
    eval_strategy="steps",
    eval_steps=2,
    save_strategy="no",
)
trainer = Trainer(model, args, train_dataset=rows, eval_dataset=rows[:8], callbacks=[record])
if setting("BASELINE") == "1":
    trainer.evaluate()
trainer.train()
