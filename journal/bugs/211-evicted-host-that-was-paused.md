# 211: An evicted worker that was paused joined again

Status: fixed.

**How it showed.** `instep evict` succeeded for a paused host. Its worker woke, joined again and trained on.
An independent review of `17b4704` found it.

**Cause.** The leader sent the host one message, which was lost with the link, and nothing remembered the eviction.

**Fix.** The record keeps the last 2,048 evicted workers. The leader admits none of them, and a host ends their loops when it reads
the record. The command succeeds only once they are in it.

**Test.** `a_worker_that_is_evicted_while_its_host_is_paused_never_joins_again` in `crates/sim/tests/scripts/links.rs`, which fails
without the fix. Scenario 211 passes.

**Cost.** `Proposal` and `Record` each have a new field, in the ledger and on the wire. Evicting a learner or a spare now takes an epoch too.

**Review.** An independent review evicted a paused spare and then restarted the coordinator, evicted one of a paused
host's two workers, and evicted a worker before the first step and after `instep stop`. No evicted worker came back, and
the host could be started again and join.
