"""A loop clears all gradients if any of them is not finite in any process. In step 3 one row of a table overflows.

The model is sharded if TRIGGER is set.
"""

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import instep.torch
from notes import setting

IS_SHARDED = setting("TRIGGER") == "True"

dist.init_process_group("gloo")
torch.manual_seed(0)
model = torch.nn.Embedding(8, 4)
if IS_SHARDED:
    fully_shard(model, mesh=dist.init_device_mesh("cpu", (dist.get_world_size(),)))
with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.05), global_batch=8, timeout=60) as job:
    for step in job.steps(until=6):
        rows = model(torch.tensor([0, *(sample % 8 for sample in step.samples)]))
        (rows.square().mean() + rows[0].sum() * (torch.inf if step.number == 3 else 1)).backward()
        gradient = model.weight.grad.to_local() if IS_SHARDED else model.weight.grad
        if step.submit("bad", np.array([not gradient.isfinite().all()], np.int32), "max").wait()[0]:
            model.zero_grad()
        step.advance()
dist.destroy_process_group()
