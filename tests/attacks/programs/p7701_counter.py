"""A loop that uses `advance`. Every step adds 1 to each weight. The environment can set:

HANG_IN  the step in which it hangs            TIMEOUT  the `timeout` of `join`
BATCH    a `global_batch`, in place of batch=1  WIDTH    the number of weights

If the file `hang.NAME` appears in the lab, it hangs in its next step, once.
"""

import json
import os
import time
from pathlib import Path

import numpy as np

import instep

LAB, NAME = Path(os.environ["LAB"]), os.environ["NAME"]
setting = os.environ.get
WIDTH, HANG = int(setting("WIDTH", 4)), LAB / f"hang.{NAME}"
state = {"w": np.zeros(WIDTH)}


def note(kind, **facts):
    with (LAB / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": NAME, "at": time.monotonic(), "pid": os.getpid(), **facts}) + "\n")


def apply(update):
    state["w"] += update["w"]


options = {"global_batch": int(setting("BATCH"))} if setting("BATCH") else {"batch": 1}
options["timeout"] = float(setting("TIMEOUT", 600))
note("starts")
try:
    with instep.join(state, apply, on_commit=lambda receipt: note("receipts", step=receipt.step), **options) as job:
        for step in job.steps():
            if HANG.exists() or step.number == int(setting("HANG_IN", 0)):
                HANG.unlink(missing_ok=True)
                note("hangs", step=step.number)
                time.sleep(100_000)
            time.sleep(float(setting("PACE", 0.05)))
            step.submit("w", np.ones(WIDTH), "sample_mean")
            facts = {"step": step.number, "samples": len(step.samples)}
            if step.advance():
                note("applied", **facts)
except instep.Error as error:
    note("errors", text=f"{type(error).__name__}: {error}")
    raise
