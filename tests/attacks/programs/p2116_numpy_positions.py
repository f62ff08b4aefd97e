"""Counts the items of one pass with `window=512`. A share of over 8 samples is cut by NumPy, or with SOUND=1 by slices.

The worker with LOCAL_RANK 1 is killed half-way.
"""

import os
import signal

import numpy as np
from notes import note, setting

import instep
from instep.data import Shards

sizes = {"global_batch": 16, "micro_batch": 8}
data = Shards([512] * 2, lambda shard, start: range(512 * shard + start, 512 * (shard + 1)), window=512, **sizes)
state = {"counts": np.zeros(len(data), np.int64)}


def apply(update):
    state["counts"] += update["counts"]


def micro_batches(samples):
    if len(samples) <= 8 or setting("SOUND") == "1":
        return [samples[start : start + 8] for start in range(0, len(samples), 8)]
    return np.array_split(samples, len(samples) // 8)


with instep.join(state, apply, samples=len(data), **sizes) as job:
    for step in job.steps():
        if step.number == 32 and os.environ["LOCAL_RANK"] == "1":
            os.kill(os.getpid(), signal.SIGKILL)
        items = [data[position] for batch in micro_batches(step.samples) for position in batch]
        step.submit("counts", np.bincount(items, minlength=len(data)), "sum")
        step.advance()
    note("ends", counts=state["counts"].tolist())
