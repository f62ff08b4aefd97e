# 403: A leader that was cut off from the store took 11 s to hand over

Status: fixed.

**How it showed.** The documents promise 4 s. With `advance`, nothing was committed for 11 s.
An independent review of `17b4704` found it.

**Cause.** The leader only stopped its pulse. It went on agreeing steps, and a standby takes over only when the ledger stands still.

**Fix.** When its turn ends with the store in trouble, it appends nothing for 1.5 s. It then goes on, since there may be no standby.

**Test.** `a_leader_that_is_cut_off_from_the_store_hands_over_although_steps_are_agreed` in `crates/sim/tests/scripts/handover.rs`, which
fails without the fix. Scenario 403 passes.

**Cost.** On etcd without a standby, an outage of the store of more than 5 s delays steps once, by 1.5 s.

**Review.** An independent review varied scenario 403: one, two and five hosts, one or two standbys, `commit` and `advance`, steps of 2 s, a cut in one direction only, and a standby
that was cut off too. Commits stood still for 5.8 to 6.0 s in each.
