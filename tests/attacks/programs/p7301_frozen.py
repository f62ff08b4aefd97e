"""Trains two layers, and notes each step's averaged gradient of the first beside that of plain PyTorch on all samples.

With FREEZE the program freezes that layer before `join`.
"""

import copy
import time

import torch

import instep.torch
from notes import note, setting

BATCH = 8
torch.manual_seed(0)
data = torch.randn(64, 4, dtype=torch.float64) + 1
model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 1)).double()
plain = copy.deepcopy(model)
model[0].requires_grad_(setting("FREEZE") != "1")
optimizer = torch.optim.SGD(model.parameters(), lr=1e-4)
norms = {}


def loss_of(network, samples):
    return (network(data[[position % len(data) for position in samples]]) - 9).square().mean()


def on_apply(update):
    if model[0].weight.grad is not None:
        norms[update.step] = float(model[0].weight.grad.norm())


def on_commit(receipt):
    facts = {"got": norms.get(receipt.step), "right": right[receipt.step], "members": len(receipt.members)}
    note("receipts", step=receipt.step, **facts)


right = {}
with instep.torch.join(model, optimizer, global_batch=BATCH, on_apply=on_apply, on_commit=on_commit) as job:
    for step in job.steps():
        time.sleep(0.05)
        plain.load_state_dict(model.state_dict())
        loss = loss_of(plain, range((step.number - 1) * BATCH, step.number * BATCH))
        right[step.number] = float(torch.autograd.grad(loss, plain[0].weight)[0].norm())
        loss_of(model, step.samples).backward()
        step.advance()
