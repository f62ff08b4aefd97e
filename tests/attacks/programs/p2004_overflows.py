"""From step 11 to step LAST, one element of the float16 sum "grad/w" is not finite. The state counts the steps that
were kept.

VALUE  what each worker submits for that element
"""

import numpy as np
from notes import note, setting

import instep

state = {"w": np.zeros(3), "trained": 0}


def apply(update):
    state["w"] -= 0.1 * update["grad/w"]
    state["trained"] += 1


with instep.join(state, apply, batch=8) as job:
    for step in job.steps(until=400):
        value = float(setting("VALUE")) if 10 < step.number <= int(setting("LAST")) else 1
        step.submit("grad/w", np.array([1, value, 1], np.float16), "sum")
        step.advance()
    note("ends", outcome=job.outcome, trained=state["trained"])
