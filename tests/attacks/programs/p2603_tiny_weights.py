"""Every worker sets the same WEIGHT, and submits the same small numbers. So their mean is those numbers."""

import numpy as np
from notes import note, setting

import instep

SENT = np.array([1, 1e-20, 1e-28, 1e-32], np.float32)
state = {"mean": np.zeros(4, np.float32)}


def apply(update):
    state["mean"][:] = update["grad/w"]


with instep.join(state, apply, batch=512) as job:
    for step in job.steps(until=3):
        step.weight = float(setting("WEIGHT"))
        step.submit("grad/w", SENT, "sample_mean")
        step.advance()
    note("ends", sent=SENT.tolist(), mean=state["mean"].tolist())
