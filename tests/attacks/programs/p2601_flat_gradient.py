"""Two layers share one flat gradient of float16. In step 11, its elements at the indices in BAD overflow."""

import numpy as np
from notes import note, setting

import instep

state = {"first": np.zeros(4), "second": np.zeros(4)}


def apply(update):
    state["first"] -= 0.1 * update["grad/flat"][:4]
    state["second"] -= 0.1 * update["grad/flat"][4:]


with instep.join(state, apply, batch=8) as job:
    for step in job.steps(until=40):
        gradient = (np.concatenate([state["first"], state["second"]]) - 1).astype(np.float16)
        if step.number == 11:
            gradient[[int(index) for index in setting("BAD").split()]] = np.inf
        step.submit("grad/flat", gradient)
        step.advance()
    note("ends", outcome=job.outcome, w=[*state["first"], *state["second"]])
