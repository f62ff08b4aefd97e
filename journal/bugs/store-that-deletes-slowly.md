# A store that deletes more slowly than the job writes grows without bound, and nothing says so

Status: fixed. It was known as KH4.

**How it showed.** It was found by reading, and a script confirms it on `a5b0a7f4`. The job takes about 15 steps a second, and the store needs 100 ms to delete each object.
Successive deletions had 40, 41, 45, 126 and 203 objects, and after 80 s the store held nine times its usual size. The log had no warning, and `status` named nothing. With 30 ms an object the store stays bounded.
That breaks D49, by which a job needs room only for two snapshots and the log between them. No step is lost. It has not been tried on real processes.
Who found it was not recorded.

**Cause.** `coordinator/durability/retention/deleter.rs` has one deletion of objects under way at a time, and queues the rest. Nothing bounds that queue or holds steps back for it, and only a deletion that fails causes a warning.

**Fix.** Once a deletion has lasted for 10 s and three snapshots, steps wait for it, and `status` says why. A deletion that fails still only causes a warning.

**Test.** `the_store_stays_bounded_although_it_deletes_more_slowly_than_the_job_writes` in `crates/sim/tests/scripts/retention.rs`.

**Cost.** Such a job runs only as fast as its store deletes.
