"""Counts the items of one pass through a loader that fetches ahead in a thread. With SOUND=1 it is the stock one."""

import queue
import threading
import time

import torch
from notes import note, setting
from torch.utils.data import DataLoader

import instep.torch

ITEMS = 2400


class BackgroundLoader(DataLoader):
    """The usual `DataLoaderX`, with the `BackgroundGenerator` of the package prefetch_generator."""

    def __iter__(self):
        batches, ready = super().__iter__(), queue.Queue(1)
        threading.Thread(target=lambda: list(map(ready.put, batches)), daemon=True).start()
        while True:
            yield ready.get()


def collate(items):
    time.sleep(0.01)
    return torch.tensor(items)


model, counts = torch.nn.Linear(1, 1), torch.zeros(ITEMS, dtype=torch.int64)
options = {"extra_state": {"counts": counts}, "on_apply": lambda update: counts.add_(torch.tensor(update["counts"]))}

with instep.torch.join(model, torch.optim.SGD(model.parameters()), global_batch=8, samples=ITEMS, **options) as job:
    sampler = instep.torch.Sampler(job, ITEMS)
    kind = DataLoader if setting("SOUND") == "1" else BackgroundLoader
    for step, batch in sampler.steps(kind(range(ITEMS), batch_sampler=sampler, collate_fn=collate)):
        model(torch.ones(1)).square().backward()
        step.submit("counts", batch.bincount(minlength=ITEMS), "sum")
        step.advance()
    note("ends", counts=counts.tolist())
