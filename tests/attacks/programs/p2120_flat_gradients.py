"""An optimizer that reads its gradients from one buffer, of which each `.grad` is a view. With SOUND=1 there are no
local steps.
"""

import torch
from notes import note, setting

import instep.torch


class FlatSGD(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1})
        self.flat = torch.zeros(len(parameters))
        for index, parameter in enumerate(parameters):
            parameter.grad = self.flat[index].view_as(parameter)

    @torch.no_grad()
    def step(self):
        for parameter, gradient in zip(self.param_groups[0]["params"], self.flat, strict=True):
            parameter.sub_(gradient, alpha=self.param_groups[0]["lr"])
        self.flat.zero_()


model = torch.nn.Linear(1, 1)
options = {"local_steps": 10, "outer_optimizer": torch.optim.SGD(model.parameters(), lr=1)}
optimizer = FlatSGD(list(model.parameters()))

with instep.torch.join(model, optimizer, batch=1, **({} if setting("SOUND") == "1" else options)) as job:
    for step in job.steps(until=100):
        loss = (model(torch.ones(1)) - 5).square()
        loss.backward()
        note("steps", loss=loss.item())
        step.advance()
