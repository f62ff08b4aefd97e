"""Trains on one set and evaluates on another between steps. A step has two micro-batches."""

import numpy as np

import instep
from instep.data import Shards
from notes import note, setting


def numbers(first):
    return Shards([400], lambda _, start: range(first + start, first + 400), seed=first)


data = numbers(0)
held_out = numbers(1000) if setting("HELD_OUT") else None
with instep.join({}, lambda update: None, global_batch=8, micro_batch=4) as job:
    for step in job.steps(until=6):
        step.submit("total", np.array([sum(data[position] for position in step.samples)], float), "sum")
        if step.commit():
            note("receipts", step=step.number)
    if held_out:
        job.evaluate(lambda share: {"total": sum(held_out[index] for index in share)}, len(held_out))
