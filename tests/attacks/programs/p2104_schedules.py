"""A loop that notes the rate of each step. HABIT names its schedule, and NEW=1 makes that a tenth longer. START is its
`start_step`.
"""

import functools

import torch
from notes import note, setting
from torch.optim.lr_scheduler import CosineAnnealingLR, LambdaLR, LRScheduler

import instep.torch

TOTAL, WARM_UP = 110 if setting("NEW") == "1" else 100, 5


class GradualWarmup(LRScheduler):
    """As in the package warmup-scheduler: after the warm-up, it only passes each step on."""

    def __init__(self, optimizer, after):
        self.after = after
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * self.last_epoch / WARM_UP for rate in self.base_lrs]

    def step(self):
        if self.last_epoch < WARM_UP:
            super().step()
        else:
            self.after.step()
            self.last_epoch += setting("SOUND") == "1"


def linear(step, total):
    return max(0, 1 - step / total)


model = torch.nn.Linear(4, 1)
optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
if setting("HABIT") == "warm_up":
    scheduler = GradualWarmup(optimizer, CosineAnnealingLR(optimizer, TOTAL))
else:
    scheduler = LambdaLR(optimizer, functools.partial(linear, total=TOTAL))

start = int(setting("START", 0))
with instep.torch.join(model, optimizer, scheduler=scheduler, global_batch=4, start_step=start) as job:
    for step in job.steps(until=start + int(setting("STEPS"))):
        note("steps", step=step.number - start, rate=optimizer.param_groups[0]["lr"])
        model(torch.ones(4)).square().backward()
        step.advance()
