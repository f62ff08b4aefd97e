"""The Trainer takes steps of 16 on a mix of pages and books that has only pages before position 800.

READING  `sets`: a data set that makes dicts keeps the two sets and their mix as attributes. `mix`: it keeps only the
         mix. `collator`: the Trainer has the mix itself.
UNTIL    the last step
"""

import torch
import transformers

from instep.data import Shards, mix
from instep.transformers import Trainer
from notes import note, setting


def numbers(first):
    def read(shard, start):
        return range(first + 100 * shard + start, first + 100 * (shard + 1))

    return Shards([100] * 40, read, seed=first)


class Corpus(torch.utils.data.Dataset):
    def __init__(self):
        pages, books = numbers(0), numbers(10_000)
        if setting("READING") == "sets":
            self.pages, self.books = pages, books
        self.data = mix([pages, books], {0: [1, 0], 800: [1, 3]})

    def __len__(self):
        return len(self.data)

    def __getitem__(self, index):
        return {"items": self.data[index]}


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)

    def forward(self, items):
        note("items", items=items.tolist())
        return {"loss": self.layer(items[:, None] / 1e4).square().mean()}


def collate(items):
    return {"items": torch.tensor(items)}


steps = {"max_steps": int(setting("UNTIL", 40)), "lr_scheduler_type": "constant"}
args = transformers.TrainingArguments("out", per_device_train_batch_size=16, save_strategy="no", **steps)
reading = {"train_dataset": Corpus()}
if setting("READING") == "collator":
    reading = {"train_dataset": Corpus().data, "data_collator": collate}
Trainer(Model(), args, **reading).train()
