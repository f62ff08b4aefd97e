"""Each step averages VERSION, which stands for whatever differs between two versions of a program's loss or data.

If the flag `evaluate.NAME` is raised, this worker evaluates in `job.aside()` until that flag is gone.
"""

import time

import numpy as np

import instep
from notes import NAME, flag, note, setting

state = {"w": np.zeros(1)}
means = {}


def apply(update):
    state["w"] += update["version"]
    if not update.replayed:
        means[update.step] = float(update["version"][0])


def on_commit(receipt):
    note("receipts", step=receipt.step, mean=means.pop(receipt.step, None))


with instep.join(state, apply, batch=1, on_commit=on_commit) as job:
    for step in job.steps():
        time.sleep(0.03)
        step.submit("version", np.full(1, float(setting("VERSION"))))
        step.advance()
        if flag(f"evaluate.{NAME}"):
            with job.aside():
                note("evaluations")
                while flag(f"evaluate.{NAME}"):
                    time.sleep(0.05)
note("ends", outcome=job.outcome)
