"""Trains by DiLoCo. The inner optimizer has a group with DECAY. With LOADS it loads a file that it has saved itself.

With FREEZES, the first layer is frozen before `join`.
"""

import time

import torch

import instep.torch
from notes import note, setting


class Sign(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.001, "weight_decay": 0.0})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for each in (it for it in group["params"] if it.grad is not None):
                each.sub_(each.grad.sign() + group["weight_decay"] * each, alpha=group["lr"])


model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 1))
model[0].requires_grad_(not setting("FREEZES"))
matrices, others = ([it for it in model.parameters() if it.dim() == count] for count in (2, 1))
groups = [{"params": matrices, "weight_decay": float(setting("DECAY", 0.01))}, {"params": others, "weight_decay": 0}]
optimizer = Sign(groups) if setting("OWN") else torch.optim.AdamW(groups, lr=0.001)
if setting("LOADS"):
    optimizer.load_state_dict(optimizer.state_dict())
outer = torch.optim.SGD(model.parameters(), lr=0.8, momentum=0.5, nesterov=True)


def on_commit(receipt):
    note("receipts", step=receipt.step)


with instep.torch.join(model, optimizer, batch=8, local_steps=4, outer_optimizer=outer, on_commit=on_commit) as job:
    for step in job.steps():
        time.sleep(0.03)
        x = torch.tensor([[i % 2, i % 3, i % 5, i % 7] for i in step.samples], dtype=torch.float32)
        (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
        step.advance()
