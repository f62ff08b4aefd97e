"""Reads pages through `data.sampler(job)`. With `BOOKS_FROM`, it is the mix of docs/data.md that takes books in there.

`BEGINS_AT` is for the new sampler.
"""

import time

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards, mix
from notes import note, setting

data = Shards([500_000], lambda _, start: range(start, 500_000), global_batch=16)
if setting("BOOKS_FROM"):
    books = Shards([90_000], lambda _, start: range(1_000_000 + start, 1_090_000))
    data = mix([data, books], {0: [1, 0], int(setting("BOOKS_FROM")): [3, 1]})
beginning = {"begins_at": int(setting("BEGINS_AT"))} if setting("BEGINS_AT") else {}

model = torch.nn.Linear(1, 1)
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16) as job:
    sampler = data.sampler(job, **beginning)
    for step, batch in sampler.steps(DataLoader(data, batch_sampler=sampler)):
        model(torch.ones(1)).square().backward()
        time.sleep(0.05)
        if receipt := step.commit():
            note("receipts", step=receipt.step, items=batch.tolist())
