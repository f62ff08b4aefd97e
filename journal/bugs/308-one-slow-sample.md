# 308: One slow sample removed every worker that was dealt it

Status: fixed.

**How it showed.** A sample that took 2 s, among steps of 50 ms, cost 50 epochs in 40 s and left one or two of eight workers.
An independent review of `17b4704` found it.

**Cause.** The sample was dealt again to a worker that got no more time than the last.

**Fix.** The leader remembers the samples of a member that it removes as late or stuck. Whoever holds any of them gets four times as long as
that member had, until a step has consumed them. A new leader does not know of them, and begins again at the usual limit.

**Test.** `whoever_is_dealt_the_samples_of_a_late_member_gets_longer` in `crates/sim/tests/scripts/lateness.rs`, which fails without the
fix. Scenario 308 passes.

**Cost.** If the next holder of those samples hangs in that very step, the others wait four times as long for it.

**Review.** An independent review read the rule and ran its script, and found nothing.
