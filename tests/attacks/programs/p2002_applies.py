"""The README's loop with two usual kinds of `apply`. A bad sample spoils one worker's gradient in step 49.

APPLY  `accumulates` adds up four steps before it updates the weights. `clips` limits each element to between -1 and 1
BAD    that gradient's elements
"""

import numpy as np
from notes import note, setting

import instep

TENSOR = setting("TENSOR", "w")
state = {"w": np.zeros(3), "sum": np.zeros(3)}


def accumulates(update):
    state["sum"] += update[TENSOR]
    if update.step % 4 == 0:
        state["w"] -= 0.1 * state["sum"]
        state["sum"][:] = 0


def clips(update):
    state["w"] -= 0.1 * np.clip(update[TENSOR], -1, 1)


with instep.join(state, {"accumulates": accumulates, "clips": clips}[setting("APPLY")], batch=8) as job:
    for step in job.steps(until=60):
        is_bad = 48 * 16 in step.samples
        step.submit(TENSOR, np.array(setting("BAD").split(), float) if is_bad else state["w"] - 1)
        step.advance()
    note("ends", outcome=job.outcome, w=state["w"].tolist())
