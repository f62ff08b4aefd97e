"""A loop that makes the lasting change that HABIT names. With SOUND=1 there are no local steps."""

import torch
from notes import note, setting

import instep.torch

HABIT = setting("HABIT")
model = torch.nn.Sequential(torch.nn.Linear(1, 64, bias=False), torch.nn.Dropout(0.01))
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
options = {"local_steps": 10, "outer_optimizer": torch.optim.SGD(model.parameters(), lr=1)}

with instep.torch.join(model, optimizer, batch=1, **({} if setting("SOUND") == "1" else options)) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        group = optimizer.param_groups[0]
        if HABIT == "rate" and step.number in (100, 200):
            group["lr"] *= 0.1
        if HABIT == "dropout" and step.number == 200:
            model[1].p = 0.5
        note("steps", step=step.number, rate=group["lr"], dropout=model[1].p)
        (model(torch.ones(1)) - torch.linspace(0, 1, 64)).square().sum().backward()
        step.advance()
