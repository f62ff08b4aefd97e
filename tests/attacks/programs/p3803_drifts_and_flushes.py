"""Publishes its weights after step 20 if `flush` allows it. With `DRIFTS=1`, a bit flips in that step's `apply`."""

import os
from pathlib import Path

import numpy as np

import instep

OUT = Path(os.environ["OUT"])
state = {"w": np.zeros(1000, np.int64)}


def apply(update):
    state["w"] += update["g"]
    if update.step == 20 and not update.replayed and os.environ["DRIFTS"] == "1":
        state["w"][5] ^= 1024


with instep.join(state, apply, batch=1) as job:
    for step in job.steps(until=40):
        step.submit("g", np.ones(1000, np.int64), "max")
        if step.advance() and job.applied == 20 and job.flush():
            np.save(OUT, state["w"])
