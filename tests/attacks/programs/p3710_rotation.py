"""Trains STEPS steps under the Trainer in FOLDER. It saves every fourth, and keeps KEEPS checkpoints."""

import torch
import transformers
from notes import LAB, setting

from instep.transformers import Trainer


class Regression(torch.nn.Linear):
    def forward(self, inputs):
        return {"loss": super().forward(inputs).square().mean()}


torch.manual_seed(0)
options = {"max_steps": int(setting("STEPS")), "save_steps": 4, "save_total_limit": int(setting("KEEPS", 1))}
options |= {"per_device_train_batch_size": 2, "lr_scheduler_type": "constant"}
args = transformers.TrainingArguments(str(LAB / setting("FOLDER")), use_cpu=True, disable_tqdm=True, **options)
Trainer(Regression(4, 1), args, train_dataset=[{"inputs": torch.ones(4)}] * 32).train()
