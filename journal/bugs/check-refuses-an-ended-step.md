# A request to check the state refused a step that was then committed

Status: fixed.

**How it showed.** Seed 601510843 of the full sweep, on `a0becfc` with the fix of `a039e24`. The only member's first loop had ended, and its machine was paused just as the job finished. On waking, the worker
began a second loop, and ended the step that it had been offered. It was told that the step was refused, and the job then committed that very attempt.

**Cause.** The host still took the worker for resting, and asked it to check its state. A worker took any such request to mean that its attempt was over. But the host had its end of the step, and voted for it.

**Fix.** A worker that has ended its step answers the request, and goes on waiting for the verdict. Only a state that fails the check still ends the attempt.

**Test.** `a_request_to_check_the_state_does_not_refuse_a_step_that_may_still_be_agreed` in `crates/protocol/src/worker/tests/advance.rs`, which fails without the fix. The seed passes with it.

**Cost.** None.

**Review.** An independent review read the fix and added a script of the worker alone: the step is still refused if the check fails, or if the job aborts the step after the check. It found no bug.
It did not test whether the host's vote can still commit a step whose check has failed, and the case has not been run on real processes.
