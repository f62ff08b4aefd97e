# Paused members dropped the only state if the store came back from an outage without its objects

Status: fixed.

**How it showed.** In the simulator, during an independent review of [the fix for paused members](paused-members-drop-the-only-state.md). The members of a job that used `advance` were paused for 30 s,
their disks lost their pieces, and a new host connected. The store was down for the first 10 s, and came back with its records and no objects. The members woke and dropped their state,
and the job waited for `instep recover`. No coordinator was restarted.

**Cause.** `may_be_last_copy` kept the agreed steps only if the store was known to have lost objects. The leader stepped down during the outage to give those steps up, and
noticed the loss only after its new term had begun.

**Fix.** That condition is gone. [The same rule](paused-members-drop-the-only-state.md) now holds whatever is known of the store, and has the cost.

**Test.** `paused_members_keep_the_only_state_when_the_store_comes_back_without_its_objects` in `crates/sim/tests/scripts/leaving_a_store.rs`, which fails without the fix.
