# Packing loses short files

- **Found by** an independent review of the data loaders.
- **How it showed.** A batched `map` that packs lines into blocks gave 20 of a stream's 37 blocks.
- **Cause.** Each shard is read by itself, so the rest of a batch is dropped once for each file.
- **Fix.** Short shards can be joined into ones of about 1,000 items. Up to three of those are counted, to see whether joining gives over 1% more items. If so, they are joined, unless the job began under 0.2.0 or earlier.
- **How a worker knows.** The outermost node of a new job's state has the layout 6, and an older job keeps 5. But `len(data)` is read before `join`, for `samples=` or a schedule. So a worker takes the job for a new one. If it then loads an older job's state, it replaces itself by a new run of its program, with `INSTEP_ITEMS_OF_0_2` set. Only a worker with such a stream does that.
- **Cost.** Those workers run the lines before `join` twice. A stream of short shards reads up to 3,000 more items at each start, and one that is joined is counted twice unless a file keeps its lengths. A program's initial state has another hash than under 0.2.0, so by reading, a fleet of 0.2.0 whose workers failed before step 1 needs `--mended 0`.
- **Test.** Scenario 1812, which runs no job, `tests/test_packing.py`, which does, and the job `packed` in `tests/test_released_features.py`.
- **What failed.** Joining on any difference also changed streams that keep each file's rest, and so lose nothing. The first fix refused a new job until it passed `shards=`, which broke programs of 0.2.0. Changing the data set in place at `join` was ruled out, since an older job would have got another length.
