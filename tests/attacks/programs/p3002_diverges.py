"""A job of 120 steps, whose gradients are NaN from step 21 on. Its `apply` skips those steps.

With SIGNAL, its host gets that signal after step 100, at a moment when two steps are only agreed.
"""

import os
import time

import numpy as np
from notes import note, setting

import instep

state = {"w": np.zeros(1000, np.float32)}


def apply(update):
    if np.isfinite(update["grad/w"]).all():
        state["w"] += update["grad/w"]


with instep.join(state, apply, batch=1) as job:
    for step in job.steps(until=120):
        time.sleep(0.04)
        step.submit("grad/w", np.full(1000, 1 if step.number <= 20 else np.nan, np.float32))
        step.advance()
        note("applied", step=job.applied)
        if setting("SIGNAL") and job.applied >= max(100, job.committed + 2):
            note("signals", step=job.applied)
            os.kill(os.getppid(), int(os.environ.pop("SIGNAL")))
note("ends", outcome=job.outcome, trained=int(state["w"][0]))
