# K16: A member that could never get the last step kept the job from repairing its log

Status: fixed.

**How it showed.** With `--copies 1`, a spare is admitted one step behind, that step's only copy is lost, and the job falls below `--min-workers`.
Another member has the state, but every snapshot was given up, so no new worker could ever join.
A sweep of the simulator found it.

**Cause.** While no step can run, a snapshot waits for the hash of every member. A member that can't get the last steps was removed only if a learner could take its place, and no learner could without that snapshot.

**Fix.** While no step can run, such a member is also removed if an older member has the state. It joins again from the new snapshot.

**Test.** `a_member_that_can_never_get_the_last_step_does_not_keep_the_others_from_saving_the_state` in `crates/sim/tests/scripts/repairs.rs`, which fails without the fix.

**Cost.** One more epoch.

**Review.** An independent review read the change and ran its script, and found no fault. It tried no variation.
