# Packing loses short files

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** A batched `map` that packs lines into blocks gave 20 of a stream's 37 blocks.
- **Cause.** Each shard is read by itself, so the rest of a batch is dropped once for each file.
- **Fix.** Short shards can be joined into ones of about 1,000 items. Up to three of those are counted, to see whether joining gives over 1% more items. If so, they are joined.
- **Older jobs.** The state of a job that began under 0.2.0 doesn't say which items it had. Its first step with such a stream is refused, and the error names the `shards=` that keeps them.
- **Cost.** A stream of short shards reads up to 3,000 more items at each start, and one that is joined is counted twice unless a file keeps its lengths. A program's initial state has another hash than under 0.2.0, so by reading, a fleet of 0.2.0 whose workers failed before step 1 needs `--mended 0`.
- **Test.** Scenario 1812, which runs no job, `tests/test_packing.py`, which does, and the job `packed` in `tests/test_released_features.py`.
- **What failed.** Joining on any difference also changed streams that keep each file's rest, and so lose nothing. The first fix refused a new job until it passed `shards=`, which broke programs of 0.2.0. Changing the data set in place at `join` was ruled out, since an older job would have got another length. Then a worker that found an older job ran its program anew, with a variable that kept the old items. That ran the lines before `join` twice, and made the items depend on the version that began the job.
