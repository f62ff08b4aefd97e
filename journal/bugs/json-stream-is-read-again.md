# A resumed stream of JSON reads the used part of its open shard again

**Status:** open. It costs time, and no item is trained twice.

**How it shows.** `from_huggingface` is asked for item 900 of a JSON shard with 1,000. It returns the right item, after all 900 before it have gone through the stream's `map`.

**Cause.** A resume opens the present row group, and JSON, CSV and text have none. `datasets` can't split such a file ([sharded-data.md](../sharded-data.md#what-it-costs)).

**What to do.** Use Parquet, or smaller shards.

**Test.** `test_a_resumed_stream_of_json_files_reads_no_used_item_again` is expected to fail.
