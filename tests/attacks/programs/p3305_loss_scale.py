"""Fits two layers with one flat float16 gradient and a loss scale, which grows until one element overflows.

`apply` skips an update that is not finite, and halves the scale. It keeps an average of the weights in every step.
With RECORDS=1 it also keeps the last gradient's norm.
"""

import numpy as np
from notes import note, setting

import instep

state = {"layers": [np.ones(8), np.ones(4)], "averages": [np.ones(8), np.ones(4)], "scale": 1024.0, "norm": 0.0}


def apply(update):
    gradient = update["grad/flat"].astype(float) / state["scale"]
    if setting("RECORDS") == "1":
        state["norm"] = float(np.linalg.norm(gradient))
    if np.isfinite(gradient).all():
        for layer, part in zip(state["layers"], np.split(gradient, [8]), strict=True):
            layer -= 0.001 * part
        state["scale"] *= 2 if update.step % 10 == 0 else 1
    else:
        state["scale"] /= 2
    for average, layer in zip(state["averages"], state["layers"], strict=True):
        average += 0.1 * (layer - average)


with instep.join(state, apply, global_batch=1, records=["norm"]) as job, np.errstate(over="ignore"):
    for step in job.steps(200):
        gradient = np.concatenate(state["layers"]) * [20, *[1] * 11]
        step.submit("grad/flat", (gradient * state["scale"]).astype(np.float16))
        step.commit()
        note("scales", step=step.number, scale=state["scale"])
