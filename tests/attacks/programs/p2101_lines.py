"""One pass over files of 16-byte lines through a `DataLoader` with two processes. Unless SOUND=1, it prints the first
item before.
"""

import itertools

import torch
from notes import LAB, note, setting

import instep.torch
from instep.data import Shards

LINES = 20_000


def read(shard, start):
    with (LAB / f"shard{shard}.txt").open() as file:
        yield from map(int, itertools.islice(file, start, None))


sizes = {"global_batch": 32, "micro_batch": 16}
data = Shards([LINES] * 2, read, **sizes)
if setting("SOUND") != "1":
    print("an example:", data[0])
model = torch.nn.Linear(1, 1)

with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), **sizes) as job:
    sampler = data.sampler(job)
    loader = torch.utils.data.DataLoader(data, batch_sampler=sampler, num_workers=2, multiprocessing_context="fork")
    for step, batch in sampler.steps(loader, until=200):
        right = [shard * LINES + index for shard, index in map(data.locate, step.samples)]
        note("batches", got=batch.tolist(), right=right)
        model(torch.ones(1)).square().backward()
        step.advance()
