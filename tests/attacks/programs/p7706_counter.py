"""A loop of 20 steps, each of which adds 1 to the weight. After every tenth it loads its held-out items, which takes
half a second, and evaluates. The `apply` of step FLIP goes wrong, unless it is a replay.
"""

import json
import os
import time
from pathlib import Path

import numpy as np

import instep

state = {"w": np.zeros(1)}


def note(kind, **facts):
    with (Path(os.environ["LAB"]) / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": os.environ["NAME"], "at": time.monotonic(), **facts}) + "\n")


def apply(update):
    state["w"] += update["w"]
    if update.step == int(os.environ.get("FLIP", 0)) and not update.replayed:
        state["w"] += 1000
        note("flips")


with instep.join(state, apply, batch=1) as job:
    for step in job.steps(until=20):
        step.submit("w", np.ones(1))
        number = step.number
        if step.advance() and number % 10 == 0:
            time.sleep(0.5)
            sums = job.evaluate(lambda items: {"weight": state["w"][0] * len(items)}, 24)
            note("means", step=number, weight=sums["weight"] / 24)
note("ends", outcome=job.outcome)
