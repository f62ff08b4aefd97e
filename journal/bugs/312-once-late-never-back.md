# 312: A worker that was late once never got back

Status: fixed.

**How it showed.** Its first step after an absence took 1.5 s, as when a loader refills or a large state is hashed. It was removed at every
return. An independent review of `17b4704` found it.

**Cause.** Only a newcomer that had never been late got more time for its first step. With 16 members or more, one lagging first step was
also enough to remove it as a straggler.

**Fix.** A worker that was late gets twice the limit for its first step, and twice that after each first step that was too slow. Once it has
been removed for a first step, the rule for stragglers judges its second step instead. The longer waits showed another mistake: members that
had waited for the newcomer, and then had more to compute, were charged with the whole wait and removed. Each member's lateness now counts
from when it was last seen waiting.

**Test.** `a_member_that_was_late_once_still_gets_time_for_its_first_step` and
`so_does_one_in_a_job_that_is_large_enough_to_let_stragglers_go` in `crates/sim/tests/scripts/lateness.rs`, which fail without the fix.
Scenario 312 passes.

**Cost.** A worker that is always slow costs the others one more slow step at each return.

**Review.** An independent review tried a state of 15.8 GB in the simulator, and found that a newcomer was [removed for the time that it hashes](newcomer-late-for-its-hashes.md).
