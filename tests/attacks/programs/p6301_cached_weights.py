"""A hand-written optimizer lists the weights and their momenta in its first step, for PyTorch's `foreach` operations.

The model is sharded if TRIGGER is set.
"""

import torch

from p6301_common import TRIGGER, new_model, train


class Momentum(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.05})
        self.weights, self.momenta = [], []

    def step(self):
        (group,) = self.param_groups
        if not self.weights:
            self.weights = [each.detach() for each in group["params"]]
            self.momenta = [torch.zeros_like(each) for each in self.weights]
        torch._foreach_lerp_(self.momenta, [each.grad for each in group["params"]], 0.1)
        torch._foreach_add_(self.weights, self.momenta, alpha=-group["lr"])


model = new_model(is_sharded=TRIGGER)
train(model, Momentum(model.parameters()))
