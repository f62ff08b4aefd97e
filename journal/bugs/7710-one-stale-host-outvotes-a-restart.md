# After a stop, one stale host outvotes the required version

Status: open.

- **Found by** an independent test of the fixes.
- **How it showed.** A job was stopped, resumed and run with a required version that had a new learning rate. One host still had the old version. The three new hosts exited with 1, and the stale one trained on with the old rate. In 0.3.0 the three won.
- **Cause.** A version's standing outlives a stop, so the stale worker was the only voter.
- **Fix.** None has been tried. Ending the standing at a resume is not enough, since the next step proves every version except the required one. After a stop, that one would have to be proved too, without sending the old hosts away in the middle of a rollout.
- **Test.** Scenario 7710, which is expected to fail.
- **Cost.** None yet.
