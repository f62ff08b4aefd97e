"""Reads the lab's files up to the step UNTIL, with the job's sizes as docs/data.md says, and the usual limit on open
files.
"""

import resource

import psutil

import instep
from instep.data import from_huggingface, from_parquet
from notes import LAB, note, setting

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
sizes = {"global_batch": int(setting("BATCH")), "micro_batch": int(setting("MICRO", 1))}
if files := sorted(map(str, LAB.glob("*.jsonl"))):
    from datasets.io.json import JsonDatasetReader

    data = from_huggingface(JsonDatasetReader(files, cache_dir=LAB / "cache", streaming=True).read(), **sizes)
else:
    data = from_parquet(LAB.glob("*.parquet"), **sizes)

before = psutil.Process().memory_info().rss
with instep.join({}, lambda update: None, on_commit=lambda it: note("receipts", step=it.step), **sizes) as job:
    for step in job.steps(int(setting("UNTIL"))):
        rows = [data[position] for position in step.samples]
        note("growth", bytes=psutil.Process().memory_info().rss - before, fds=psutil.Process().num_fds())
        step.advance()
