"""Trains 20 steps under the Trainer, and keeps two checkpoints. With ADDS=1, `on_save` adds a file to each.

The first writer of step 4 waits for the flag "woken", and step 18 waits for the flag "rest".
"""

import time

import torch
import transformers
from notes import LAB, flag, note, setting

import instep.transformers


def wait_for(name):
    while not flag(name):
        time.sleep(0.05)


class Regression(torch.nn.Linear):
    def forward(self, inputs):
        return {"loss": super().forward(inputs).square().mean()}


class Trainer(instep.transformers.Trainer):
    def _save_optimizer_and_scheduler(self, folder):
        if not list(LAB.glob("saves.*")):
            note("saves")
            wait_for("woken")
        super()._save_optimizer_and_scheduler(folder)


class AddConfig(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        if state.global_step == 18:
            note("waits")
            wait_for("rest")

    def on_save(self, args, state, control, **_):
        if state.is_world_process_zero and setting("ADDS") == "1":
            transformers.GPT2Config().save_pretrained(f"{args.output_dir}/checkpoint-{state.global_step}")
        note("saved")


options = {"max_steps": 20, "save_steps": 4, "save_total_limit": 2, "per_device_train_batch_size": 2}
args = transformers.TrainingArguments(str(LAB / "out"), use_cpu=True, disable_tqdm=True, **options)
rows = [{"inputs": torch.ones(4)}] * 32
Trainer(Regression(4, 1), args, train_dataset=rows, callbacks=[AddConfig()], global_batch=4).train()
