# An old version's NaN ends the mended version

Status: open.

- **Found by** an independent test of the fixes.
- **How it showed.** The mended version sent finite gradients for over 110 steps and stayed on trial. After 128 steps that were not finite, all hosts exited with 3. In 0.3.0 it took over after ten steps.
- **Cause.** A step counts for a trial only if its result is finite, whoever has spoilt it. The error for all ignores healthy workers without a vote.
- **Fix.** None has been tried. Counting steps that a voter has spoilt would prove a version whose `apply` has only skipped, and `a_version_whose_gradients_are_finite_blames_no_old_member` demands that the old members stay. The final error should end only the versions that sent NaN.
- **Test.** Scenario 7704, which is expected to fail.
- **Cost.** None yet.
