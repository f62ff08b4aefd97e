# The export of a stopped job gives its first state

Status: fixed.

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** With the hosts gone, `instep stop && instep export` exited with 0 and wrote step 0 of 53, with only warnings.

**Cause.** `ask_leader` (crates/cli/src/saved_data/mod.rs) never sets `ended_at`, and `JobState::unsaved_end` records no end while a step is only agreed.

It was open when this page was written, and its scenario now guards the fix.

**Test.** Scenario 2204 in tests/attacks.
