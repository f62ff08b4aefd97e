"""Trains on pages up to the step UNTIL. Every fifth step also computes a loss on a held-out mix, which it makes."""

import instep
from instep.data import Shards, mix
from notes import note, setting


def numbers(count):
    return Shards([count], lambda _, start: range(start, count))


def held_out_loss():
    return sum(mix([numbers(30), numbers(20)]))


pages = numbers(640)
if setting("KEEP"):
    held_out = mix([numbers(30), numbers(20)])
with instep.join({}, lambda update: None, global_batch=16) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        if setting("USE"):
            step.use(pages)
        items = [pages[position] for position in step.samples]
        if step.number % 5 == 0:
            held_out_loss()
        if step.commit():
            note("items", step=step.number, items=items)
