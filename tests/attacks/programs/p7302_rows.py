"""Reads the files in FOLDER up to the step UNTIL, and notes the beginnings of the rows of each committed step."""

import datasets

import instep
from instep.data import from_huggingface, from_parquet
from notes import LAB, note, setting

folder, rows = LAB / setting("FOLDER"), {}
if files := list(folder.glob("*.parquet")):
    data = from_parquet(files, global_batch=8)
else:
    data = from_huggingface(datasets.load_from_disk(folder), global_batch=8)


def on_commit(receipt):
    note("receipts", step=receipt.step, rows=rows[receipt.step])


with instep.join({}, lambda update: None, global_batch=8, samples=len(data), on_commit=on_commit) as job:
    for step in job.steps(int(setting("UNTIL"))):
        rows[step.number] = [str(data[position]["inputs"][:4]) for position in step.samples]
        step.advance()
