"""A model of 16 MiB whose weights are decayed in step 10. It then calls `flush`, as before it writes a checkpoint.

STALE     it is the earlier program, which has no such decay
SECONDS   what its `apply` takes in step 10
"""

import json
import os
import time
from pathlib import Path

import numpy as np

import instep

LAB, NAME = Path(os.environ["LAB"]), os.environ["NAME"]
IS_STALE, SECONDS = "STALE" in os.environ, float(os.environ["SECONDS"])
state = {"weight": np.zeros(2 << 20)}


def note(kind, **facts):
    with (LAB / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": NAME, "at": time.monotonic(), **facts}) + "\n")


def apply(update):
    state["weight"] += update["g"]
    if update.step == 10:
        time.sleep(0 if update.replayed else SECONDS)
        state["weight"] *= 1 if IS_STALE else 0.5


def on_commit(receipt):
    note("receipts", step=receipt.step)


with instep.join(state, apply, batch=1, on_commit=on_commit, timeout=60) as job:
    for step in job.steps(until=14):
        time.sleep(0.05)
        step.submit("g", np.ones(1))
        if step.advance() and step.number == 10:
            is_sound = job.flush()
            note("flushes", is_sound=is_sound, weight=state["weight"][0])
note("ends", outcome=job.outcome, weight=state["weight"][0])
