"""A plain Accelerate loop on instep: `instep run --workers 4 --dir job -- python train.py`.

Accelerate chooses the device and the precision. instep deals the samples, averages, clips and steps the optimizer.
"""

import torch
from accelerate import Accelerator
from torch.utils.data import DataLoader, TensorDataset

import instep.torch

accelerator = Accelerator()
inputs = torch.randn(1000, 8, generator=torch.Generator().manual_seed(0))
dataset = TensorDataset(inputs, inputs.sum(1, keepdim=True))
model = torch.nn.Linear(8, 1)
optimizer = torch.optim.AdamW(model.parameters(), lr=0.1)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 100)
# The loader is left out, since the job deals the samples.
model, optimizer, scheduler = accelerator.prepare(model, optimizer, scheduler)

with instep.torch.join(
    model, optimizer, scheduler=scheduler, scaler=accelerator.scaler, clip_grad_norm=1.0, global_batch=32
) as job:
    sampler = instep.torch.Sampler(job, len(dataset))
    for step, batch in sampler.steps(DataLoader(dataset, batch_sampler=sampler), until=100):
        if batch is not None:
            x, y = (each.to(accelerator.device) for each in batch)
            accelerator.backward((model(x) - y).square().mean())
        step.advance()

x, y = (each.to(accelerator.device) for each in dataset.tensors)
print(f"{job.outcome} after step {job.applied}, with a loss of {(model(x) - y).square().mean().item():.6f}")
