# 706: The last snapshot waited without end for a spare that was cut off

**Status:** fixed.

**How it showed.** Without a store, a spare was cut off while it copied the job's last snapshot. The member's loop ended only at its `timeout`.

**Cause.** A snapshot must not replace data that has more copies, and the end of a job waited for that snapshot.

**Fix.** After 35 s the workers are let go without it, if the disks that are heard have every committed step (`coordinator/last_snapshot.rs`). The older snapshot
and the log stay, and the leader warns. The same ends a last snapshot's wait for a second host. `instep export --join` refuses such a finished job. With `--dir` it can't
know that the job has finished, so it writes the older step with its usual warning.

**Test.** `a_job_ends_without_a_last_snapshot_that_its_spare_cannot_copy` in `crates/sim/tests/scripts/failed_copies.rs`, which fails without the fix. Scenario 706 passes.

**Cost.** One more message from the leader to the hosts, `SkipSnapshot`. Such a job must be run again before its last step can be exported.

**Review.** An independent review ran such a job again in the simulator, with one or two members, and with `commit`, `advance` and both. The last snapshot was always saved then.
