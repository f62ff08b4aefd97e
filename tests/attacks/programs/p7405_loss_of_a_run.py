"""Submits RUN as its loss, so that a line of the log shows which run has taken that step."""

import time

import numpy as np

import instep
from notes import setting

state = {"w": np.zeros(1)}


def apply(update):
    state["w"] += update["loss"]


with instep.join(state, apply, batch=1) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        time.sleep(0.02)
        step.submit("loss", float(setting("RUN")))
        step.advance()
