"""Trains 20 steps under the Trainer. It logs, evaluates and saves after every fourth, and keeps two checkpoints.

With SLIMS=1, `on_save` deletes all files but the weights. With FAULTS=1, the writer is killed after step 12, and its
successor waits in its first log for the flag "woken".
"""

import os
import signal
import time
from pathlib import Path

import torch
import transformers
from notes import LAB, flag, note, setting

from instep.transformers import Trainer


class Regression(torch.nn.Linear):
    def forward(self, labels):
        return {"loss": super().forward(labels).square().mean()}


class Slim(transformers.TrainerCallback):
    def on_save(self, args, state, control, **_):
        for path in Path(args.output_dir).glob(f"checkpoint-{state.global_step}/*"):
            if state.is_world_process_zero and path.suffix != ".safetensors":
                path.unlink()


class Faults(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        note("steps", step=state.global_step)
        while state.global_step == 15 and list(LAB.glob("waits.*")) and not flag("woken"):
            time.sleep(0.05)
        if state.global_step == 12 and state.is_world_process_zero and not list(LAB.glob("dies.*")):
            note("dies")
            os.kill(os.getpid(), signal.SIGKILL)

    def on_log(self, args, state, control, **_):
        note("logs")
        if state.is_world_process_zero and list(LAB.glob("dies.*")) and not list(LAB.glob("waits.*")):
            note("waits")
            while not flag("woken"):
                time.sleep(0.05)


options = {"max_steps": 20, "logging_steps": 4, "eval_strategy": "steps", "save_steps": 4, "save_total_limit": 2}
args = transformers.TrainingArguments(str(LAB / "out"), use_cpu=True, disable_tqdm=True, **options)
rows = [{"labels": torch.ones(4)}] * 32
callbacks = [kind() for name, kind in (("SLIMS", Slim), ("FAULTS", Faults)) if setting(name) == "1"]
Trainer(Regression(4, 1), args, train_dataset=rows, eval_dataset=rows, callbacks=callbacks).train()
note("ends")
