# After a job's end, a damaged snapshot and a lost log were not repaired in the store

Status: fixed.

**How it showed.** An independent tester overwrote the objects of a finished job with as many other bytes, and ran the job again on hosts whose disks were sound. It ended as finished, and `instep export --store` still failed.
After a first fix, a second review got the same result with a single error 500, or a read of 6 s.

**Cause.** The workers of a later run were let go after a listing, which shows only sizes. The first fix read every slice before that, but took an error or 5 s of silence for a pass, so that a store which is down would not fail the run.

**Fix.** That read is replaced by [the verification](../verifying-the-store.md) before the hosts exit, in which a failed read shows nothing and is repeated. The workers no longer wait for it: they have just loaded the state,
so each slice is sound in the store or on a disk, and a host can put it back. The scrub now also runs while such programs evaluate. The hosts put lost parts of the log back as they do slices (`store/restoring.rs`).

**Tests.** `test_a_finished_job_that_is_run_again_replaces_a_snapshot_that_its_store_has_damaged` in `tests/test_store_change.py`. In the simulator, `a_read_that_fails_is_no_pass`,
`a_second_run_replaces_a_damaged_slice_although_a_read_takes_long`, `a_second_run_ends_with_an_error_if_the_store_answers_no_read` and `the_log_of_a_job_that_has_ended_without_a_last_snapshot_is_put_back`.
The log's repair has run only in the simulator.
