# 347: An export right after `instep stop` was of an old step

Status: fixed.

**How it showed.** `instep stop && instep export` wrote the untrained state of step 0, and exited with 0.
An independent review of `17b4704` found it.

**Cause.** `stop` succeeded once the stop was in the ledger, which is before the final snapshot is saved.

**Fix.** `stop` then waits until a snapshot of the last step is committed, and fails if it isn't in time. A job on one
machine takes its coordinator along when it ends, so the leader holds the question and answers at once; if that answer
is lost, `stop --dir` reads the directory's commit record. If no worker is left to save a snapshot, `stop` succeeds with
a warning, and the export warns as before of the steps that it lacks.

**Test.** `tests/test_commands_in_scripts.py::test_an_export_right_after_stop_has_the_last_step`, which fails without
the fix. Scenario 347 passes.

**Cost.** `stop` takes as long as the snapshot, by default up to 600 s. The protocol has a new command, `FinalSnapshot`.

**Review.** An independent review ran `stop` with `--dir` and with `--join` against jobs on one machine, with a store and without,
16 times in all, and each succeeded at once. It found that a lone worker which ran `instep stop` from its loop waited for its own
snapshot, for 600 s by default. A Python worker now sets `INSTEP_WORKER` for its children while it is in the job, and such a
`stop` warns and does not wait. `tests/test_stop_from_a_worker.py` tests that.

**A second review** killed and paused the leader just after the stop, kept the only coordinator down for 20 s, and paused the only host. It also
stopped jobs that were below `--min-workers` or whose workers were all in `aside`, and ran `stop` from four workers, in `aside`, after the loop and
after `close`. Each `stop` succeeded, and where it waits for the snapshot, it waited for a paused or absent worker to return. Wherever the snapshot or
an export was then looked at, it had the last step.
