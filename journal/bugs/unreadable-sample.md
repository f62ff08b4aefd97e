# A sample that crashed every worker was never named

Status: fixed.

**How it showed.** Reading one sample raised an exception. It crashed 24 workers in 7 s, and the leader said of each only that it had exited.

**Cause.** `failing_samples.rs` counted only steps that were given up.

**Fix.** It also counts a member that exits while its host lives, unless a mismatch has named it. From the third such exit with the same unconsumed samples, the leader's log names them. That can't wait
for the minute that the error needs, since a small job's restarts are gone by then. A large job would limp on, so after ten exits the rule for steps that are given up applies too, and every worker gets an error.
Three would be too few for that: kills from outside look the same, and can hit the same samples by chance when steps are long.

The job never skips the sample by itself, since each sample is promised to be trained exactly once.

**Test.** `tests/test_unreadable_sample.py`, and a unit test of both counts.
