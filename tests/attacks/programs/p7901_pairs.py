"""Trains on inputs and their targets, which two token files have row by row, with a batch of BATCH up to step UNTIL."""

import instep
from instep.data import from_tokens
from notes import LAB, note, setting

batch = int(setting("BATCH"))
inputs, targets = (from_tokens(str(LAB / f"{name}.npy"), 4, global_batch=batch) for name in ("inputs", "targets"))

with instep.join({}, lambda update: None, global_batch=batch) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        if hasattr(step, "use"):
            step.use(inputs, targets)
        pairs = [(int(inputs[position][0]), int(targets[position][0])) for position in step.samples]
        if step.commit():
            note("pairs", pairs=pairs)
