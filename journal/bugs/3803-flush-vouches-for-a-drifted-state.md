# `flush` vouches for a drifted state

Status: fixed.

**Found by** an independent check of the clients' record.

**How it showed.** One bit of a member's state flipped in a step. Its next `job.flush()` returned `True`, and it published weights that the job never had.

**Cause.** `poll_flush` waited for the commit, and not for the comparison of this worker's hash.

**Fix.** It returns `True` only once the hash of the whole state is confirmed, and `False` if only a further step can do that. [The decision](../flush.md) has the rule and the options.

**Test.** Scenario 3803 in tests/attacks, and `crates/sim/tests/scripts/flushes.rs`.
