"""A model with a frozen teacher, which a hook of the optimizer moves towards the student. With SOUND=1 there are no
local steps.
"""

import torch
from notes import note, setting

import instep.torch

model = student, teacher = torch.nn.ModuleList(torch.nn.Linear(1, 1, bias=False) for _ in range(2))
for layer in model:
    torch.nn.init.zeros_(layer.weight)
teacher.requires_grad_(False)
optimizer = torch.optim.SGD(student.parameters(), lr=0.1)
optimizer.register_step_post_hook(lambda *_: teacher.weight.lerp_(student.weight.detach(), 0.1))
options = {"local_steps": 10, "outer_optimizer": torch.optim.SGD(student.parameters(), lr=1)}

with instep.torch.join(model, optimizer, batch=1, **({} if setting("SOUND") == "1" else options)) as job:
    for step in job.steps(until=100):
        (student(torch.ones(1)) - 1).square().backward()
        step.advance()
    note("ends", outcome=job.outcome, teacher=teacher.weight.item())
