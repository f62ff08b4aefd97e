"""Trains up to the step UNTIL, and leaves out the bad position 175 without reading it.

MIX      whether its data are a mix whose weights change
SAMPLER  whether it reads through a sampler
"""

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards, mix
from notes import note, setting


def numbered(name, shards):
    def read(shard, start):
        return (f"{name} {index}" for index in range(16 * shard + start, 16 * shard + 16))

    return Shards([16] * shards, read, global_batch=16)


def batches(until):
    if setting("SAMPLER"):
        sampler = data.sampler(job)
        yield from sampler.steps(DataLoader(data, batch_sampler=sampler, collate_fn=list), until)
    else:
        for step in job.steps(until):
            step.use(data)
            yield step, [data[position] for position in step.samples if position != 175]


data = numbered("page", 40)
if setting("MIX"):
    data = mix([data, numbered("book", 41)], {0: [3, 1], 320: [1, 1]})

model = torch.nn.Linear(1, 1)
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16) as job:
    for step, items in batches(int(setting("UNTIL"))):
        model(torch.ones(1)).square().backward()
        if step.commit():
            note("items", step=step.number, items=items)
