"""Divides a flat gradient between weights and a bias. The bias's element is NaN in step 5.

With KEEPS_COPY=1 the state also has the parameters from before each step, as one flat array.
"""

import numpy as np
from notes import note, setting

import instep

state = {"weights": np.zeros(6), "bias": np.zeros(1), "previous": np.zeros(7)}


def apply(update):
    if setting("KEEPS_COPY") == "1":
        state["previous"][:] = np.concatenate([state["weights"], state["bias"]])
    state["weights"] -= 0.1 * update["grad/flat"][:6]
    state["bias"] -= 0.1 * update["grad/flat"][6:]


with instep.join(state, apply, global_batch=1) as job:
    for step in job.steps(20):
        step.submit("grad/flat", np.array([*[1.0] * 6, np.nan if step.number == 5 else 1]))
        step.commit()
note("model", is_finite=bool(np.isfinite(state["bias"]).all()))
