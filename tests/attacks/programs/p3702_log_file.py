"""Trains eight steps under the Trainer in FOLDER. A callback appends each log to a file in `args.output_dir`."""

import json

import torch
import transformers
from notes import LAB, setting

from instep.transformers import Trainer


class Regression(torch.nn.Linear):
    def forward(self, inputs):
        return {"loss": super().forward(inputs).square().mean()}


class LogToFile(transformers.TrainerCallback):
    def on_log(self, args, state, control, logs, **_):
        if state.is_world_process_zero:
            with open(f"{args.output_dir}/log.jsonl", "a") as file:
                print(json.dumps(logs), file=file)


torch.manual_seed(0)
options = {"max_steps": 8, "save_steps": 4, "logging_steps": 1, "per_device_train_batch_size": 2}
args = transformers.TrainingArguments(str(LAB / setting("FOLDER")), use_cpu=True, disable_tqdm=True, **options)
Trainer(Regression(4, 1), args, train_dataset=[{"inputs": torch.ones(4)}] * 32, callbacks=[LogToFile()]).train()
