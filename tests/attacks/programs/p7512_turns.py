"""Takes a pass over 320 pages, one over 112 books, and so on, up to the step UNTIL. Each pass has a new sampler.

ON_DEMAND  whether each pass also makes its set
"""

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards
from notes import note, setting

SHARDS = {"pages": 20, "books": 7}


def numbers(name):
    return Shards([16] * SHARDS[name], lambda shard, start: range(16 * shard + start, 16 * shard + 16), global_batch=16)


sets = {} if setting("ON_DEMAND") else {name: numbers(name) for name in SHARDS}
model, until = torch.nn.Linear(1, 1), 0
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16) as job:
    for turn, name in enumerate([*SHARDS] * 2):
        data = sets.get(name) or numbers(name)
        sampler, until = data.sampler(job), until + SHARDS[name]
        for step, batch in sampler.steps(DataLoader(data, batch_sampler=sampler), min(until, int(setting("UNTIL")))):
            model(torch.ones(1)).square().backward()
            if step.commit():
                note("items", turn=turn, items=batch.tolist())
