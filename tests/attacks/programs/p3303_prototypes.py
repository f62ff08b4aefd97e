"""Trains two stages with `local_steps`, and gives the prototypes new values between them. It notes what stage 2 sees.

With IN_PLACE=1 the forward pass divides its scores with `div_`. It never writes to a weight.
"""

import torch
from notes import note, setting

import instep.torch


class Head(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.prototypes = torch.nn.Parameter(torch.randn(3, 4))

    def forward(self, x):
        return (x @ self.prototypes.T).div(2)


class InPlaceHead(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.prototypes = torch.nn.Parameter(torch.randn(3, 4))

    def forward(self, x):
        return (x @ self.prototypes.T).div_(2)


torch.manual_seed(0)
head = InPlaceHead() if setting("IN_PLACE") == "1" else Head()
model = torch.nn.Sequential(torch.nn.Linear(4, 4), head)
inner, outer = (torch.optim.SGD(model.parameters(), rate) for rate in (0.01, 1))

with instep.torch.join(model, inner, global_batch=4, local_steps=4, outer_optimizer=outer) as job:
    for stage in 1, 2:
        if stage == 2:
            torch.nn.init.eye_(head.prototypes)
        for step in job.steps(12 * stage):
            if step.number == 13:
                note("seen", is_new=head.prototypes.equal(torch.eye(3, 4)))
            x = torch.tensor([[i % 2, i % 3, i % 5, i % 7] for i in step.samples], dtype=torch.float32)
            torch.nn.functional.cross_entropy(model(x), torch.tensor(step.samples) % 3).backward()
            step.advance()
