# `instep store` failed although a finished job on one machine had moved

Status: fixed.

**How it showed.** An independent review ran a finished job again on one machine while `instep store --dir` waited. The job moved, saved its snapshot and exited. The command went on waiting for a leader, and failed at its `--timeout`.

**Cause.** The leader of such a job is in the process of `instep run`. It can exit between two of the command's requests, and nobody is then left to answer.

**Fix.** Once the job has exited, the command reads the commit record in the job's directory. It succeeds if that record names the new place and a snapshot that was saved there, which it did not when the command began.
It does not do so with `--accept-data-loss`, since only a leader can say what was given up.

**Test.** `test_the_command_succeeds_although_a_finished_job_on_one_machine_exits_before_it_asks_again` in `tests/test_store_change.py` fails without the fix.

**Cost.** None.

**Review.** An independent tester moved a finished job on one machine three times on `d8fc1151`, between directories and S3, and deleted each old store as soon as the job had exited. Each command succeeded, and each new store could be exported.
In each the leader answered in time, so the new path was only read.
