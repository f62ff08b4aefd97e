"""Takes one pass over a filtered concatenation of two streams, and notes the items beside the stream's own."""

import datasets
from datasets.io.json import JsonDatasetReader
from datasets.io.parquet import ParquetDatasetReader

import instep
from instep.data import from_huggingface
from notes import LAB, note

web = ParquetDatasetReader(str(LAB / "web.parquet"), cache_dir=LAB / "cache", streaming=True).read()
chats = JsonDatasetReader(str(LAB / "chats.jsonl"), cache_dir=LAB / "cache", streaming=True).read()
parts = [web.filter(lambda row: row["n"] % 2 == 0), chats.map(lambda row: {"n": row["n"] + 100})]
stream = datasets.concatenate_datasets(parts).filter(lambda row: row["n"] % 3 > 0)
data, items = from_huggingface(stream), []
with instep.join({}, lambda update: None, global_batch=4, samples=len(data)) as job:
    for step in job.steps():
        items += [data[position] for position in step.samples]
        step.advance()
note("ends", trained=items, own=list(stream))
