"""DiLoCo with ten local steps, in four loops that each end by `break` after LENGTH steps."""

import torch
from notes import note, setting

import instep.torch

model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
options = {"local_steps": 10, "outer_optimizer": torch.optim.SGD(model.parameters(), lr=0.8)}

with instep.torch.join(model, optimizer, batch=1, **options) as job:
    for epoch in range(1, 5):
        for step in job.steps():
            note("steps", step=step.number, sample=step.samples[0])
            model(torch.ones(4)).square().backward()
            step.advance()
            if step.number >= epoch * int(setting("LENGTH")):
                break
