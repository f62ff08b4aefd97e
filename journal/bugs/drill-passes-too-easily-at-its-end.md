# A drill said "passed" although its job hung or a process fell over at the end

**Status:** fixed.

**How it showed.** A job stopped committing a second before the schedule's end. The drill was sent SIGTERM while it waited for the next commit, as by a CI job's time limit, and it printed "passed" and exited with 0.
It also passed when a worker died while the job was given time to repair its store.

**Cause.** The wait after the end took an interruption for a reason to stop waiting, and the checker faults only a long silence. The report overlooks every exit after the end, since other machines may have stopped by then.

**Fix.** An interrupted wait ends the drill with 130. On one machine that, and an exit during these waits, are errors in the report (`crates/drill/src/conductor.rs`). On many machines such an exit is still overlooked.

**Test.** `test_a_drill_that_is_interrupted_while_its_job_stands_still_does_not_pass` and the next in `tests/test_drill.py`, which fail without the fix.

**Cost.** None.

**Also tried, without a finding.** The review that found this read the checker's rules for agreement, conduct, samples, sums, progress and admission. It ran a job with etcd, S3 and TLS while the wall clock of each coordinator and host
jumped between 1970 and forty years ahead, through takeovers and restarts. It sent `--http` numbers out of range, malformed requests, foreign host names and 500 idle connections, before `init`, during steps and during a recovery.
