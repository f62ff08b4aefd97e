"""After step 5 it evaluates 60 items of each of two splits, and tries an evaluation again after an `OSError`.

Each item of "train" has the loss 1, and each of "val" 100. With FAILS, this worker's first read fails.
"""

import json
import os
import time
from functools import partial
from pathlib import Path

import numpy as np

import instep

LAB, NAME = Path(os.environ["LAB"]), os.environ["NAME"]
LOSSES = {"train": 1, "val": 100}
state = {"w": np.zeros(4)}
errors = [OSError("the data server is busy")] * ("FAILS" in os.environ)


def note(kind, **facts):
    with (LAB / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": NAME, "at": time.monotonic(), **facts}) + "\n")


def apply(update):
    state["w"] -= update["g"]


def losses(split, items):
    if errors:
        raise errors.pop()
    time.sleep(0.01 * len(items))
    return {"loss": LOSSES[split] * len(items)}


def mean_loss(job, split):
    while True:
        try:
            return job.evaluate(partial(losses, split), 60)["loss"] / 60
        except OSError:
            time.sleep(0.1)


with instep.join(state, apply, batch=1, timeout=60) as job:
    for step in job.steps(until=8):
        step.submit("g", np.ones(4))
        if step.advance() and step.number == 5:
            note("evaluations", **{split: mean_loss(job, split) for split in LOSSES})
