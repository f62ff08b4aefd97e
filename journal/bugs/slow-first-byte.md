# A store that is slow to answer

Status: open. It is fixed for `instep fork` and `instep export`. A job still waits for as long as a store's first byte takes over 80 s.

**Found by** reading, in [the survey of deadlines](../deadlines-and-verdicts.md).

**How it showed.** With 12 s for each read or write of data, every `instep fork` failed.

**Cause.** The limit on silence doubles after each stall, but a command gave up at the first, and the next command began with 10 s again.

**Fix.** These commands repeat a stalled request three times, so the last try has 80 s. A listing has 60 s, as before.

**Cost.** They notice a store that falls silent after 150 s, and no longer after 10 s. In the few requests by which a fork prepares or marks a store, it takes up to 15 minutes.

**Not chosen.** The job's limit could double without end. But a slow store looks like a silent outage. After an outage of an hour, a download would wait up to an hour more for the old store before it tried the one to which the job had been moved. That is by reading, and was not built.

**Test.** `test_a_fork_waits_for_a_store_that_is_slow_to_answer` in tests/test_fork.py. The rest is an expected failure in crates/storage/src/store/requests.rs.
