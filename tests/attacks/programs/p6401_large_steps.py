"""A loop with `advance` and large steps, whose state counts the steps. It notes each receipt.

STEP_MB is the size of the gradients, STATE_MB that of the state, and PACE the least seconds from one step to the next.
"""

import json
import os
import time
from pathlib import Path

import numpy as np

import instep

LAB, NAME = Path(os.environ["LAB"]), os.environ["NAME"]
TENSORS = 16
WIDTH = int(float(os.environ["STEP_MB"]) * 1e6) // 4 // TENSORS
state = {"frozen": np.ones(int(float(os.environ["STATE_MB"]) * 1e6), np.uint8), "count": np.zeros(1)}
gradient = np.ones(WIDTH, np.float32)


def apply(update):
    state["count"] += update[f"g{TENSORS - 1}"][-1]


def note(kind, **facts):
    with (LAB / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": NAME, "at": time.monotonic(), **facts}) + "\n")


note("starts")
with instep.join(
    state, apply, batch=1, on_commit=lambda r: note("receipts", step=r.step, members=len(r.members))
) as job:
    for step in job.steps():
        assert state["count"][0] == step.number - 1
        note("steps", step=step.number)
        for number in range(TENSORS):
            time.sleep(float(os.environ["PACE"]) / TENSORS)
            step.submit(f"g{number}", gradient)
        step.advance()
