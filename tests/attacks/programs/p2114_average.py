"""DiLoCo with an average of the weights in `on_apply`. With DIES=1 the whole run is killed once the job's step 10 is
saved.

With HABIT=frozen, `on_apply` freezes a layer in step 5, and averages only what is trained. With HABIT=skipped it leaves
skipped steps out, and local step 20 has a bad sample.
"""

import os
import signal

import torch
from notes import note, setting

import instep.torch

HABIT = setting("HABIT")
model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 1))
average = {name: each.detach().clone() for name, each in model.named_parameters()}
options = {"local_steps": 4, "outer_optimizer": torch.optim.SGD(model.parameters(), lr=0.8)}


def on_apply(update):
    if HABIT == "frozen" and update.step == 5:
        model[0].requires_grad_(False)
    for name, each in model.named_parameters():
        if each.requires_grad and not (HABIT == "skipped" and job.skipped):
            average[name].lerp_(each.detach(), 0.1)


options |= {"extra_state": {"average": average}, "on_apply": on_apply}
with instep.torch.join(model, torch.optim.AdamW(model.parameters()), batch=1, **options) as job:
    for step in job.steps(until=60):
        is_bad = HABIT == "skipped" and step.number == 20
        model(torch.full([4], torch.nan if is_bad else 1.0)).square().backward()
        step.advance()
        if setting("DIES") == "1" and step.number == 40 and job.flush():
            note("saved", step=job.committed)
            os.killpg(0, signal.SIGKILL)
    note("ends", outcome=job.outcome)
