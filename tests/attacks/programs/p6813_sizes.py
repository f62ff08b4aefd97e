"""Reads 320 items through a loader with a process of its own, and notes each committed position with its item.

MICRO_BATCH  the data set's, which only decides how its reads jump
PACE         seconds of computing in each step
"""

import time

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards
from notes import note, setting


def read(shard, start):
    for item in range(40 * shard + start, 40 * shard + 40):
        time.sleep(0.002)
        yield item


class Slowly(torch.utils.data.Dataset):
    """A batch's first request takes a moment."""

    def __getitems__(self, positions):
        time.sleep(0.05)
        return [data[position] for position in positions]


data = Shards([40] * 8, read, global_batch=16, micro_batch=int(setting("MICRO_BATCH")))
model = torch.nn.Linear(1, 1)
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16) as job:
    sampler = data.sampler(job)
    for step, batch in sampler.steps(DataLoader(Slowly(), batch_sampler=sampler, num_workers=1), 60):
        model(torch.ones(1)).square().backward()
        time.sleep(float(setting("PACE")))
        if receipt := step.commit():
            note("receipts", step=receipt.step, items=list(zip(step.samples, batch.tolist(), strict=True)))
