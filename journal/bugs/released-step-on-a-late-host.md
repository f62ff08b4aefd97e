# A healthy host reloaded because it alone had heard of a step

Status: fixed.

**How it showed.** By reading, and then in a script. A leader [releases a step early](../early-release.md), reaches one host with it, and vanishes with its machine. A coordinator starts at the same address.
That host needs up to 3.5 s to notice that its link is dead. The others came sooner, the new leader aborted the attempt, and the healthy host's workers loaded the state again, against promise D7.

**Cause.** A coordinator that has just started waited that long only while no member's host had answered. Before steps were released early, any one of them knew every step.

**Fix.** It also waits if every member's host that has answered has voted for the open attempt (`Recovery::may_be_released`). Without all votes, no leader can have released it.

**Test.** `a_healthy_host_that_alone_has_the_step_keeps_it_however_late_it_notices_the_leaders_loss` in `crates/sim/tests/scripts/early_release.rs` fails without the fix.

**Cost.** Up to 3.5 s, if a lone coordinator and a host are lost together between the last vote and the ledger's write. A standby has its links already, and waits no longer than before.
