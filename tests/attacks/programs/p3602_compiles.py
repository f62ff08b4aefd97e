"""A sound job of 30 steps with one sample each, and `timeout=20`. A worker's first batch takes COMPILE seconds."""

import time

import numpy as np
from notes import note, setting

import instep

state, delay = {"w": np.zeros(4)}, float(setting("COMPILE"))


def apply(update):
    state["w"] += update["w"]


with instep.join(state, apply, global_batch=1, timeout=20) as job:
    for step in job.steps(until=30):
        if step.samples:
            time.sleep(delay)
            delay = 0.03
        step.submit("w", np.ones(4))
        step.advance()
note("ends", outcome=job.outcome)
