"""Trains on token files in the lab, through `data.sampler(job)`, and notes the first token of each committed row.

SETS       for each set, its folder and its further options, as JSON
WEIGHTS    those of the mix, as JSON. Without them there is one set and no mix.
BEGINS_AT  the sampler's
UNTIL      the last step
"""

import json

import torch
from torch.utils.data import DataLoader

import instep.torch
from instep.data import from_tokens, mix
from notes import LAB, note, setting

sets = [from_tokens(f"{LAB}/{name}/*.npy", 8, global_batch=16, **more) for name, more in json.loads(setting("SETS"))]
weights = {int(position): each for position, each in json.loads(setting("WEIGHTS", "{}")).items()}
data = mix(sets, weights) if weights else sets[0]
beginning = {"begins_at": int(setting("BEGINS_AT"))} if setting("BEGINS_AT") else {}

model = torch.nn.Linear(1, 1)
with instep.torch.join(model, torch.optim.SGD(model.parameters(), lr=0.01), global_batch=16) as job:
    sampler = data.sampler(job, **beginning)
    for step, batch in sampler.steps(DataLoader(data, batch_sampler=sampler), int(setting("UNTIL"))):
        model(torch.ones(1)).square().backward()
        if step.commit():
            note("items", step=step.number, items=batch[:, 0].tolist())
