"""Trains on pages through their sampler up to step 10. It ends at the step UNTIL, and THEN says what follows.

THEN=mix    a mix of books and files, through its sampler. With START, it is a new job from that step's checkpoint
THEN=pause  ten steps on data of its own, and then the pages again
SKIP        whether it leaves out the first phase if the job is past that
"""

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards, mix
from notes import note, setting

START, UNTIL = int(setting("START", "0")), int(setting("UNTIL"))


def numbered(name, shards):
    def read(shard, start):
        return (f"{name} {index}" for index in range(16 * shard + start, 16 * shard + 16))

    return Shards([16] * shards, read, global_batch=16)


def train(step, items):
    model(torch.ones(1)).square().backward()
    if step.commit():
        note("items", step=step.number, items=items)


def phase(data, until, **keywords):
    sampler = data.sampler(job, **keywords)
    for step, items in sampler.steps(DataLoader(data, batch_sampler=sampler, collate_fn=list), min(until, UNTIL)):
        train(step, items)


pages, model = numbered("page", 40), torch.nn.Linear(1, 1)
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16, start_step=START) as job:
    if job.applied < 10 or not setting("SKIP"):
        phase(pages, 10, **({"begins_at": 0} if START else {}))
    if setting("THEN") == "mix":
        phase(mix([numbered("book", 20), numbered("file", 21)], [1, 1]), UNTIL, **({"begins_at": 160} if START else {}))
    else:
        for step in job.steps(min(20, UNTIL)):
            train(step, [])
        phase(pages, UNTIL)
