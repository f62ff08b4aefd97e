"""Submits a sum of the type that DTYPE names in each of 500 local steps."""

import torch
from notes import note, setting

import instep.torch

model = torch.nn.Linear(4, 1)
value = torch.tensor(int(setting("VALUE")), dtype=getattr(torch, setting("DTYPE")))
options = {"local_steps": 500, "outer_optimizer": torch.optim.SGD(model.parameters(), lr=0.8)}
options["on_apply"] = lambda update: note("sums", total=float(update["total"]))

with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), batch=1, **options) as job:
    for step in job.steps(until=500):
        model(torch.ones(4)).square().backward()
        step.submit("total", value, "sum")
        step.advance()
