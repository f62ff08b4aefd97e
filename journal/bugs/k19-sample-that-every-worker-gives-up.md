# K19: A sample that makes every worker give its step up doesn't end the job

**Status:** open. No fix was tried.

**How it showed.** In the simulator, whichever of 12 workers is dealt one sample gives its step up. Two minutes later the job had committed some 30 further steps without that sample,
and had at times a single member. Seven workers had ended with an error, and each was restarted.

**Cause.** Attempts are counted for each worker, never for a sample. The sample is dealt again after each removal, and steps are committed while it is with nobody.

**Fix.** None. The leader should count the attempts that one sample has spoilt on different workers, and raise an error on all. That takes a new message, and a rule that
doesn't end a job whose data server is only down for a while.

**Test.** `a_sample_that_every_worker_gives_up_ends_the_job_with_an_error` in `crates/sim/tests/scripts/open_waits.rs`, which is expected to fail.

**Cost.** None.
