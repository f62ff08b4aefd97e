# 801: A member that waited in `commit` was removed as late

Status: fixed.

**How it showed.** Beside members that used `advance`, and with a slow store, it cost 11 epochs in 45 s.
An independent review of `17b4704` found it.

**Cause.** Its host told the leader only of workers that waited in `flush`.

**Fix.** The heartbeat also names workers that wait for the commit of an agreed step.

**Test.** `a_member_that_waits_in_commit_beside_members_that_advance_is_not_late` in `crates/sim/tests/scripts/lateness.rs`, which fails
without the fix. Scenario 801 passes.

**Cost.** None.

**Review.** An independent review read the rule and ran its script, and found nothing.
