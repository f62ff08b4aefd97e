# `flush` vouches for a drifted state

**Found by** an independent check of the clients' record.

**How it showed.** One bit of a member's state flipped in a step. Its next `job.flush()` returned `True`, and it published weights that the job never had.

**Cause.** `poll_flush` waits for the commit, and not for the comparison of this worker's hash.

**It is open.** No fix was finished.

**Test.** Scenario 3803 in tests/attacks is expected to fail.
