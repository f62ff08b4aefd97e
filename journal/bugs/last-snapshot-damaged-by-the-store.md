# After a job's end, a damaged snapshot and a lost log were not repaired in the store

**Status:** fixed, unless the store fails or is slow during the second run.

**How it showed.** An independent tester overwrote the objects of a finished job with as many other bytes, and ran the job again on hosts whose disks were sound. It ended as finished, and `instep export --store` still failed.
The developer of [the repair of a lost snapshot](last-snapshot-lost-by-the-store.md) had also noted that it left out the log, which a job needs if it has ended without a snapshot of its last step.

**Cause.** The workers of a later run were let go after a listing, which shows only sizes. A job without members reads no object, and a new leader does not know what an earlier one has found. And the hosts were told to put back only slices.

**Fix.** While no member is heard, the leader reads every slice once before it lets such workers go (`durability/recheck.rs`). A damaged slice is then repaired like a lost one. Each slice that is read restarts the workers' `timeout`.
The hosts put lost parts of the log back from their disks, as they do slices (`durability/restoring.rs`).

**Tests.** `test_a_finished_job_that_is_run_again_replaces_a_snapshot_that_its_store_has_damaged` in `tests/test_store_change.py`. In `crates/sim/tests/scripts/last_snapshot_lost.rs`,
`a_second_run_replaces_a_slice_that_is_damaged_and_has_its_size` and `the_log_of_a_job_that_has_ended_without_a_last_snapshot_is_put_back`. Each fails without its fix. The log's repair has run only in the simulator.

**Cost.** A worker that comes after a job's end waits until the leader has read the whole snapshot, one slice at a time. For 15.8 GB at 100 MB/s that is nearly three minutes (computed, and not measured).

**What is left.** The wait ends if a read fails or takes more than 5 s, so that a store which is down does not fail the run of a finished job. Damage in the remaining slices is then missed, and a further run finds it.
`a_second_run_replaces_a_damaged_slice_although_a_read_takes_long` is expected to fail. A longer wait was not tried.
