"""Trains twelve steps under DiLoCo. Each sets a slope, which is the model's extra state and is passed on as FORM says.

Every third step then calls `job.evaluate`. With UNSAVED=1 only the layer has the slope.
"""

import types

import torch
from notes import note, setting

import instep.torch

FORM, IS_UNSAVED = setting("FORM"), setting("UNSAVED") == "1"


class Activation(torch.nn.Module):
    def __init__(self, config):
        super().__init__()
        self.config, self.slope, self.bounds = config, None, None

    def used(self):
        return {"config": self.config.slope, "number": self.slope, "tuple": self.bounds and self.bounds[1]}[FORM]

    def forward(self, inputs):
        return torch.nn.functional.leaky_relu(inputs, self.used())


class Model(torch.nn.Sequential):
    def __init__(self):
        super().__init__(torch.nn.Linear(4, 4), Activation(types.SimpleNamespace(slope=None)))
        self.set_slope(1.0)

    def set_slope(self, slope):
        self.slope = 1.0 if IS_UNSAVED else slope
        if FORM == "config":
            self[1].config.slope = slope
        elif FORM == "tuple":
            self[1].bounds = 0.0, slope
        else:
            self[1].slope = slope

    def get_extra_state(self):
        return {"slope": self.slope}

    def set_extra_state(self, state):
        if not IS_UNSAVED:
            self.set_slope(state["slope"])


def evaluate(number):
    if number % 3 == 0:
        job.evaluate(lambda share: {"items": len(share)}, 2)


torch.manual_seed(0)
model = Model()
inner, outer = torch.optim.SGD(model.parameters(), 0.01), torch.optim.SGD(model.parameters(), 1)

with instep.torch.join(model, inner, batch=2, local_steps=4, outer_optimizer=outer) as job:
    for step in job.steps(12):
        model.set_slope(1 / step.number)
        evaluate(step.number)
        model(torch.ones(4)).square().mean().backward()
        note("slopes", step=step.number, used=model[1].used())
        step.advance()
