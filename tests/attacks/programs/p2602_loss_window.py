"""A model of ten classes, whose state also has the losses of the present ten steps. NaN marks those yet to come.

BAD  the step whose gradient is NaN, which `apply` skips
"""

import numpy as np
from notes import note, setting

import instep

state = {"bias": np.zeros(10), "losses": np.full(10, np.nan), "skipped": 0}


def apply(update):
    if not np.isfinite(update["grad/bias"]).all():
        state["skipped"] += 1
        return
    state["bias"] -= 0.1 * update["grad/bias"]
    state["losses"][update.step % 10] = update["loss"]
    if update.step % 10 == 9:
        state["losses"][:] = np.nan


with instep.join(state, apply, batch=8) as job:
    for step in job.steps(until=40):
        step.submit("grad/bias", np.full(10, np.nan if step.number == int(setting("BAD")) else 1.0))
        step.submit("loss", 1.0)
        if step.commit():
            note("receipts", step=step.number)
    note("ends", outcome=job.outcome)
