# A worker that has left its loop is asked to check a later step, and is never released

**Status:** open.

**How it showed.** `instep-sim --everyday --trace 902002502` fails on `ab7adf36` and `377fcc33` with "stuck after step 102, waiting for nothing". The job has no store.
An evicted worker leaves its loop at step 37, when its host has already sent it the steps up to 43. The last member's host is killed, and the steps from 44 on are given up.
Other workers then finish the job. The evicted one still waits for its release 20 s after that, and the status names no wait. No state is wrong, and no committed step is lost. It has not been tried on real processes.

**Cause.** This is from the seed's messages and from reading the code. When steps are given up, `check_newest_state` in `host/workers/verdicts.rs` asks the worker to verify step 43. A worker that has left its loop answers only for steps that it has applied.
Its host keeps it because it may have the last copy of the state, and `update_stay` renews that stay for as long as a verification is outstanding, even after the job has finished.

**Attempts.** None. One to try is that `update_stay` does not wait for the verification of a step that the worker stops before. `check_learners` has such a condition.

**Test.** `crates/sim/tests/seeds.rs` runs that seed, and expects it to fail. It has no script yet.
