# A drill said "passed" although its job hung or a process fell over at the end

Status: fixed.

**How it showed.** A job stopped committing a second before the schedule's end. The drill was sent SIGTERM while it waited for the next commit, as by a CI job's time limit, and it printed "passed" and exited with 0.
It also passed when a worker died while the job was given time to repair its store.

**Cause.** The wait after the end took an interruption for a reason to stop waiting, and the checker faults only a long silence. The report overlooks every exit after the end, since other machines may have stopped by then.

**Fix.** An interrupted wait ends the drill with 130. On one machine that is also an error in the report (`crates/drill/src/conductor.rs`).
Each machine records when it begins to stop its processes, and the report faults every exit before the first machine has done so (`crates/report/src/account.rs`).

**Test.** `test_a_drill_that_is_interrupted_while_its_job_stands_still_does_not_pass` and the next in `tests/test_drill.py`, which fail without the fix.
So does `an_exit_after_the_end_is_an_error_until_some_machine_stops_its_processes` in `crates/report/src/tests.rs`.

**Cost.** A drill's events have one more kind, `stopping`.

**Review.** The first fix still overlooked such an exit on many machines. An independent review moved the rule into the report, and saw it fault a worker that was killed after the end of a drill on two machines.

**Also tried, without a finding.** The review that found this read the checker's rules for agreement, conduct, samples, sums, progress and admission. It ran a job with etcd, S3 and TLS while the wall clock of each coordinator and host
jumped between 1970 and forty years ahead, through takeovers and restarts. It sent `--http` numbers out of range, malformed requests, foreign host names and 500 idle connections, before `init`, during steps and during a recovery.

A further review took the rule out of the report, and saw the unit test fail.
