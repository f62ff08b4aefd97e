# Status dates an old commit to just now

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** While the store was down, `status` said that its committed step was 0.1 s old, for up to a minute.

**Cause.** `since_commit_ms` counted from the last agreed step.

**Fix.** It counts from the last commit. The goodput and the page's state need the old figure, which is now `since_step_ms`.

**Test.** Scenario 4004 in tests/attacks.

**Cost.** `status` has one more field.
