# Two versions added up their evaluations

Status: fixed.

- **Found by** an independent test of the fixes.
- **How it showed.** A metric that only the new version had was missing during its trial, and then counted 6 of 24 items.
- **Cause.** The leader told evaluations apart by the vote and the state's hash, but not by the version.
- **Fix.** Only the shares of one version are added up, and no worker gets the sums of another version.
- **Test.** Scenario 7705, and `old_members_get_no_sums_of_the_new_ones` in crates/sim/tests/scripts/votes.rs.
- **Cost.** During a rollout each version computes all items, so a version with one worker makes an evaluation as slow as in a job of one. A worker on trial that needs over 60 s for that is removed as late, so it needs eleven steps between two such evaluations to pass.
