# A dry run of `instep store` said that the data in an emptied bucket could be reached

Status: fixed.

**How it showed.** An independent tester of the operator's tools deleted a job's prefix in a bucket, and lost its hosts. `instep status` said `MISSING`, but `instep store --dry-run`
printed "Nothing would be given up, since the job's data can be reached where it is", and exited with 0.

**Cause.** The dry run looked only at whether the store answers, and not at the objects that the scrub had found missing.

**Fix.** If the store has lost needed objects and no member has the state, the dry run fails, says so, and names `instep recover`, which prints the loss.
The command itself is unchanged: it doesn't give up a store that answers, and waits with the same advice.

**Test.** `test_a_dry_run_does_not_say_that_an_emptied_store_has_the_data` in `tests/test_store_change.py`.

**Cost.** None.

**Review.** An independent tester tried this on `31042c7f`, on real processes. The dry run on an emptied bucket failed and named `instep recover`. Dry runs on sound stores still succeeded, for running, evaluating and stopped jobs, and one on a deleted directory still printed the loss.
