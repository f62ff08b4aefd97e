# A repeated fork vouches for lost data

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** After the store of a fork had lost its slice, the same `instep fork` exited with 0 and copied nothing.

**Cause.** `fork` (crates/cli/src/fork/mod.rs) returns once the place has a record with the same origin.

It is open.

**Test.** Scenario 2208 in tests/attacks.
