"""Programs with several samplers. Each notes the items of every step, and the pass that they belong to.

CASE   `shards`: a pass over one set of shards, and then a pass over another.
       `epochs`: DiLoCo with a sampler for each epoch, whose loop ends by `break`.
       `pairs`: a loop that takes items by `index`, and from some step on pairs them with those of a second data set.
SOUND  1 leaves the trigger out.
"""

import torch
from notes import note, setting
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards

SOUND = setting("SOUND") == "1"
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)


def train(step, lap, items):
    note("items", lap=lap, items=items)
    model(torch.ones(1)).square().backward()
    step.advance()


def shards():
    sizes, until = {"global_batch": 16, "micro_batch": 4}, 0
    with instep.torch.join(model, optimizer, **sizes) as job:
        for lap, count in enumerate([20 if SOUND else 25, 10]):
            data = Shards([80] * count, lambda shard, start: range(80 * shard + start, 80 * (shard + 1)), **sizes)
            sampler, until = data.sampler(job), until + len(data) // 16
            for step, batch in sampler.steps(DataLoader(data, batch_sampler=sampler), until):
                train(step, lap, batch.tolist())


def epochs():
    length, outer = 20 if SOUND else 25, torch.optim.SGD(model.parameters(), lr=0.8)
    with instep.torch.join(model, optimizer, global_batch=16, local_steps=10, outer_optimizer=outer) as job:
        for epoch in range(4):
            sampler = instep.torch.Sampler(job, 16 * length, seed=epoch)
            for step, batch in sampler.steps(DataLoader(range(16 * length), batch_sampler=sampler)):
                train(step, epoch, batch.tolist())
                if step.number == (epoch + 1) * length:
                    break


def pairs():
    with instep.torch.join(model, optimizer, global_batch=16, samples=1600) as job:
        labelled = instep.torch.Sampler(job, 800)
        unlabelled = instep.torch.Sampler(job, 5000) if SOUND else None
        for step in job.steps(until=50):
            train(step, 0, list(map(labelled.index, step.samples)))
        unlabelled = unlabelled or instep.torch.Sampler(job, 5000)
        for step, _ in unlabelled.steps(DataLoader(range(5000), batch_sampler=unlabelled)):
            train(step, 1, list(map(labelled.index, step.samples)))


{"shards": shards, "epochs": epochs, "pairs": pairs}[setting("CASE")]()
