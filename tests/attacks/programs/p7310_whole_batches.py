"""Takes one pass over a stream of the lab's files, which are mapped in batches, and notes how many items it has had."""

from datasets.io.json import JsonDatasetReader

import instep
from instep.data import from_huggingface
from notes import LAB, note, setting

rows = JsonDatasetReader(sorted(map(str, LAB.glob("*.jsonl"))), cache_dir=LAB / "cache", streaming=True).read()
stream = rows.map(lambda batch: {"n": batch["n"]}, batched=True, drop_last_batch=setting("DROP") == "1")
data, seen = from_huggingface(stream), set()
with instep.join({}, lambda update: None, global_batch=500, samples=len(data)) as job:
    for step in job.steps():
        seen.update(data[position]["n"] for position in step.samples)
        step.advance()
note("ends", trained=len(seen), items=sum(1 for _ in stream))
