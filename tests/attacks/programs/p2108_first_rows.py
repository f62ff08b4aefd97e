"""One pass over the first 25,000 rows of a CSV file. With SOUND=1 it has no more."""

import numpy as np
from datasets import load_dataset
from notes import LAB, note, setting

import instep
from instep.data import from_huggingface

ROWS, path = 25_000, LAB / "rows.csv"
path.write_text("number\n" + "".join(f"{row}\n" for row in range(ROWS if setting("SOUND") == "1" else 2 * ROWS)))
sizes = {"global_batch": 1000, "micro_batch": 500}
data = from_huggingface(load_dataset("csv", data_files=str(path), nrows=ROWS, split="train", streaming=True), **sizes)
state = {"total": np.zeros(1, np.int64)}


def apply(update):
    state["total"] += update["total"]


with instep.join(state, apply, samples=len(data), **sizes) as job:
    for step in job.steps():
        step.submit("total", np.array([sum(data[position]["number"] for position in step.samples)]), "sum")
        step.advance()
    note("ends", outcome=job.outcome, total=state["total"].item())
