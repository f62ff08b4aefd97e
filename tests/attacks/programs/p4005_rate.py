"""A worker that adds RATE to its state in each step, up to step UNTIL."""

import numpy as np
from notes import setting

import instep

state = {"w": np.zeros(4)}


def apply(update):
    state["w"] += update["change"]


with instep.join(state, apply, global_batch=8) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        step.submit("change", np.full(1, float(setting("RATE"))))
        step.advance()
