"""Trains eight steps under the Trainer. At each save, a callback copies labels.txt from `output_dir`."""

import shutil
from pathlib import Path

import torch
import transformers
from notes import LAB

import instep.transformers

SIZES = {"vocab_size": 32, "hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}


class CopyLabels(transformers.TrainerCallback):
    def on_save(self, args, state, control, **_):
        if state.is_world_process_zero:
            shutil.copyfile(Path(args.output_dir, "labels.txt"), LAB / f"labels-{state.global_step}.txt")


torch.manual_seed(0)
model = transformers.BertForTokenClassification(transformers.BertConfig(**SIZES))
args = transformers.TrainingArguments(str(LAB / "out"), use_cpu=True, disable_tqdm=True, max_steps=8, save_steps=2)
rows = [{"input_ids": it, "labels": it % 2} for it in torch.randint(1, 32, (64, 6))]
instep.transformers.Trainer(model, args, train_dataset=rows, callbacks=[CopyLabels()]).train()
