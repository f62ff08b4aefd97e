"""Trains on two Parquet sets up to the step UNTIL.

MIX  the names of the sets in a mix with the weights 3 and 1. Without it, their samplers take turns of ten steps
"""

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import from_parquet, mix
from notes import LAB, note, setting

sets = {name: from_parquet(LAB / f"{name}.parquet") for name in ("page", "book")}
if names := setting("MIX"):
    turns = [(mix([sets[name] for name in names.split()], [3, 1]), int(setting("UNTIL")))]
else:
    turns = zip([*sets.values()] * 2, range(10, 50, 10), strict=True)

model = torch.nn.Linear(1, 1)
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16) as job:
    for data, until in turns:
        sampler = data.sampler(job)
        for step, rows in sampler.steps(DataLoader(data, batch_sampler=sampler, collate_fn=list), until):
            model(torch.ones(1)).square().backward()
            if step.commit():
                note("items", step=step.number, items=[row["text"] for row in rows])
