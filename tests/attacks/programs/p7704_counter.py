"""A loop that uses `advance`. Every finite step adds 1 to the weight. The environment can set:

NAN_FROM  the step from which its gradients are NaN
EVALUATE  to evaluate 24 items after every so many steps
METRIC    the name of one more metric, which counts the items too
"""

import json
import os
import time
from pathlib import Path

import numpy as np

import instep

setting = os.environ.get
NAN_FROM, EVERY = int(setting("NAN_FROM", 0)), int(setting("EVALUATE", 0))
state = {"w": np.zeros(1)}


def note(kind, **facts):
    with (Path(os.environ["LAB"]) / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": os.environ["NAME"], "at": time.monotonic(), **facts}) + "\n")


def apply(update):
    if np.isfinite(update["grad/w"]).all():
        state["w"] += update["grad/w"]


def evaluate(items):
    return {name: len(items) for name in ("items", setting("METRIC")) if name}


try:
    with instep.join(state, apply, batch=1, on_commit=lambda receipt: note("receipts", step=receipt.step)) as job:
        for step in job.steps():
            time.sleep(0.1)
            number = step.number
            step.submit("grad/w", np.full(1, np.nan if 0 < NAN_FROM <= number else 1.0))
            if step.advance():
                note("applied", step=number, weight=state["w"][0])
                if EVERY and number % EVERY == 0:
                    note("sums", step=number, sums=job.evaluate(evaluate, 24, name="held out"))
except instep.Error as error:
    note("errors", text=f"{type(error).__name__}: {error}")
    raise
