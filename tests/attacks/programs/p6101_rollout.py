"""Version v2 submits one more tensor, a metric, from the second step that all of its workers have taken. v1 never
does."""

import json
import os
import time
from pathlib import Path

import numpy as np

import instep

LAB, HOST = Path(os.environ["LAB"]), os.environ["NAME"]
IS_NEW, DIFFERS, NEW_WORKERS = (
    os.environ["VERSION"] == "v2",
    os.environ["DIFFERS"] == "1",
    int(os.environ["NEW_WORKERS"]),
)
state = {"w": np.zeros(100), "most_new": np.zeros(1)}


def note(kind, **facts):
    with open(LAB / f"{kind}.{os.getpid()}", "a") as file:
        file.write(json.dumps({"host": HOST, "pid": os.getpid(), "at": time.monotonic(), **facts}) + "\n")


def apply(update):
    state["w"] += update["grad/w"]
    np.maximum(state["most_new"], update["new"], out=state["most_new"])


note("starts")
while IS_NEW and not (LAB / "go").exists():
    time.sleep(0.01)
with instep.join(state, apply, batch=2, on_commit=lambda receipt: note("receipts", step=receipt.step)) as job:
    for step in job.steps():
        time.sleep(0.25)
        step.submit("grad/w", np.full(100, float(sum(step.samples))), "sample_mean")
        step.submit("new", np.array([float(IS_NEW)]), "sum")
        if IS_NEW and DIFFERS and state["most_new"][0] >= NEW_WORKERS:
            note("differs", step=step.number)
            step.submit("accuracy", np.ones(1), "sample_mean")
        try:
            step.advance()
        except instep.MismatchError as error:
            note("mismatches", step=step.number, text=str(error))
            raise
