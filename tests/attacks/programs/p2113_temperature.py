"""A loop that sets its model's temperature in step 5. Each block is compiled, or with SOUND=1 the whole model."""

import torch
from notes import note, setting

import instep.torch


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.blocks = torch.nn.ModuleList([torch.nn.Linear(4, 4)])
        self.temperature = 1.0

    def forward(self, inputs):
        return (self.blocks[0](inputs) / self.temperature).square().mean()


model = trained = Model()
if setting("SOUND") == "1":
    trained = torch.compile(model, backend="eager")
else:
    model.blocks[0] = torch.compile(model.blocks[0], backend="eager")

with instep.torch.join(trained, torch.optim.AdamW(model.parameters()), batch=1) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        if step.number == 5:
            model.temperature = 0.5
        trained(torch.ones(4)).backward()
        note("steps", step=step.number, temperature=model.temperature)
        step.advance()
