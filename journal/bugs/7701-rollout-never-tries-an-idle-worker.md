# A rollout never ended if the new worker got no samples

Status: fixed.

- **Found by** an independent test of the fixes.
- **How it showed.** With `global_batch=2` and two old members, a sound new version took 185 steps, and no old host left.
- **Cause.** A step without weight doesn't count for a trial, and the samples went to the lowest ranks.
- **Fix.** If no member on trial has samples in a step's first attempt, one of them takes the last share. Counting weightless steps instead would let a version with NaN pass.
- **Test.** Scenario 7701.
- **Cost.** An old member is idle during such a trial.
