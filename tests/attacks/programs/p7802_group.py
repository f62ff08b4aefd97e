"""The loop of docs/groups.md, for five steps."""

import torch

import instep.torch
from notes import note

torch.distributed.init_process_group("gloo")
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.001)

with instep.torch.join(model, optimizer, batch=4) as job:
    for step in job.steps(until=5):
        model(torch.tensor(step.samples)[:, None].sin()).square().mean().backward()
        if receipt := step.commit():
            note("receipts", step=receipt.step)
