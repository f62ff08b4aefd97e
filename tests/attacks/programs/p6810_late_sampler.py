"""Goes on from a checkpoint at step `START`, with a new set of four billion items whose sampler begins there."""

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards
from notes import note, setting

ROWS, START = 2_000_001, int(setting("START"))
data = Shards([ROWS] * 2000, lambda shard, start: range(shard * ROWS + start, (shard + 1) * ROWS), global_batch=1024)
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
with instep.torch.join(model, optimizer, global_batch=1024, start_step=START) as job:
    sampler = data.sampler(job, begins_at=1024 * START)
    for step, batch in sampler.steps(DataLoader(data, batch_sampler=sampler), START + 3):
        model(torch.ones(1)).square().backward()
        if receipt := step.commit():
            note("receipts", step=receipt.step, items=batch.tolist())
