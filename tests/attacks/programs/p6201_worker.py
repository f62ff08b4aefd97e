"""A loop that uses `advance`, with random gradients and a random loss. It writes down each step and each receipt.

The environment can set BYTES, the size of the state; PACE, the seconds of computing in a step; and UNTIL, the last
step."""

import hashlib
import json
import os
import time
from pathlib import Path

import numpy as np

import instep

LAB, NAME = Path(os.environ["LAB"]), os.environ["NAME"]
setting = os.environ.get
random = np.random.default_rng()
state = {"w": np.zeros(4), "big": np.zeros(int(setting("BYTES", 8)) // 8)}
seen = {}


def digest():
    return hashlib.sha256(state["w"].tobytes()).hexdigest()[:16]


def apply(update):
    before = digest()
    state["w"] -= update["w"]
    state["big"][::512] += update["w"][0]
    seen[update.step] = before, digest(), float(update["loss"])


def note(kind, **facts):
    with (LAB / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": NAME, "at": time.monotonic(), **facts}) + "\n")


def on_commit(receipt):
    before, after, loss = seen.pop(receipt.step)
    note("receipts", step=receipt.step, epoch=receipt.epoch, before=before, after=after, loss=loss)


note("starts")
with instep.join(state, apply, batch=1, on_commit=on_commit, local=[seen]) as job:
    for step in job.steps(until=int(setting("UNTIL", 0)) or None):
        time.sleep(float(setting("PACE", 0.05)))
        step.submit("w", random.random(4))
        step.submit("loss", random.random())
        number = step.number
        if step.advance():
            note("applied", step=number)
note("ends", outcome=job.outcome, step=job.applied, committed=job.committed, after=digest())
