# A repeated fork vouches for a job that began again

Status: fixed.

**Found by** an independent review of the fix of [4005](4005-repeated-fork-vouches-for-another-history.md).

**How it showed.** A fork lost its snapshot, and `instep recover` took it back to step 0. The same `instep fork --step 20` then said "has this fork already", and the job trained from step 1.

**Cause.** The command passed if the fork had no copy of the step to check.

**Fix.** It fails if the fork is before that step. It also fails if the fork's `Origin` [says that it has begun again](4202-sound-fork-is-refused-after-a-lost-store.md), since it may have passed the step since.

**Test.** Scenario 4103 in tests/attacks.
