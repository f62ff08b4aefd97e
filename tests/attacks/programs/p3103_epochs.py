"""Trains stages of ten steps with four samples each. SIZES has each stage's data set, which gets a sampler of its own.

It saves a checkpoint after step LAST. With LOADS=1 it begins a new job from that. With STATES=1 it says where each
sampler has begun.
"""

import torch
from notes import LAB, note, setting

import instep.torch

LAST = int(setting("LAST"))
model, start = torch.nn.Linear(1, 1), {}
if setting("LOADS") == "1":
    weights, step = torch.load(LAB / "checkpoint")
    model.load_state_dict(weights)
    start = {"start_step": step, "start_cursor": 4 * step}

with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), global_batch=4, **start) as job:
    taken = []
    for stage, size in enumerate(sizes := list(map(int, setting("SIZES").split()))):
        place = {"begins_at": 40 * sizes.index(size)} if setting("STATES") == "1" else {}
        sampler = instep.torch.Sampler(job, size, **place)
        loader = torch.utils.data.DataLoader(torch.arange(size), batch_sampler=sampler)
        for step, items in sampler.steps(loader, min(10 * stage + 10, LAST)):
            model(items[:, None] / size).square().mean().backward()
            if step.advance():
                taken.append((sampler, size, step.samples, items.tolist()))
    for sampler, size, positions, items in taken:
        note("batches", size=size, items=items, named=list(map(sampler.index, positions)))
torch.save((model.state_dict(), job.applied), LAB / "checkpoint")
