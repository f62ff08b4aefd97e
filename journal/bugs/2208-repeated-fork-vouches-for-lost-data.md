# A repeated fork vouches for lost data

Status: fixed.

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** After the store of a fork had lost its slice, the same `instep fork` exited with 0 and copied nothing.

**Cause.** `fork` (crates/cli/src/fork/mod.rs) returns once the place has a record with the same origin.

It was open when this page was written, and its scenario now guards the fix.

**Test.** Scenario 2208 in tests/attacks.
