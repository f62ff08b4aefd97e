# Sharded and streamed data

## The problem
A stream began again after every restart, so its first items were trained many times. `Sampler` has no such fault, but it reads at random, which a Parquet file or a remote shard can't do cheaply.

This entry was written after the code. The options that were not chosen were rejected by reasoning.

| option | verdict |
| --- | --- |
| Give each worker shards, and save each shard's offset | A second cursor, which would have to be as exact as the job's through losses, carries and forks. |
| Read all shards as one sequence | Exact, but each worker skips over all others' items, so each reads the whole corpus. |
| **Cut each pass into one sequential run for each micro-batch of a step** | Chosen. An item depends only on its position, so the job's cursor is all the state. |

A worker has the same micro-batches in every step until a resize. In `tests/test_data.py`, one that resumes in a corpus of 10^9 items opens two shards, reads only its own 800 items, and takes under 10 MB.

## What it costs
The shards' lengths must be known. A Hugging Face stream is read once to count them. On a resume, `from_tokens` reads nothing again, and `from_parquet` one row group for each run.

A stream at first read each open shard from its beginning. Now its row groups are counted too, and a resume opens the present one. In the test, that is at most 10 rows in place of up to 100.
The files stay the shards, so the order is what it was, and a saved job goes on. To make each row group a shard would have been shorter, and would have changed that order in silence.

**The aim that a resume reads nothing again is still missed** in two cases. `datasets` can't split JSON, CSV or text, and its own `load_state_dict` reads such a file from the start too. And a batched `map` may join rows of two groups,
so it is split only if the program calls `reshard()` itself.

## What failed
An independent review split a stream with `take(40)` and `skip(40)`, and 30 of the 40 held-out items were trained on. `datasets` divides the number among the shards when a stream is sharded.
Reading such a stream as one shard would be right, but every run would then skip from the very beginning. So the stream's stages are compared with a list of those that act on each shard alone, and any other is refused.
