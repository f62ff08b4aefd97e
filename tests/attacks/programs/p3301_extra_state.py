"""Trains a model with extra state, and notes its weights. LOOP says what changes that state:

- `phases`: each step takes one of three records from a table. `fresh`: it makes an equal record.
- `tables`: the same with dicts of numbers, one for each half of the run. `copies`: it copies the dict.
- `copy_`: the forward pass keeps a running mean with `copy_`. `assign`: it assigns the same mean.
- `element`: each step sets one element of the mean. `elements`: it sets them all.

With LOCAL_STEPS=0 the loop is a plain one, and the model has a compiled block. The run ends after step LAST.
"""

import dataclasses
import enum

import torch
from notes import note, setting

import instep.torch

LOOP, LOCAL_STEPS = setting("LOOP"), int(setting("LOCAL_STEPS"))
Activation = enum.Enum("Activation", "NONE TANH RELU")


@dataclasses.dataclass
class Phase:
    activation: Activation


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        layer = torch.nn.Linear(4, 4)
        self.block = layer if LOCAL_STEPS else torch.compile(layer, backend="eager")
        self.phase, self.options, self.mean = Phase(Activation.NONE), {"scale": 1.0}, torch.zeros(4)

    def get_extra_state(self):
        return {"activation": self.phase.activation.name, "options": dict(self.options), "mean": self.mean}

    def set_extra_state(self, state):
        self.phase = Phase(Activation[state["activation"]])
        self.options, self.mean = dict(state["options"]), state["mean"].clone()

    def forward(self, x):
        if LOOP == "copy_":
            self.mean.copy_(0.9 * self.mean + 0.1 * x.mean(0))
        elif LOOP == "assign":
            self.mean = 0.9 * self.mean + 0.1 * x.mean(0)
        y = self.block(x - self.mean) * self.options["scale"]
        if self.phase.activation is Activation.TANH:
            return y.tanh(), "TANH"
        if self.phase.activation is Activation.RELU:
            return y.relu(), "RELU"
        return y, "NONE"


torch.manual_seed(0)
model, phases, tables = Model(), list(map(Phase, Activation)), [{"scale": 0.5}, {"scale": 0.25}]
diloco = {"local_steps": LOCAL_STEPS, "outer_optimizer": torch.optim.SGD(model.parameters(), 1)} if LOCAL_STEPS else {}

with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.01), global_batch=4, **diloco) as job:
    for step in job.steps(int(setting("LAST"))):
        meant = Activation.NONE
        if LOOP in ("phases", "fresh"):
            meant = Activation(step.number % 3 + 1)
            model.phase = phases[step.number % 3] if LOOP == "phases" else Phase(meant)
        elif LOOP in ("tables", "copies"):
            table = tables[step.number > 12]
            model.options = table if LOOP == "tables" else dict(table)
        elif LOOP in ("element", "elements"):
            model.mean[0 if LOOP == "element" else slice(None)] = step.number / 100
        x = torch.tensor([[i % 2, i % 3, i % 5, i % 7] for i in step.samples], dtype=torch.float32)
        y, used = model(x)
        (y - 1).square().mean().backward()
        note("activations", step=step.number, meant=meant.name, used=used)
        step.advance()
note("weights", values=[each.tolist() for each in model.parameters()], mean=model.mean.tolist())
