# Leaving a store for none ended the hosts whose disks were small caches

Status: fixed.

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `instep store --none`, the leader turned all three hosts away for their `--disk`, and none asked for its disk to be kept (7402). If the store was lost, their workers had the only state, and all 40 committed steps went with them (7404). `instep evict` of those workers did the same.
- **Cause.** A move never asked whether the budgets would fit afterwards, and a host that was over its budget exited at once, whatever it held.
- **Fix.** `--none` is refused, also in a dry run and by a starting leader, while any host's `--disk` would be too small. If every member's host is over its budget for any reason, they take no further step, and are turned away only once their state is saved. A host that is turned away says if its disk must be kept.
  An eviction that would leave no member waits while the store is lost or lacks an object.
- **Test.** Scenarios 7402 and 7404, and `the_last_members_are_not_evicted_while_the_store_is_lost` in crates/sim/tests/scripts/leaving_a_store.rs.
- **Cost.** A host tells a starting leader its budget too.
