"""An average or an optimizer keeps views of the weights from before `join`. The model is sharded if TRIGGER is set."""

import os

import torch

from p6301_common import TRIGGER, new_model, train


class Average:
    def __init__(self, model):
        self.weights = model.state_dict()
        self.shadow = {name: each.clone() for name, each in self.weights.items()}

    def update(self, _):
        for name, each in self.shadow.items():
            each.lerp_(self.weights[name], 0.2)


class Descent(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.05})
        self.weights = [each.data for each in self.param_groups[0]["params"]]

    def step(self):
        (group,) = self.param_groups
        torch._foreach_add_(self.weights, [each.grad for each in group["params"]], alpha=-group["lr"])


model = new_model(is_sharded=TRIGGER)
if os.environ["HOLDER"] == "optimizer":
    train(model, Descent(model.parameters()))
else:
    average = Average(model)
    compared = {f"extra/average/shadow/{name}": each for name, each in average.shadow.items()}
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    train(model, optimizer, on_apply=average.update, compared=compared, extra_state={"average": average})
