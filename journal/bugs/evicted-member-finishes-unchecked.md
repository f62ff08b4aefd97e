# An evicted member that had drifted in the last step ended as "finished"

Status: fixed.

**How it showed.** A member drifts in the job's last step, and the others are lost before they hash the result. While it waits for a second hash, an operator evicts its host. Its loop then ended as `"finished"`
with the wrong state, in 7 of 7 runs. The job's own state stayed right. An independent tester found this.

**Cause.** A worker that is due to leave is released without waiting for a saved hash. [The fix for a spare](l16-result-of-the-last-step.md) made it end as `"preempted"` only if it had replayed the step.

**Fix** (`host/workers/ending.rs`). So does a worker that has computed the step, if that step had several members and no hash of its result is saved.

**Test.** `an_evicted_member_does_not_end_its_loop_with_a_state_that_has_drifted` in `crates/sim/tests/scripts/unconfirmed_results.rs` fails without the fix.

**Cost.** A sound member that gets a notice or is evicted in the last step of its loop may end as `"preempted"`, as it would have a step earlier. If it was to publish the model, the job must be run again or exported.

**Review.** An independent tester reran the scenario on real processes with the other members killed and paused, and it held. Sound members that got a notice in their last step still ended as `"finished"` in 3 of 3 runs ([details](../readings/testers-handover.md)).
