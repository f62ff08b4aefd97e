# A lone host's reserve was lost with the ledger, or never saved

**Status:** partly fixed.

**How it showed.** In a job without a store, five of six hosts were lost for good, and the ledger was lost or restored from a backup. The last host was then killed, and came back
with its disk. `instep recover` gave up every committed step, although [recovery.md](../../docs/recovery.md#the-ledger) says that the hosts have all that matters. With the ledger, nothing was lost.
That happened in either order: with the ledger lost in the wave, and after it had named the [reserve](no-reserve-after-a-restart-or-a-notice.md).

**Causes.**
- Only the ledger had the description of a reserve that a running leader had ordered.
- A starting leader judged by its ledger's commit record whether a reserve was needed, and whether a host's state was agreed. With an old or empty ledger it asked for none.
- `instep recover` looked only at the ledger's reserve, and such a ledger can't name one.

**Fix.** A host writes the description of the ledger's reserve to its disk (`host/own_reserve.rs`). A starting leader judges by the record that it would go on from, and both `instep recover` and the
fence consider the reserves that hosts report (`recovery/reserve.rs`). A reserve also counts in the generation that a move to a store begins, which used to void one of an agreed step.

**Tests.** In `crates/sim/tests/scripts/reserve.rs`, each of these fails without the fix: `the_reserve_outlasts_the_ledger_that_named_it`, `the_last_host_saves_a_reserve_although_the_ledger_is_lost_with_the_wave`,
`the_fence_of_a_recovery_takes_over_a_reserve_that_only_its_host_knows_of` and `a_reserve_of_a_step_that_is_only_agreed_outlasts_a_move_to_a_store`.
So does `test_the_last_hosts_snapshot_outlasts_the_ledger` in `tests/test_lone_host.py`, on real processes.

**Cost.** One small write for each reserve. No format or message has changed.

**Limit.** The host must live until that write is done, a moment after the ledger names the reserve. A reserve whose slices are spread over several disks, with all of them on none, is still known only to the ledger.

**What is open.** A removed member's reserve from before the job's snapshot may have drifted, and only the ledger keeps the members' hash of it. So if the ledger is lost too and that host restarts, `instep recover`
doesn't take it, and offers to go back to the beginning. `a_reserve_from_before_the_snapshot_outlasts_the_ledger` in `crates/sim/tests/scripts/removed_member.rs` shows that, and is expected to fail.
A fix that has not been tried is to record in the description that the state was compared with that hash.
