"""A loop that changes its state once, and writes down its receipts and its end. Each step takes its learning rate off a
weight.

KIND    numpy: `instep.join`. torch: `instep.torch.join`
CHANGE  rate: it halves the learning rate. data: it resets one row of a table, through `.data`
WHERE   on_commit: on the receipt of step 10. signal: in a handler of SIGALRM. apply: in that of step 10, as it should
UNTIL   the last step
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np

import instep

LAB, NAME = Path(os.environ["LAB"]), os.environ["NAME"]
KIND, CHANGE, WHERE = os.environ["KIND"], os.environ["CHANGE"], os.environ["WHERE"]


def note(kind, **facts):
    with (LAB / f"{kind}.{os.getpid()}").open("a") as file:
        file.write(json.dumps({"host": NAME, "at": time.monotonic(), **facts}) + "\n")


def last_allowed_step():
    try:
        return int((LAB / f"hold.{NAME}").read_text())
    except FileNotFoundError:
        return sys.maxsize


def change(*_):
    if CHANGE == "data":
        model.table.data[77].zero_()
    elif KIND == "torch":
        optimizer.param_groups[0]["lr"] *= 0.5
    else:
        state["lr"] *= 0.5
    note("changes")


def on_commit(receipt):
    if WHERE == "on_commit" and receipt.step == 10:
        change()
    note("receipts", step=receipt.step)


def on_apply(update):
    if WHERE == "apply" and update.step == 10:
        change()


# The table makes a snapshot far larger than a step, so the job commits by its log.
if KIND == "torch":
    import torch

    import instep.torch

    model = torch.nn.Linear(1, 1, bias=False)
    model.table = torch.nn.Parameter(torch.ones(1 << 14, 64), requires_grad=False)
    torch.nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD([model.weight], 1.0)
    joined = instep.torch.join(model, optimizer, batch=1, on_commit=on_commit, on_apply=on_apply, timeout=60)
else:
    state = {"w": np.zeros(1), "lr": 1.0, "table": np.zeros(1 << 20, np.float32)}

    def apply(update):
        state["w"] -= state["lr"] * update["g"]
        on_apply(update)

    joined = instep.join(state, apply, batch=1, on_commit=on_commit, timeout=60)

signal.signal(signal.SIGALRM, change)
with joined as job:
    for step in job.steps(until=int(os.environ["UNTIL"])):
        if KIND == "torch":
            model.weight.sum().backward()
        else:
            step.submit("g", np.ones(1))
        note("steps", step=step.number, pid=os.getpid())
        time.sleep(0.2)
        while step.number > last_allowed_step():
            time.sleep(0.01)
        step.advance()
note("ends", outcome=job.outcome)
