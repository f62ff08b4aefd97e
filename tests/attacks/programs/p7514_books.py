"""Reads pages up to the step UNTIL. With BOOKS_AT it mixes in books, whose set has that `begins_at`, if it is not 0."""

import instep
from instep.data import Shards, mix
from notes import note, setting


def numbers(first, **more):
    return Shards([4000], lambda _, start: range(first + start, first + 4000), seed=first, **more)


data = numbers(0)
if setting("BOOKS_AT"):
    data = mix([data, numbers(10_000, begins_at=int(setting("BOOKS_AT")) or None)], [3, 1])
with instep.join({}, lambda update: None, global_batch=16) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        if hasattr(step, "use"):
            step.use(data)
        items = [data[position] for position in step.samples]
        if step.commit():
            note("items", items=items)
