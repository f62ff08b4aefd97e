"""Takes ten steps through a sampler, and then reads books by position, up to the step UNTIL. Step 15 has a bad batch,
which it skips without reading it.

USE  whether the second loop calls `step.use`
"""

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards
from notes import setting

pages = Shards([160], lambda _, start: range(start, 160))
books = Shards([640], lambda _, start: range(start, 640), begins_at=160)

model = torch.nn.Linear(1, 1)
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16) as job:
    sampler = pages.sampler(job)
    for step, _ in sampler.steps(DataLoader(pages, batch_sampler=sampler), 10):
        model(torch.ones(1)).square().backward()
        step.commit()
    for step in job.steps(int(setting("UNTIL"))):
        if setting("USE"):
            step.use(books)
        items = [] if step.number == 15 else [books[position] for position in step.samples]
        (model(torch.ones(1)).square() * len(items)).backward()
        step.commit()
