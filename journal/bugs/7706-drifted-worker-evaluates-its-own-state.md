# A worker that knew of its drift evaluated its own state

Status: fixed.

- **Found by** an independent test of the fixes.
- **How it showed.** After a drift in the last step, one of three members returned a mean of 1020 for 20, without an error.
- **Cause.** A worker that had been told to load the state again computed alone, and never asked the leader.
- **Fix.** It asks like any other, and gets the sums of a confirmed state. It inverts its hash, which may be older than its fault, so that no share of its own enters those.
- **What remains.** If no worker of its version with a confirmed state makes the call in time, it gets the sums of its own state.
- **Test.** Scenario 7706.
- **Cost.** Such a worker may wait for 5 s for the others.
