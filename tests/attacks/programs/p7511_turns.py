"""Takes turns of 10 steps on a mix and on a list, up to the step UNTIL. Each has its sampler."""

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import Shards, mix
from notes import note, setting


def numbers(first):
    return Shards([1000], lambda _, start: range(first + start, first + 1000), seed=first)


data, questions = mix([numbers(0), numbers(10_000)], [3, 1]), list(range(500))
model = torch.nn.Linear(1, 1)
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16) as job:
    turns = [(data, data.sampler(job)), (questions, instep.torch.Sampler(job, len(questions)))]
    for turn, (items, sampler) in enumerate(turns * 2):
        until = min(10 * (turn + 1), int(setting("UNTIL")))
        for step, _ in sampler.steps(DataLoader(items, batch_sampler=sampler), until):
            model(torch.ones(1)).square().backward()
            if step.commit():
                note("receipts", step=step.number)
