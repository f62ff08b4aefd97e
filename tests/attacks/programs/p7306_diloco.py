"""Trains by DiLoCo with the inner RATE and a decaying schedule, from START_STEP. It notes the rate of each local
step."""

import time

import torch

import instep.torch
from notes import note, setting

model = torch.nn.Linear(4, 1)
optimizer = torch.optim.AdamW(model.parameters(), lr=float(setting("RATE", 0.001)))
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 1000)
outer = torch.optim.SGD(model.parameters(), lr=0.8, momentum=0.5, nesterov=True)
rates = {}


def on_commit(receipt):
    note("receipts", step=receipt.step, rate=rates[receipt.step])


options = {"local_steps": 4, "outer_optimizer": outer, "start_step": int(setting("START_STEP", 0)), "start_cursor": 0}
with instep.torch.join(model, optimizer, scheduler=scheduler, batch=8, on_commit=on_commit, **options) as job:
    for step in job.steps():
        time.sleep(0.03)
        x = torch.tensor([[i % 2, i % 3, i % 5, i % 7] for i in step.samples], dtype=torch.float32)
        (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
        rates[step.outer_number] = optimizer.param_groups[0]["lr"]
        step.advance()
