"""A loop that notes the rate of each step. HABIT names its schedule, and RATE is the optimizer's own."""

import torch
from notes import note, setting
from torch.optim.lr_scheduler import LinearLR, ReduceLROnPlateau

import instep.torch

HABIT, RATE = setting("HABIT"), float(setting("RATE"))
model = torch.nn.Linear(4, 1)
optimizer = torch.optim.AdamW(model.parameters(), lr=RATE)
options = {}


def decay(update):
    optimizer.param_groups[0]["lr"] = RATE * (1 - update.step / 50)


if HABIT == "decay by hand":
    options["on_apply"] = decay
if HABIT == "decay by a scheduler":
    options["scheduler"] = LinearLR(optimizer, 1, 0, 50)
if "warm-up" in HABIT:
    options["scheduler"] = LinearLR(optimizer, 0.1, 1, 5)
if "plateau" in HABIT:
    plateau = ReduceLROnPlateau(optimizer, patience=20)
    options |= {"extra_state": {"plateau": plateau}, "on_apply": lambda _: plateau.step(1.0)}

with instep.torch.join(model, optimizer, global_batch=4, **options) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        note("steps", step=step.number, rate=optimizer.param_groups[0]["lr"])
        model(torch.ones(4)).square().backward()
        step.advance()
