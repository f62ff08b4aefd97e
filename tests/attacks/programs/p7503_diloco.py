"""Trains by DiLoCo on a mix whose weights change at position 4,000, which it indexes by `step.samples`.

PAUSE_EVERY  after so many local steps it leaves its loop, as for an evaluation, and then begins another
"""

import torch

import instep.torch
from instep.data import Shards, mix
from notes import note, setting


def numbers(first):
    def read(shard, start):
        return range(first + 100 * shard + start, first + 100 * (shard + 1))

    return Shards([100] * 40, read, seed=first)


data = mix([numbers(0), numbers(10_000)], {0: [3, 1], 4000: [1, 1]})
model = torch.nn.Linear(1, 1)
inner, outer = (torch.optim.SGD(model.parameters(), lr=rate) for rate in (0.01, 0.8))
with instep.torch.join(model, inner, global_batch=16, local_steps=4, outer_optimizer=outer) as job:
    while job.applied < 6:
        for step in job.steps(until=24):
            items = torch.tensor([[data[position] / 1e4] for position in step.samples])
            model(items).square().mean().backward()
            step.advance()
            note("steps", step=step.number)
            if step.number % int(setting("PAUSE_EVERY")) == 0:
                break
