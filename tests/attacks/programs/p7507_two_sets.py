"""Reads one set before position 40 and another from there, with `batch=8`. Step 3 crosses that position.

With the flag `loss`, the worker with position 32 dies in that step. With SECOND_LOSS, the other dies after it.
"""

import os
import signal

import instep
from instep.data import Shards
from notes import LAB, flag, note, setting


def numbers(first, **more):
    return Shards([40], lambda _, start: range(first + start, first + 40), seed=first, **more)


old, new = numbers(0), numbers(1000, begins_at=40)
with instep.join({}, lambda update: None, batch=8) as job:
    for step in job.steps(until=6):
        items = [(old if position < 40 else new)[position] for position in step.samples]
        if 32 in step.samples and flag("loss"):
            (LAB / "flag.loss").unlink()
            os.kill(os.getpid(), signal.SIGKILL)
        if receipt := step.commit():
            note("receipts", step=step.number, items=items)
            if receipt.cursor.owed and receipt.cursor.next > 40 and setting("SECOND_LOSS"):
                os.kill(os.getpid(), signal.SIGKILL)
