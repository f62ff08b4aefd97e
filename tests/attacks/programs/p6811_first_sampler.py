"""Takes one pass over 800 items with a sampler whose first step is step 26, and notes them.

CASE  `checkpoint`: the job begins with `start_step=25`, and the sampler has `begins_at="next"`.
      `number`: the same with `begins_at=400`, which is that step's first position.
      `bare`: 25 steps read another set by `step.samples`.
      `sampled`: those 25 steps read it through its sampler.
"""

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards
from notes import note, setting

CASE = setting("CASE")
model = torch.nn.Linear(1, 1)


def numbers(shards):
    return Shards([40] * shards, lambda shard, start: range(40 * shard + start, 40 * shard + 40), global_batch=16)


def train(step):
    model(torch.ones(1)).square().backward()
    return step.commit()


def steps_of(data, until, **keywords):
    sampler = data.sampler(job, **keywords)
    return sampler.steps(DataLoader(data, batch_sampler=sampler), until)


first, second = numbers(10), numbers(20)
beginning = {"checkpoint": {"begins_at": "next"}, "number": {"begins_at": 400}}.get(CASE, {})
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
with instep.torch.join(model, optimizer, global_batch=16, start_step=25 if beginning else 0) as job:
    if CASE == "bare":
        for step in job.steps(until=25):
            items = [first[position] for position in step.samples]
            train(step)
    if CASE == "sampled":
        for step, _ in steps_of(first, 25):
            train(step)
    for step, batch in steps_of(second, 75, **beginning):
        if train(step):
            note("items", items=batch.tolist())
