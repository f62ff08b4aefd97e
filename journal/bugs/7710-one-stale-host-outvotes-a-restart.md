# After a stop, one stale host outvotes the required version

Status: fixed.

- **Found by** an independent test of the fixes.
- **How it showed.** A job was stopped, resumed and run with a required version that had a new learning rate. One host still had the old version. The three new hosts exited with 1, and the stale one trained on with the old rate. In 0.3.0 the three won.
- **Cause.** A version's standing outlives a stop, so the stale worker was the only voter.
- **Fix.** A version that is required while the job has no members and a snapshot of its last step is the only proved one. Ending the standing at a resume was dropped, since the next step proves every version except the required one. A stop in the middle of a rollout changes no standing.
- **Test.** Scenario 7710 in tests/attacks.
- **Cost.** Such a version has no trial, so hosts of the old one leave after its first step.
