"""A sharded model has an average of its weights in an unsharded copy, which it updates from `full_tensor()`.

If TRIGGER is set, the loop does so, and `join` is not told of it. The average is written to the file AVERAGE.
"""

import copy
import os

import torch
import torch.distributed as dist
from safetensors.torch import save_file
from torch.distributed.fsdp import fully_shard

import instep.torch
from p6301_common import BATCH, PLAIN, TRIGGER, UNTIL, compute, new_model, note, tokens_in

model = new_model(is_sharded=False)
average = copy.deepcopy(model).requires_grad_(False)
if not PLAIN:
    fully_shard(model, mesh=dist.init_device_mesh("cpu", (dist.get_world_size(),)))
optimizer = torch.optim.SGD(model.parameters(), 0.05)


@torch.no_grad()
def update_average(_=None):
    for mean, weight in zip(average.parameters(), model.parameters(), strict=True):
        mean.lerp_(weight if PLAIN else weight.full_tensor(), 0.1)


if PLAIN:
    for first in range(0, UNTIL * BATCH, BATCH):
        optimizer.zero_grad()
        compute(model, range(first, first + BATCH))
        optimizer.step()
        update_average()
    save_file(average.state_dict(), PLAIN)
else:
    options = {} if TRIGGER else {"extra_state": {"average": average}, "on_apply": update_average}
    options["on_commit"] = lambda receipt: note("receipts", step=receipt.step)
    with instep.torch.join(model, optimizer, global_batch=BATCH, timeout=60, **options) as job:
        for step in job.steps(until=UNTIL):
            step.weight = tokens_in(step.samples)
            compute(model, step.samples)
            if step.advance() and TRIGGER:
                update_average()
    if job.process == 0:
        save_file(average.state_dict(), os.environ["AVERAGE"])
    dist.destroy_process_group()
