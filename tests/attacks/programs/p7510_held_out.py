"""Trains on an array of its own. Every seventh step begins by evaluating a held-out set of `instep.data`.

SHARED  whether that goes through `job.evaluate` after the step instead
"""

import numpy as np

import instep
from instep.data import Shards
from notes import note, setting

rows = np.arange(1000.0)
held_out = Shards([250], lambda _, start: range(start, 250))
with instep.join({}, lambda update: None, global_batch=16) as job:
    for step in job.steps(until=20):
        is_due = step.number % 7 == 0
        if is_due and not setting("SHARED"):
            note("evaluations", total=sum(held_out))
        step.submit("mean", rows[step.samples].mean(keepdims=True), "sample_mean")
        if step.commit():
            note("receipts", step=step.number)
        if is_due and setting("SHARED"):
            job.evaluate(lambda share: {"total": sum(held_out[index] for index in share)}, len(held_out))
