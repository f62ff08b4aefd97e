"""A model of 16 MiB whose bias is decayed from step 10 on. It writes down its receipts and its end.

On a host for which the lab has the file `stale.NAME`, it is the earlier program, which has no such decay.

    UNTIL   the last step
"""

import json
import os
import sys
import time
from pathlib import Path

import numpy as np

import instep

LAB, NAME = Path(os.environ["LAB"]), os.environ["NAME"]
state = {"table": np.zeros(16 << 20, np.uint8), "weight": np.zeros(4), "weight_bias": np.ones(4)}


def note(kind, **facts):
    with (LAB / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": NAME, "at": time.monotonic(), **facts}) + "\n")


def last_allowed_step():
    try:
        return int((LAB / f"hold.{NAME}").read_text())
    except FileNotFoundError:
        return sys.maxsize


def apply(update):
    state["weight"] -= update["g"]
    if update.step >= 10 and not (LAB / f"stale.{NAME}").exists():
        state["weight_bias"] *= 0.99


def on_commit(receipt):
    note("receipts", step=receipt.step, rank=receipt.rank)


with instep.join(state, apply, batch=1, on_commit=on_commit, timeout=60) as job:
    for step in job.steps(until=int(os.environ["UNTIL"])):
        while step.number > last_allowed_step():
            time.sleep(0.01)
        time.sleep(0.05)
        step.submit("g", np.ones(4))
        step.commit()
note("ends", outcome=job.outcome, bias=state["weight_bias"][0])
