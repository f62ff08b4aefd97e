"""A loop that uses `advance`, with a state of 2 MB and ten steps a second, each of which has 2 MB of gradients."""

import json
import os
import time
from pathlib import Path

import numpy as np

import instep

state = {"w": np.zeros(250_000)}


def apply(update):
    state["w"] += update["w"]


def on_commit(receipt):
    with (Path(os.environ["LAB"]) / f"receipts.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": os.environ["NAME"], "at": time.monotonic(), "step": receipt.step}) + "\n")


with instep.join(state, apply, batch=1, on_commit=on_commit) as job:
    for step in job.steps():
        time.sleep(0.1)
        step.submit("w", np.ones_like(state["w"]))
        step.advance()
