"""The processes share the optimizer's work, as Muon's do: each normalises every Kth momentum, and an all-reduce
follows.

All processes have all momenta, which come from a checkpoint. If TRIGGER is set, the optimizer keeps its rank.
"""

import torch
import torch.distributed as dist

from p6301_common import PLAIN, TRIGGER, new_model, train


def place():
    return (0, 1) if PLAIN else (dist.get_rank(), dist.get_world_size())


class Normalised(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.05})
        if TRIGGER:
            self.rank, self.world_size = place()

    @torch.no_grad()
    def step(self):
        rank, size = (self.rank, self.world_size) if TRIGGER else place()
        (group,) = self.param_groups
        for index, weight in enumerate(group["params"]):
            momentum = self.state[weight]["momentum"].lerp_(weight.grad, 0.1)
            update = momentum / momentum.norm() if index % size == rank else torch.zeros_like(weight)
            if size > 1:
                dist.all_reduce(update)
            weight.add_(update, alpha=-group["lr"])


model = new_model(is_sharded=False)
optimizer = Normalised(model.parameters())
saved = {index: {"momentum": torch.full_like(each, 0.01)} for index, each in enumerate(model.parameters())}
optimizer.load_state_dict(optimizer.state_dict() | {"state": saved})
train(model, optimizer)
