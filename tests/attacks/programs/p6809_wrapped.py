"""The Trainer takes 40 steps of 16 on a mix of pages and books that has only pages before position 800.

The model needs dicts. With `WRAPPED` a data set around the mix makes them, and otherwise the collator does.
"""

import torch
import transformers

from instep.transformers import Trainer
from notes import note, setting
from p6808_mix import data


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)

    def forward(self, items):
        note("items", items=items.tolist())
        return {"loss": self.layer(items[:, None] / 1e4).square().mean()}


class AsDicts(torch.utils.data.Dataset):
    def __len__(self):
        return len(data)

    def __getitem__(self, index):
        return {"items": data[index]}


def collate(items):
    return {"items": torch.tensor(items)}


args = transformers.TrainingArguments("out", max_steps=40, per_device_train_batch_size=16, save_strategy="no")
reading = {"train_dataset": AsDicts()} if setting("WRAPPED") else {"train_dataset": data, "data_collator": collate}
Trainer(Model(), args, **reading).train()
