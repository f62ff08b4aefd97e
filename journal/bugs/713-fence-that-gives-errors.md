# 713: A fence that gave only errors kept every new host from writing

Status: fixed.

**How it showed.** Every read of the commit record that began the term failed. Once the hosts had been replaced one by one, the
job stood still until its leader was restarted. It was among this journal's open findings or documented limits, and an independent review of `17b4704` reproduced it.

**Cause.** A host's writes count only after it has read that record. The leader replaced a fence that was lost or damaged, but
ignored errors.

**Fix.** After a failed read of its fence the leader reads its newest record. If only the fence has failed, three times in a row
and for 8 s, it begins another term, which has a new fence. While no record can be read it stays in office, since no term could
begin.

**Test.** `a_fence_that_gives_only_errors_is_replaced_by_that_of_a_new_term` in `crates/sim/tests/scripts/lost_store.rs`, which
fails without the fix. Scenario 713 passes.

**Cost.** None.

**Review.** An independent review tried, in the simulator, a fence that gives errors from the start of its term, with no host running. It was replaced too.
