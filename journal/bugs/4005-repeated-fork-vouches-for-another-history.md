# A repeated fork vouches for another history

**Found by** an independent review of the operator's tools.

**How it showed.** A job was forked, restored from a backup and trained again. The same `instep fork` then succeeded, and left the discarded weights in place.

**Cause.** The command compared only the job's id, the step and the skipped samples.

**Fix.** It compares the hashes of the two states too. It can't if either job has dropped that step, since `Origin` has no hash. That case is open.

**Test.** Scenario 4005 in tests/attacks.

**Cost.** None.
