# 208, 405: A coordinator took its address in the ledger for its own claim

Status: fixed.

**How it showed.** Coordinators with one hostname deposed each other 15 to 30 times a second. A leader that was restarted beside its
standbys lifted an operator's stop. An independent review of `17b4704` found it.

**Cause.** A coordinator that found its own address in the ledger claimed the office at once. An address does not tell one process from
another.

**Fix.** On a shared ledger it claims at once only if the last claim has the nonce that this process made. If the job is stopped and it has
not seen that take effect, it waits 3 s more, so that a standby which has seen it goes first.

**Test.** `a_coordinator_does_not_take_another_with_its_address_for_itself` and
`a_leader_that_is_restarted_beside_a_standby_does_not_lift_a_stop` in `crates/sim/tests/scripts/handover.rs`, which fail without the fix.
Scenarios 208 and 405 pass.

**Cost.** On etcd, a restarted coordinator takes office about 0.6 s later, and 3.6 s later if it resumes a stopped job.

**Review.** An independent review read the fix, with a claim that fails and a ledger that is restored in mind, and found no fault.

A second review ran three coordinators on an etcd whose every sync took 150, 400 or 800 ms, for a minute each. Steps went on, and the leader never changed.
