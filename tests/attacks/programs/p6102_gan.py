"""A GAN. From its third step on, version v2 forgets to detach the generator's output in the discriminator's loss."""

import json
import os
import time
from pathlib import Path

import torch

import instep.torch

LAB, HOST, FORGETS = Path(os.environ["LAB"]), os.environ["NAME"], os.environ["FORGETS"] == "1"


def note(kind, **facts):
    with open(LAB / f"{kind}.{os.getpid()}", "a") as file:
        file.write(json.dumps({"host": HOST, "at": time.monotonic(), **facts}) + "\n")


torch.manual_seed(0)
model = torch.nn.ModuleDict({"generator": torch.nn.Linear(4, 4), "discriminator": torch.nn.Linear(4, 1)})
optimizers = [torch.optim.SGD(part.parameters(), 0.001) for part in model.values()]
generator, discriminator = model.values()

try:
    with instep.torch.join(
        model, optimizers, batch=2, on_commit=lambda receipt: note("receipts", step=receipt.step)
    ) as job:
        for own, step in enumerate(job.steps()):
            time.sleep(0.1)
            noise = (torch.tensor(step.samples)[:, None] * torch.arange(4)).sin()
            fake = generator(noise)
            discriminator.requires_grad_(False)
            discriminator(fake).square().mean().backward(retain_graph=True)
            discriminator.requires_grad_(True)
            (discriminator(fake if FORGETS and own >= 2 else fake.detach()) - 1).square().mean().backward()
            step.advance()
except instep.Error as error:
    note("errors", text=str(error).splitlines()[0])
    raise
