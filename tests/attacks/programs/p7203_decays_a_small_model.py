"""A small model whose weights are decayed from step 10 on, which takes a moment. It notes its receipts and its end.

STALE     it is the earlier program, which has no such decay
SECONDS   what its `apply` takes
"""

import json
import os
import time
from pathlib import Path

import numpy as np

import instep

LAB, NAME = Path(os.environ["LAB"]), os.environ["NAME"]
IS_STALE, SECONDS = "STALE" in os.environ, float(os.environ["SECONDS"])
state = {"weight": np.zeros(4), "bias": np.ones(4)}


def note(kind, **facts):
    with (LAB / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": NAME, "at": time.monotonic(), **facts}) + "\n")


def apply(update):
    time.sleep(0 if update.replayed else SECONDS)
    state["weight"] -= update["g"]
    if update.step >= 10 and not IS_STALE:
        state["bias"] *= 0.99


def on_commit(receipt):
    note("receipts", step=receipt.step, members=len(receipt.members))


with instep.join(state, apply, batch=1, on_commit=on_commit, timeout=60) as job:
    for step in job.steps(until=30):
        time.sleep(0.1)
        step.submit("g", np.ones(4))
        step.advance()
note("ends", outcome=job.outcome, bias=state["bias"][0])
