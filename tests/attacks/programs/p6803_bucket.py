"""Reads token files at `FILES` by the job's positions, and notes the first and the last token of each trained row."""

import time

import instep
from instep.data import from_tokens
from notes import flag, note, setting

data = from_tokens(setting("FILES"), 2048, global_batch=8)

note("starts")
with instep.join({}, lambda update: None, global_batch=8) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        rows = [data[position] for position in step.samples]
        time.sleep(0.02)
        if step.advance():
            note("receipts", step=step.number, items=[[int(row[0]), int(row[-1])] for row in rows])
        if job.applied == int(setting("HOLD", -1)):
            job.excuse(60)
            while not flag("go"):
                time.sleep(0.02)
            job.excuse(0)
