"""Takes two steps under the Trainer on ROWS items of `instep.data`, and notes by how much `train` raises its memory."""

import resource

import torch
import transformers
from notes import LAB, note, setting

from instep.data import Shards
from instep.transformers import Trainer

SHARD = int(setting("ROWS")) // 100


class Regression(torch.nn.Linear):
    def forward(self, inputs):
        return {"loss": super().forward(inputs).square().mean()}


def read(shard, start):
    return ({"inputs": torch.full([4], index % 3.0)} for index in range(start, SHARD))


def peak_megabytes():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


torch.manual_seed(0)
options = {"max_steps": 2, "per_device_train_batch_size": 2, "train_sampling_strategy": setting("ORDER", "random")}
args = transformers.TrainingArguments(str(LAB / "out"), use_cpu=True, disable_tqdm=True, **options)
trainer, before = Trainer(Regression(4, 1), args, train_dataset=Shards([SHARD] * 100, read)), peak_megabytes()
trainer.train()
note("results", megabytes=peak_megabytes() - before)
