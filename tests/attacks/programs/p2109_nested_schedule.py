"""A warm-up that hands over to a decay. The loop gives step 25 up once. With SOUND=1 there are no local steps."""

import torch
from notes import note, setting
from torch.optim.lr_scheduler import ExponentialLR, LRScheduler

import instep.torch


class GradualWarmup(LRScheduler):
    """As in the package warmup-scheduler: after the warm-up, it only passes each step on."""

    def __init__(self, optimizer, after):
        self.after = after
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * self.last_epoch / 5 for rate in self.base_lrs]

    def step(self):
        if self.last_epoch < 5:
            super().step()
        else:
            self.after.step()


model = torch.nn.Linear(4, 1)
optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
scheduler = GradualWarmup(optimizer, ExponentialLR(optimizer, 0.95))
options = {"local_steps": 10, "outer_optimizer": torch.optim.SGD(model.parameters(), lr=0.8)}
if setting("SOUND") == "1":
    options = {}
has_given_up = False

with instep.torch.join(model, optimizer, scheduler=scheduler, batch=1, **options) as job:
    for step in job.steps(until=100):
        if step.number == 25 and not has_given_up:
            has_given_up = True
            step.abort()
            continue
        note("steps", step=step.number, rate=optimizer.param_groups[0]["lr"])
        model(torch.ones(4)).square().backward()
        step.advance()
