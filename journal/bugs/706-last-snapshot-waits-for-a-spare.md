# 706: The last snapshot waited without end for a spare that was cut off

**Status:** fixed.

**How it showed.** Without a store, a spare was cut off while it copied the job's last snapshot. The member's loop ended only at its `timeout`.

**Cause.** A snapshot must not replace data that has more copies, and the end of a job waited for that snapshot.

**Fix.** After 35 s the workers are let go without it, if the disks that are heard have every committed step (`coordinator/last_snapshot.rs`). The older snapshot
and the log stay, and the leader warns. The same ends a last snapshot's wait for a second host. `instep export --join` refuses such a finished job.

With `--dir`, the export at first wrote the older step, even the untrained state, and exited with 0. Only a warning told of it. No commit record says that a job has
ended, and a lone host can't commit another. So a host that leaves an ended job with 0 notes the last step in its directory (`crates/storage/src/disk/end.rs`).
`instep export --dir` then fails unless it can read a snapshot of that step, also if it was given too few directories. `--allow-older` exports what there is.
An export of a job that was killed, or with `--store` alone, still writes the newest snapshot and warns.

**Test.** `a_job_ends_without_a_last_snapshot_that_its_spare_cannot_copy` in `crates/sim/tests/scripts/failed_copies.rs`, which fails without the fix. Scenario 706 passes.
`test_a_job_that_has_ended_without_its_last_snapshot_is_not_exported_until_it_is_run_again` in `tests/test_export.py` fails without the second part.

**Cost.** One more message from the leader to the hosts, `SkipSnapshot`, and an empty file in each host's directory. Such a job must be run again before its last step can be exported.

**Review.** An independent review ran such a job again in the simulator, with one or two members, and with `commit`, `advance` and both. The last snapshot was always saved then.
