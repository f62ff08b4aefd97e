"""DiLoCo on a linear model, with an optimizer that keeps its own, more precise copy of the weights. With SOUND=1 it
keeps none.
"""

import torch
from notes import note, setting

import instep.torch


class MasterSGD(torch.optim.Optimizer):
    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter]["master"] = parameter.detach().double()

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for parameter in group["params"]:
                parameter.copy_(self.state[parameter]["master"].sub_(parameter.grad, alpha=group["lr"]))


model = torch.nn.Linear(2, 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = (torch.optim.SGD if setting("SOUND") == "1" else MasterSGD)(model.parameters(), lr=0.01)
outer = torch.optim.SGD(model.parameters(), lr=1)

with instep.torch.join(model, optimizer, batch=2, local_steps=10, outer_optimizer=outer) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        (model(torch.eye(2)) - 1).square().mean().backward()
        step.advance()
    note("ends", outcome=job.outcome, weight=model.weight[0, 0].item())
