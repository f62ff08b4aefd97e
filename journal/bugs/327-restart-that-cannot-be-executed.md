# 327: One failed `exec` ended the host and its healthy workers

Status: fixed.

**How it showed.** A worker was killed while its program was missing for half a second. `instep run` exited with 1 at once.
An independent review of `17b4704` found it.

**Cause.** An error of `spawn` ended the launcher, also for a restart.

**Fix.** It counts as a failure of that slot, with the usual delays and limit. An error in the first launch is still fatal.

**Test.** `tests/test_launcher.py::test_a_restart_that_cannot_be_executed_is_a_failure_of_its_slot_alone`, which fails without the
fix. Scenario 327 passes.

**Cost.** None.

**Review.** An independent review took the program's right to be executed away for good, and killed one of two workers. That slot used up its
restarts, the other worker finished the job, and the run exited with 1.
