# 706: The last snapshot waited without end for a spare that was cut off

Status: fixed.

**How it showed.** Without a store, a spare was cut off while it copied the job's last snapshot. The member's loop ended only at its `timeout`.
It was among this journal's open findings or documented limits, and an independent review of `17b4704` reproduced it.

**Cause.** A snapshot must not replace data that has more copies, and the end of a job waited for that snapshot.

**Fix.** After 35 s the workers are let go without it, if the disks that are heard have every committed step (`coordinator/last_snapshot.rs`). The older snapshot
and the log stay, and the leader warns. The same ends a last snapshot's wait for a second host. `instep export --join` refuses such a finished job.

With `--dir`, the export at first wrote the older step, even the untrained state, and exited with 0. Only a warning told of it. No commit record says that a job has
ended, and a lone host can't commit another. So a host that leaves an ended job with 0 notes the last step in its directory (`crates/storage/src/disk/end.rs`).
`instep export --dir` then fails unless it can read a snapshot of that step, also if it was given too few directories. `--allow-older` exports what there is.
A job with a store can end without its last snapshot too, as after a `break` with a changed state. Its leader then commits one more record, which says so (`CommitRecord::ended_after`), and
`instep export --store` fails in the same way. An export of a job that was killed before it ended writes the newest snapshot and warns.

**Test.** `a_job_ends_without_a_last_snapshot_that_its_spare_cannot_copy` in `crates/sim/tests/scripts/failed_copies.rs`, which fails without the fix. Scenario 706 passes.
`test_a_job_that_has_ended_without_its_last_snapshot_is_not_exported_until_it_is_run_again` in `tests/test_export.py` fails without the second part.

**Cost.** One more message from the leader to the hosts, `SkipSnapshot`, an empty file in each host's directory, and one more field in a commit record. Such a job must be run again before its last step can be exported.

**Review.** An independent review ran such a job again in the simulator, with one or two members, and with `commit`, `advance` and both. The last snapshot was always saved then.

A second review found three exports that still wrote the untrained state and exited with 0: with `--store`, with `--join` after an early stop, and from the directory of a host that a leader without a quorum had told of the end.
All now fail. The tests are `test_a_store_does_not_export_an_older_step_of_a_job_that_has_ended` and `test_the_directory_of_a_host_that_has_missed_the_end_does_not_export_an_older_step`.
The first of them also showed that members which `break` with a changed state, such as averaged weights, were taken for crashed or drifted, so that nothing said that the job had ended, and `--dir` too wrote
the untrained state. Their hosts now report that they left by choice (`finish::is_deserted_without_members`).

If the store took no record until the hosts had left, they exited with 0, and `--store` wrote the older step with a warning. The export can't mend that: such a store is the same, byte for byte, as that of a job which
was killed after its last step, and whose export is promised to work. So the run is no longer a success. A host waits up to 13 s for that record, and otherwise exits with 1 and says what to do (`Host::is_end_unsaved`).
One that has a notice exits as it did, since that never meant that the job had ended. `test_a_run_does_not_succeed_unless_its_store_knows_that_the_job_has_ended` fails without that.

A third review ended jobs by `until`, `break` and `sys.exit(0)`, on one machine and on a fleet, with a store and without. Each was then run further and killed, finished, and run once more.
No export by `--dir`, `--store` or `--join` was refused. Those after an end had the last step, and those after the kill warned.

A fourth review looked for runs that now fail without cause. Two members and a spare ended a job with an S3 store, once with the coordinator killed at the last step and away for 4 s. Every host exited with 0.
