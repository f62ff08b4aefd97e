# Slow listings free nothing under commits by snapshot

Status: fixed.

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** With listings of 1 s and commits by snapshot, `--keep-last 0` freed none of 20 kept steps in 800 steps. No fault. The check is new since 0.2.0.

**Cause.** `may_hold_the_last_state` (retention/deleter.rs) compares a listing with the snapshot that is committed when it ends, and not when it began.

It was open when this page was written, and its scenario now guards the fix.

**Test.** Scenario 2201 in tests/attacks.
