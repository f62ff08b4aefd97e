# A stop without members is never reported

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** After `instep stop` of a job whose hosts had left, `status` said neither `stopped` nor `finished`.

**Cause.** `stopped` needed an entry that only a worker causes, by ending its loop.

**Fix.** `finish::has_stopped` also counts a stop that this coordinator upholds, once the members are gone.

**Test.** Scenario 4001 in tests/attacks.

**Cost.** None.
