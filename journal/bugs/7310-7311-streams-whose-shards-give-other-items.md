# Two kinds of stream gave other items when read by shards

Status: refused.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A map with `drop_last_batch=True` lost a third of a stream in every pass. A concatenation that was filtered before and after lost a column that only its second part had.
- **Cause.** The rule for joining shards assumed that a shard's end costs one item. And `datasets` 5.3.0 casts such a concatenation's shards to the columns of its first part.
- **Fix.** Both are refused, with a hint. The first only if the dropped rows may exceed 1% of the items. Joining its shards by default was dropped, since that would change the items of a job that has begun.
- **Test.** Scenarios 7310 and 7311, and tests/test_streams.py, which follows the hints.
- **Cost.** A job that has trained on the first kind must pass `shards=`.
