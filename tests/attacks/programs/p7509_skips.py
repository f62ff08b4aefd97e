"""Reads one set at `step.samples` up to the step UNTIL, but reads nothing in the step SKIPPED, whose batch is bad."""

import instep
from instep.data import Shards
from notes import note, setting

data = Shards([1000], lambda _, start: range(start, 1000))
with instep.join({}, lambda update: None, global_batch=16) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        items = [] if step.number == int(setting("SKIPPED", 0)) else [data[position] for position in step.samples]
        if step.commit():
            note("receipts", step=step.number, items=items)
