"""Trains on 1,000 pages from position 160 on, and notes the items of each committed step.

BY_HAND     whether it subtracts that position, in place of giving the set `begins_at`
BOOKS_FROM  the position from which books are mixed in, if any
UNTIL       the last step
"""

import instep
from instep.data import Shards, mix
from notes import note, setting


def numbers(first, **more):
    def read(shard, start):
        return range(first + 25 * shard + start, first + 25 * (shard + 1))

    return Shards([25] * 40, read, global_batch=16, seed=first, **more)


start = 160 if setting("BY_HAND") else 0
old, data = numbers(20_000), numbers(0, begins_at=None if start else 160)
if setting("BOOKS_FROM"):
    data, start = mix([data, numbers(10_000)], {0: [1, 0], int(setting("BOOKS_FROM")): [3, 1]}), 0

with instep.join({}, lambda update: None, global_batch=16) as job:
    for step in job.steps(until=10):
        items = [old[position] for position in step.samples]
        step.advance()
    for step in job.steps(until=int(setting("UNTIL"))):
        items = [data[position - start] for position in step.samples]
        if step.commit():
            note("items", items=items)
