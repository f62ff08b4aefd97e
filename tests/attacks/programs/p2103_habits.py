"""Two layers that should both learn to give 1, in a loop with the mistake that HABIT names. With SOUND=1 there are no
local steps.
"""

import torch
from notes import note, setting

import instep.torch

HABIT = setting("HABIT")
model = first, second = torch.nn.ModuleList(torch.nn.Linear(1, 1, bias=False) for _ in range(2))
for layer in model:
    torch.nn.init.zeros_(layer.weight)
optimizers = [torch.optim.SGD(layer.parameters(), lr=0.1) for layer in model]
options = {"local_steps": 10, "outer_optimizer": torch.optim.SGD(model.parameters(), lr=1)}


def loss(layer):
    return (layer(torch.ones(1)) - 1).square()


with instep.torch.join(model, optimizers, batch=1, **({} if setting("SOUND") == "1" else options)) as job:
    for step in job.steps(until=100):
        loss(first).backward()
        # A generator's loss goes through the discriminator, and pulls it the other way.
        (loss(second) - loss(first) if HABIT == "gan" else loss(second)).backward()
        if HABIT == "zero_grad":
            model.zero_grad()
        step.advance()
    note("ends", outcome=job.outcome, weights=[layer.weight.item() for layer in model])
