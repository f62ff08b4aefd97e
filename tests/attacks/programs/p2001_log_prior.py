"""The README's loop, which also keeps a running mean of each class's log frequency in its state.

ABSENT  in step 20 the batch lacks a class, and this is its logarithm
HOLD    the loop waits after this step has been committed
"""

import time

import numpy as np
from notes import note, setting

import instep

state = {"w": np.zeros(50_000), "log prior": np.zeros(3)}


def apply(update):
    state["w"][:3] -= 0.1 * update["w"]
    state["log prior"] += 0.1 * (update["log frequency"] - np.maximum(state["log prior"], -10))
    state["log prior"][np.isfinite(update["log frequency"]) & (state["log prior"] < -10)] = -10


with instep.join(state, apply, batch=8) as job:
    for step in job.steps(until=40):
        step.submit("w", np.ones(3))
        step.submit("log frequency", np.array([-1, -2, float(setting("ABSENT")) if step.number == 20 else -3.0]))
        if step.commit():
            note("receipts", step=step.number)
        if job.applied == int(setting("HOLD", -1)):
            time.sleep(600)
    note("ends", outcome=job.outcome, w=round(state["w"][0], 6))
