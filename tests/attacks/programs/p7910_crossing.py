"""Reads pages before the position BEGINS_AT, and books from there, up to the step UNTIL. MIX adds files later."""

import instep
from instep.data import Shards, mix
from notes import setting


def numbers(count, **options):
    return Shards([count], lambda _, start: range(start, count), **options)


begins_at = int(setting("BEGINS_AT"))
pages, books = numbers(320), numbers(800, begins_at=begins_at)
if setting("MIX"):
    books = mix([books, numbers(90)], {0: [1, 0], 400: [3, 1]})

with instep.join({}, lambda update: None, global_batch=16) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        if setting("MIX"):
            step.use(books)
        items = [(pages if position < begins_at else books)[position] for position in step.samples]
        step.commit()
