"""Takes one pass over the lab's Parquet file. It waits after step 20 for the flag `go`."""

import time

import instep
from instep.data import from_parquet
from notes import LAB, flag, note

data = from_parquet(LAB / "0.parquet")
with instep.join({}, lambda update: None, global_batch=16, samples=len(data)) as job:
    for step in job.steps():
        items = [data[position]["n"] for position in step.samples]
        if step.commit():
            note("receipts", step=step.number, items=items)
        while step.number == 20 and not flag("go"):
            time.sleep(0.05)
