"""Takes 10 steps on a mix of pages and books, and then goes on with the 1,000 books alone. Each has its sampler.

UNTIL  the last step
"""

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards, mix
from notes import note, setting


def numbers(first):
    def read(shard, start):
        return range(first + 25 * shard + start, first + 25 * (shard + 1))

    return Shards([25] * 40, read, global_batch=16, seed=first)


books = numbers(10_000)
phases = {"both": (mix([numbers(0), books], [3, 1]), 10), "books": (books, int(setting("UNTIL")))}
model = torch.nn.Linear(1, 1)
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16) as job:
    for name, (data, until) in phases.items():
        sampler = data.sampler(job)
        for step, batch in sampler.steps(DataLoader(data, batch_sampler=sampler), until):
            model(torch.ones(1)).square().backward()
            if step.commit():
                note(name, items=batch.tolist())
