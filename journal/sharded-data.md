# Sharded and streamed data

Status: current.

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

## JSON, CSV, text and batched maps
`datasets` can't split these formats, and its own `load_state_dict` reads such a file from the start. A batched `map` may join rows of two row groups. So each of them still read a whole open shard again.

| option | verdict |
| --- | --- |
| Make each piece of a file a shard | It changes the order, and the batches of a map, so no saved job could go on. |
| An offset for every row | Memory for each sample. `datasets` also infers types for each chunk, so `05` is a number or a text depending on where the reading began. |
| Parse the files ourselves | Every option of three readers would have to be copied. |
| **Note in the count where the stock reader's chunks begin, and give it those bytes alone** | Chosen. The count checks that each chunk gives the same rows that way, so it reads a file twice. A file that fails the check, such as one JSON array, is not cut. |

The first plan for the stages was to mark the moments at which none holds a row. A batched filter before a batched map has almost none. So a mark has a number of rows to drop for each stage that can change the count,
and every stage begins with a batch that it also has in the whole shard. There is a mark for each chunk, and for each 10,000 rows. `tests/test_streams.py` compares random chains of stages with the stream itself.

**What a resume still reads again:**
- Each lane's present chunk, which by default is 10 MB of JSON or text, or 10,000 rows of CSV. `chunksize=` of `load_dataset` sets it. If the present batch began in the chunk before, that one too.
- A compressed file, or a generator, from its beginning. Its earlier rows go through no `map` or `filter`. The same holds for plain numbers in `lengths=`, if no stage can change the count.
- All that comes before a map with indices or an `async` one.
- The whole stream, to count it, unless `lengths=` is given.

## What failed
An independent review split a stream with `take(40)` and `skip(40)`, and 30 of the 40 held-out items were trained on. `datasets` divides the number among the shards when a stream is sharded.
Reading such a stream as one shard would be right, but every run would then skip from the very beginning. So the stream's stages are compared with a list of those that act on each shard alone, and any other is refused.

`iter` of a stream in a `DataLoader`'s process gives only that process's share of the shards, so a single shard is empty in all but the first. That was found by reading `datasets`, and the stages are now run directly.

In `datasets` 4.6 a shard forgets how to split itself into row groups. Asking its reader directly seemed harmless, but that version then reads the whole file for each group, so items were repeated.
That was on main for a few minutes, and `make test-oldest` now covers it. With that version, Parquet is read from the start of the file.
