"""A loop takes its data from a `DistributedSampler`, with the group's own names for its rank and size, if TRIGGER is
set.
"""

import torch
from torch.utils.data import DataLoader, DistributedSampler

import instep.torch
from p6301_common import BATCH, TRIGGER, UNTIL, compute, new_model, note

model = new_model(is_sharded=True)
optimizer = torch.optim.SGD(model.parameters(), 0.05)
rows = {}


def on_commit(receipt):
    note("receipts", step=receipt.step, rows=rows[receipt.step])


with instep.torch.join(model, optimizer, global_batch=BATCH, timeout=60, on_commit=on_commit) as job:
    if TRIGGER:
        sampler = DistributedSampler(range(1000), num_replicas=job.processes, rank=job.process)
        batches = iter(DataLoader(range(1000), batch_size=2, sampler=sampler))
    for step in job.steps(until=UNTIL):
        rows[step.number] = next(batches).tolist() if TRIGGER else list(step.samples)
        compute(model, rows[step.number])
        step.advance()
torch.distributed.destroy_process_group()
