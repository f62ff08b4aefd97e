"""Trains STEPS steps under the Trainer, and saves every fourth. `on_save` adds a file with this run's name to each
checkpoint. It waits in step WAITS_IN until the flag "go" is raised."""

import time

import torch
import transformers
from notes import LAB, NAME, flag, note, setting

from instep.transformers import Trainer


class Regression(torch.nn.Linear):
    def forward(self, inputs):
        return {"loss": super().forward(inputs).square().mean()}


class SaveHead(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        while state.global_step == int(setting("WAITS_IN", 0)) and not flag("go"):
            note("waits")
            time.sleep(0.2)

    def on_save(self, args, state, control, model, **_):
        if state.is_world_process_zero:
            path = f"{args.output_dir}/checkpoint-{state.global_step}/head.pt"
            torch.save({"run": NAME, **model.state_dict()}, path)


torch.manual_seed(0)
options = {"max_steps": int(setting("STEPS")), "save_steps": 4, "per_device_train_batch_size": 2}
args = transformers.TrainingArguments(str(LAB / setting("FOLDER")), use_cpu=True, disable_tqdm=True, **options)
Trainer(Regression(4, 1), args, train_dataset=[{"inputs": torch.ones(4)}] * 32, callbacks=[SaveHead()]).train()
