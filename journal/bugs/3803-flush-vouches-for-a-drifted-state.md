# `flush` vouches for a drifted state

**Found by** an independent check of the clients' record.

**How it showed.** One bit of a member's state flipped in a step. Its next `job.flush()` returned `True`, and it published weights that the job never had.

**Cause.** `poll_flush` waits for the commit, and not for the comparison of this worker's hash.

**It is open.** No fix was finished. Two designs were considered, and neither was built:
- Comparing with the sum in `ResultCovered` needs no wait. But that sum is of the first reports, which may be the drifted member's own.
- Waiting for the saved hash, as the end of a loop does, can deadlock. A dispute without a majority is settled by the next step, which needs the member that flushes. So `flush` would have to return `False` to healthy members too, and would cost a further commit record after each `commit`.

**Test.** Scenario 3803 in tests/attacks is expected to fail.
