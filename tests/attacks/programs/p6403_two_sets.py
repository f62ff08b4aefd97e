"""Trains on one `instep.data` set, and then on another, each through its sampler. It notes the items that it gets.

The job begins at position CURSOR, as if it had run that far, and each set has 1.3 billion items.
"""

import torch
from torch.utils.data import DataLoader

import instep
import instep.torch
from instep.data import Shards
from notes import note, setting

SHARDS, LENGTH, BATCH, FIRST_STEP = 1300, 1_000_000, 8, 1000


def read(shard, start):
    return range(shard * LENGTH + start, (shard + 1) * LENGTH)


web, books = (Shards([LENGTH] * SHARDS, read, global_batch=BATCH, seed=seed) for seed in (0, 1))
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.1)
beginning = {"start_step": FIRST_STEP, "start_cursor": int(setting("CURSOR"))}
with instep.torch.join(model, optimizer, global_batch=BATCH, **beginning) as job:
    for name, data, begins_at, steps in ("web", web, 0, 5), ("books", books, "next", 10):
        sampler = data.sampler(job, begins_at=begins_at)
        for step, batch in sampler.steps(DataLoader(data, batch_sampler=sampler), until=FIRST_STEP + steps):
            model(torch.ones(1)).sum().backward()
            if step.commit():
                note("items", data=name, items=batch.tolist())
note("ends", outcome=job.outcome)
