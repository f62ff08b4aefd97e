"""The README's loop with three kinds of state. A bad sample makes all of one worker's "grad/w" NaN in step 49.

STATE  `norm` skips a step that is not finite, and scales the others by a running mean of the norm, a Python float
       `float8` has its momentum in 8 bits. `records` has it in a structured array
PLAIN  if set, that part of the state is a plain array of float64
"""

import ml_dtypes
import numpy as np
from notes import note, setting

import instep

KIND = setting("STATE")
PARTS = {"norm": 1.0, "float8": np.ones(3, ml_dtypes.float8_e4m3fn), "records": np.ones(3, [("m", float)])}
state = {"w": np.zeros(3), "part": np.ones(3) if setting("PLAIN") else PARTS[KIND]}


def scaled(update):
    norm = float(np.linalg.norm(update["grad/w"]))
    state["part"] = 0.9 * state["part"] + 0.1 * norm
    if np.isfinite(norm):
        state["w"] -= 0.1 * update["grad/w"] / state["part"]


def with_momentum(update):
    momentum = state["part"]["m"] if state["part"].dtype.names else state["part"]
    state["w"] -= 0.1 * momentum.astype(float)
    momentum[:] = 0.5 * momentum.astype(float) + update["grad/w"]


with instep.join(state, scaled if KIND == "norm" else with_momentum, batch=8) as job:
    for step in job.steps(until=60):
        step.submit("grad/w", np.full(3, np.nan) if 48 * 16 in step.samples else state["w"] - 1)
        step.advance()
    note("ends", outcome=job.outcome, w=state["w"].tolist())
