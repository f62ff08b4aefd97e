"""Trains by DiLoCo up to local step UNTIL, saves a checkpoint, and begins from that if there is one.

The schedule is a `ChainedScheduler` if TRIGGER is set, and otherwise the one scheduler inside it.
"""

import torch
from torch.optim.lr_scheduler import ChainedScheduler, ExponentialLR

import instep.torch
from notes import LAB, note, setting

model = torch.nn.Linear(4, 1)
optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
scheduler = ExponentialLR(optimizer, 0.95)
if setting("TRIGGER") == "True":
    scheduler = ChainedScheduler([scheduler])
outer = torch.optim.SGD(model.parameters(), lr=0.8, momentum=0.5, nesterov=True)
parts, path, start = {"model": model, "optimizer": optimizer, "scheduler": scheduler}, LAB / "checkpoint", 0
if path.exists():
    saved = torch.load(path)
    start = saved["step"]
    for name, part in parts.items():
        part.load_state_dict(saved[name])

options = {"local_steps": 4, "outer_optimizer": outer, "start_step": start, "start_cursor": 0}
with instep.torch.join(model, optimizer, scheduler=scheduler, batch=8, **options) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        x = torch.tensor([[i % 2, i % 3, i % 5, i % 7] for i in step.samples], dtype=torch.float32)
        (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
        note("rates", step=step.number, rate=optimizer.param_groups[0]["lr"])
        step.advance()
    torch.save({"step": job.applied} | {name: part.state_dict() for name, part in parts.items()}, path)
