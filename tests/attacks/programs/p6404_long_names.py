"""Each worker submits COUNT tensors whose names have 4,000 bytes, and differ from every other worker's."""

import numpy as np

import instep
from notes import note, setting

one, own = np.ones(1, np.float32), setting("LOCAL_RANK")
note("starts")
try:
    with instep.join({}, lambda update: None, batch=1) as job:
        for step in job.steps(until=3):
            for number in range(int(setting("COUNT"))):
                step.submit(f"{own}/{number}".ljust(4000, "x"), one)
            if step.commit():
                note("receipts", step=step.number)
            note("refusals", step=step.number)
except (instep.MismatchError, instep.UsageError) as error:
    note("errors", error=type(error).__name__)
