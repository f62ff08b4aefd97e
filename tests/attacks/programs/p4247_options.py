"""Trains STEPS steps of a model with a compiled block. `on_apply` lowers a number in the dict that is its extra state.

It reaches that dict by a variable of the program, or with BY_MODEL=1 through the model.
"""

import torch
from notes import setting

import instep.torch


class Model(torch.nn.Module):
    def __init__(self, options):
        super().__init__()
        self.block, self.options = torch.compile(torch.nn.Linear(4, 4), backend="eager"), options

    def get_extra_state(self):
        return self.options

    def set_extra_state(self, state):
        self.options = state

    def forward(self, inputs):
        return self.block(inputs) * self.options["scale"]


def on_apply(_):
    (model.options if setting("BY_MODEL") == "1" else options)["scale"] *= 0.9


options = {"scale": 1.0}
model = Model(options)

with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.05), batch=2, on_apply=on_apply) as job:
    for step in job.steps(int(setting("STEPS"))):
        model(torch.ones(4)).square().mean().backward()
        step.advance()
