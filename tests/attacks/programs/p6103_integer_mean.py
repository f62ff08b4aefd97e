"""Each process submits two mean lengths of its samples, which are integers, as a sample_mean. The first records the
result."""

import json
import os
import time
from pathlib import Path

import numpy as np

import instep

LOCAL = int(os.environ["LOCAL_RANK"])
VALUES = [(1, 1), (2, 2), (2, 1), (3, 3)][LOCAL]
state = {"length": np.zeros(2, np.int64)}


def note(kind, **facts):
    with open(Path(os.environ["LAB"]) / f"{kind}.{os.getpid()}", "a") as file:
        file.write(json.dumps({"host": os.environ["NAME"], "at": time.monotonic(), **facts}) + "\n")


def apply(update):
    state["length"][...] = update["length"]


try:
    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=3):
            step.submit("length", np.array(VALUES), "sample_mean")
            if step.advance():
                note("results", values=state["length"].tolist())
except instep.UsageError as error:
    note("refusals", text=str(error))
    raise
