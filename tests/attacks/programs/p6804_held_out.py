"""Trains on a mix, and every tenth step also submits a loss on held-out data, which a function makes when it is called.

HELD_OUT  `mix` or `set`
UNTIL     the last step
"""

import instep
from instep.data import Shards, mix
from notes import note, setting


def numbers(first, count):
    return Shards([count], lambda _, start: range(first + start, first + count), global_batch=16)


def held_out_loss():
    web, code = numbers(100_000, 40), numbers(200_000, 24)
    data = mix([web, code], [3, 1]) if setting("HELD_OUT") == "mix" else web
    return sum(data[position] for position in range(16)) / 16


data = mix([numbers(0, 5000), numbers(10_000, 2000)], [3, 1])
with instep.join({}, lambda update: None, global_batch=16) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        items = [data[position] for position in step.samples]
        if step.number % 10 == 0:
            step.submit("held-out loss", held_out_loss(), "mean")
        if receipt := step.commit():
            note("receipts", step=receipt.step, items=items)
