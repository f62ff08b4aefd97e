# A resumed stream of JSON read the used part of its open shard again

Status: fixed. It cost time, and no item was trained twice.

**How it showed.** `from_huggingface` was asked for item 900 of a JSON shard with 1,000. It returned the right item, after all 900 before it had gone through the stream's `map`.

**Cause.** A resume opened the present row group, and JSON, CSV and text have none.

**Fix.** The count notes where each chunk of the file begins, and how each stage gets from there to an item. [sharded-data.md](../sharded-data.md#json-csv-text-and-batched-maps) says what is still read again.

**Test.** `tests/test_streams.py`.
