"""Trains the kind of model that HABIT names. With SOUND=1 there are no local steps."""

import torch
from notes import note, setting
from torch.nn.utils import prune

import instep.torch

HABIT = setting("HABIT")
model = torch.nn.Sequential(torch.nn.Embedding(8, 4, sparse=HABIT == "sparse"), torch.nn.Linear(4, 1))
if HABIT == "pruned":
    prune.l1_unstructured(model[1], "weight", 0.5)
if HABIT == "blocks":
    model[1] = torch.compile(model[1], backend="eager")
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
options = {"local_steps": 10, "outer_optimizer": torch.optim.SGD(model.parameters(), lr=0.8)}
if setting("SOUND") == "1":
    options = {}


@torch.no_grad()
def on_apply(update):
    model[0].weight.clamp_(-1, 1)


with instep.torch.join(model, optimizer, batch=1, on_apply=on_apply, **options) as job:
    for step in job.steps(until=30):
        model(torch.arange(8)).square().mean().backward()
        step.advance()
    note("ends", outcome=job.outcome)
