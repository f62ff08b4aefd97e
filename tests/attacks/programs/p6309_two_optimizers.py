"""The middle layer is sharded and has one optimizer. The outer ones are replicated and have another. There is one loss.

If TRIGGER is set, FSDP reduces the gradients only in a step's last micro-batch.
"""

import torch
import torch.distributed as dist
from safetensors.torch import save_file
from torch.distributed.fsdp import fully_shard

import instep.torch
from p6301_common import BATCH, PLAIN, TRIGGER, UNTIL, compute, new_model, note, summed_loss, tokens_in

model = new_model(is_sharded=False)
if not PLAIN:
    fully_shard(model[2], mesh=dist.init_device_mesh("cpu", (dist.get_world_size(),)))
outer = [*model[0].parameters(), *model[4].parameters()]
optimizers = [torch.optim.SGD(model[2].parameters(), 0.05, momentum=0.9), torch.optim.AdamW(outer, 0.01)]

if PLAIN:
    for first in range(0, UNTIL * BATCH, BATCH):
        model.zero_grad()
        compute(model, range(first, first + BATCH))
        for optimizer in optimizers:
            optimizer.step()
    save_file({f"model/{name}": each for name, each in model.state_dict().items()}, PLAIN)
else:
    options = {"global_batch": BATCH, "micro_batch": 2, "shared_losses": False, "timeout": 60}
    with instep.torch.join(model, optimizers, on_commit=lambda it: note("receipts", step=it.step), **options) as job:
        for step in job.steps(until=UNTIL):
            step.weight = tokens = tokens_in(step.samples)
            for start in range(0, len(step.samples), 2):
                model[2].set_requires_gradient_sync(not TRIGGER or start + 2 >= len(step.samples))
                (summed_loss(model, step.samples[start : start + 2]) / tokens).backward()
            step.advance()
    dist.destroy_process_group()
