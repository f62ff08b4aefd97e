"""From step 20 on the data server is down for OUTAGE seconds. A read then times out, and the step is given up."""

import random
import time

import numpy as np
from notes import LAB, note, setting

import instep

state = {"w": np.zeros(4)}


def apply(update):
    state["w"] -= update["w"]


def is_down():
    marker = LAB / "down"
    return marker.exists() and time.time() - marker.stat().st_mtime < float(setting("OUTAGE"))


try:
    with instep.join(state, apply, **{setting("SIZE"): 48}) as job:
        for step in job.steps():
            if is_down():
                time.sleep(float(setting("READ_TIMEOUT")) + random.uniform(0, 0.02))
                note("aborts", samples=step.samples)
                step.abort()
                continue
            time.sleep(0.05)
            step.submit("w", np.ones(4), "sample_mean")
            note("steps", step=step.number, members=len(step.membership.members))
            step.advance()
except instep.Error as error:
    note("errors", text=str(error))
    raise
