"""Clips each gradient at twice the running mean of the norms, which `on_apply` keeps. The sample BAD has a NaN."""

import math

import torch

import instep.torch
from notes import note, setting

model = torch.nn.Linear(2, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
norms = {"mean": 1.0}


def clip(*_):
    torch.nn.utils.clip_grad_norm_(model.parameters(), 2 * norms["mean"])


def on_apply(update):
    norms["mean"] = 0.9 * norms["mean"] + 0.1 * job.grad_norm


optimizer.register_step_pre_hook(clip)
options = {"clip_grad_norm": math.inf, "extra_state": {"norms": norms}, "on_apply": on_apply}
with instep.torch.join(model, optimizer, global_batch=4, **options) as job:
    for step in job.steps(20):
        inputs = torch.tensor([[1, math.nan if it == int(setting("BAD")) else it % 3] for it in step.samples]).float()
        model(inputs).square().mean().backward()
        step.advance()
    note("ends", outcome=job.outcome, mean=norms["mean"], weight=model.weight.sum().item())
