"""A job with one sample a step. Once, from step 40 on, the one of two members that has it hangs."""

import time

import numpy as np
from notes import LAB, flag, note, setting

import instep

state = {"w": np.zeros(4)}


def apply(update):
    state["w"] += update["w"]


def on_commit(receipt):
    note("receipts", step=receipt.step)


with instep.join(state, apply, global_batch=1, timeout=float(setting("TIMEOUT")), on_commit=on_commit) as job:
    for step in job.steps():
        time.sleep(0.03)
        if step.samples and step.number >= 40 and len(step.membership.members) == 2 and not flag("hung"):
            (LAB / "flag.hung").touch()
            time.sleep(3600)
        step.submit("w", np.ones(4))
        step.advance()
