# A repeated fork vouches for another history

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** A job was forked, restored from a backup and trained again. The same `instep fork` then succeeded, and left the discarded weights in place.

**Cause.** The command compared only the job's id, the step and the skipped samples.

**Fix.** It compares the hashes of the two states too. `Origin` keeps the hash, so the fork may drop that step.
A hash alone is no help once the old job has dropped it. So `Origin` also keeps the fence of the term that took the step, and the old job's lineage must still have that term up to the step.
The newest fence at the time of the fork was tried on paper, and would refuse a job that was restored from a later backup.

**Test.** Scenario 4005 in tests/attacks, and tests/test_repeated_forks.py.

**Cost.** The command is refused where it can't confirm the fork: for a fork of an earlier release once either job has dropped the step, and if the old job has dropped it and has had 128 terms since.
