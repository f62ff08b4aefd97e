"""Steps of 50 ms. The sample SLOW takes 10 s to read. In step 200, the first worker to have rank 0 hangs."""

import time

import numpy as np
from notes import LAB, note, setting

import instep

state = {"w": np.zeros(4)}


def apply(update):
    state["w"] -= update["w"]


with instep.join(state, apply, global_batch=840, timeout=18) as job:
    for step in job.steps(until=210):
        time.sleep(10 if int(setting("SLOW")) in step.samples else 0.05)
        if step.number == 200 and step.membership.rank == 0 and not any(LAB.glob("hangs.*")):
            note("hangs")
            time.sleep(1000)
        step.submit("w", np.ones(4), "sample_mean")
        if step.advance() and step.number == 200:
            note("passed")
