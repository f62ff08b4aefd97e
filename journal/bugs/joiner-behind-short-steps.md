# A joiner that misses shards never catches up with short steps that are committed by snapshot

**Status:** open. The members go on, and nothing is lost.

**How it showed.** Seed 1004031718 of `--always kept,snapshots`. Steps take about 3 ms, and one in four of the shards that are passed on to the joiner is dropped. It loads a frozen state nine times in 96 s, and is never admitted.

**Cause,** by the trace and by reading. It applies two steps after its load, and then lacks the third. It waits 50 ms for a shard before it asks, and by then gets that step from no member. There is no log to fall back on.

**Test.** `a_joiner_that_misses_shards_catches_up_with_steps_of_a_millisecond_that_are_committed_by_snapshot` is expected to fail.
