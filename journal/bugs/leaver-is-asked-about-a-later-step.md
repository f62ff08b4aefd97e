# A worker that has left its loop is asked to check a later step, and is never released

Status: fixed.

**How it showed.** `instep-sim --everyday --trace 902002502` fails on `ab7adf36` and `377fcc33` with "stuck after step 102, waiting for nothing". The job has no store.
An evicted worker leaves its loop at step 37, when its host has already sent it the steps up to 43. The last member's host is killed, and the steps from 44 on are given up.
Other workers then finish the job. The evicted one still waits for its release 20 s after that, and the status names no wait. No state is wrong, and no committed step is lost. It has not been tried on real processes.
A sweep of the simulator found it.

**Cause.** When steps are given up, `check_newest_state` in `host/workers/verdicts.rs` asks the worker to verify step 43. A worker that has left its loop answers only for steps that it has applied.
Its host keeps it because it may have the last copy of the state, and `update_stay` renewed that stay for as long as a verification was outstanding, even after the job had finished.

**Fix.** `update_stay` in `host/workers/last_copy.rs` does not wait for the verification of a step that the worker stops before. The stay then ends for its usual reasons.

**Test.** `a_worker_that_has_left_its_loop_is_released_although_it_is_asked_to_check_a_later_step` in `crates/sim/tests/scripts/notice.rs` fails without the fix. So did the seed, which `crates/sim/tests/seeds.rs` still runs.

**Cost.** None.

**Review.** An independent tester of the core evicted one host of five on real processes and killed the other four as it left, eight times, four of them with the leader. The evicted host exited with 0 each time, and no committed step was lost.
It was not checked whether those runs met the old bug.
