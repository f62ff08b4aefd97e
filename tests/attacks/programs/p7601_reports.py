"""A hand-written optimizer divides each gradient by its norm. Process 0 prints the time at times, if TRIGGER is set.

Otherwise every process does. The model is sharded.
"""

import time

import torch
import torch.distributed as dist

from p6301_common import PLAIN, TRIGGER, new_model, train


class Normalized(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.05})
        self.count = 0

    @torch.no_grad()
    def step(self):
        self.count += 1
        (group,) = self.param_groups
        for parameter in group["params"]:
            norm = parameter.grad.norm()
            parameter.sub_(parameter.grad * (group["lr"] / (norm if PLAIN else norm.full_tensor()).item()))
        is_speaker = not (PLAIN or (TRIGGER and dist.get_rank()))
        if is_speaker and self.count % 5 == 0:
            print(time.strftime("%X"), "step", self.count)


model = new_model(is_sharded=True)
train(model, Normalized(model.parameters()))
