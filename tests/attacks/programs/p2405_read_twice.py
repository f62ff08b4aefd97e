"""One pass over a stream of compressed files. The loop looks each item up twice, unless SOUND is 1."""

import gzip
import json
import os

import numpy as np
from notes import LAB, note, setting

import instep
import instep.data

os.environ |= {"HF_HOME": str(LAB / "cache"), "HF_HUB_OFFLINE": "1", "HF_DATASETS_OFFLINE": "1"}
state, sizes, mapped = {"w": np.zeros(1)}, {"global_batch": 16, "micro_batch": 4}, []


def tokenize(row):
    mapped.append(row["x"])
    return row


def stream():
    import datasets

    files = [LAB / f"{shard}.jsonl.gz" for shard in range(4)]
    for file in files:
        file.write_bytes(gzip.compress("".join(json.dumps({"x": row, "y": 1}) + "\n" for row in range(200)).encode()))
    return datasets.load_dataset("json", data_files=list(map(str, files)), split="train", streaming=True).map(tokenize)


def apply(update):
    state["w"] += update["w"]


data = instep.data.from_huggingface(stream(), window=100, **sizes)
mapped.clear()
with instep.join(state, apply, samples=len(data), **sizes) as job:
    note("began")
    for step in job.steps():
        rows = {position: data[position] for position in step.samples} if setting("SOUND") == "1" else data
        step.submit("w", np.array([sum(rows[position]["x"] * rows[position]["y"] for position in step.samples)], float))
        step.advance()
note("reads", rows=len(mapped), items=len(data))
