"""Trains twelve steps under DiLoCo. Each sets a slope, which is the model's extra state and is passed on to a layer.

Every third step then calls `job.evaluate`. With UNSAVED=1 only the layer has the slope.
"""

import torch
from notes import note, setting

import instep.torch

IS_UNSAVED = setting("UNSAVED") == "1"


class Model(torch.nn.Sequential):
    def __init__(self):
        super().__init__(torch.nn.Linear(4, 4), torch.nn.LeakyReLU())
        self.set_slope(1.0)

    def set_slope(self, slope):
        self.slope, self[1].negative_slope = 1.0 if IS_UNSAVED else slope, slope

    def get_extra_state(self):
        return {"slope": self.slope}

    def set_extra_state(self, state):
        if not IS_UNSAVED:
            self.set_slope(state["slope"])


def evaluate(number):
    if number % 3 == 0:
        job.evaluate(lambda share: {"items": len(share)}, 2)


model = Model()
inner, outer = torch.optim.SGD(model.parameters(), 0.01), torch.optim.SGD(model.parameters(), 1)

with instep.torch.join(model, inner, batch=2, local_steps=4, outer_optimizer=outer) as job:
    for step in job.steps(12):
        model.set_slope(1 / step.number)
        evaluate(step.number)
        model(torch.ones(4)).square().mean().backward()
        note("slopes", step=step.number, used=model[1].negative_slope)
        step.advance()
