# A lone host's reserve was lost with the ledger, or never saved

Status: fixed.

**How it showed.** In a job without a store, five of six hosts were lost for good, and the ledger was lost or restored from a backup. The last host was then killed, and came back
with its disk. `instep recover` gave up every committed step, although [recovery.md](../../docs/recovery.md#the-ledger) says that the hosts have all that matters. With the ledger, nothing was lost.
That happened in either order: with the ledger lost in the wave, and after it had named the [reserve](no-reserve-after-a-restart-or-a-notice.md).
Who found it was not recorded.

**Causes.**
- Only the ledger had the description of a reserve that a running leader had ordered.
- A starting leader judged by its ledger's commit record whether a reserve was needed, and whether a host's state was agreed. With an old or empty ledger it asked for none.
- `instep recover` looked only at the ledger's reserve, and such a ledger can't name one.

**Fix.** A host writes the description of the ledger's reserve to its disk (`host/own_reserve.rs`). A starting leader judges by the record that it would go on from, and both `instep recover` and the
fence consider the reserves that hosts report (`recovery/reserve.rs`). A reserve also counts in the generation that a move to a store begins, which used to void one of an agreed step.

**Tests.** In `crates/sim/tests/scripts/reserve.rs`, each of these fails without the fix: `the_reserve_outlasts_the_ledger_that_named_it`, `the_last_host_saves_a_reserve_although_the_ledger_is_lost_with_the_wave`,
`the_fence_of_a_recovery_takes_over_a_reserve_that_only_its_host_knows_of` and `a_reserve_of_a_step_that_is_only_agreed_outlasts_a_move_to_a_store`.
So does `test_the_last_hosts_snapshot_outlasts_the_ledger` in `tests/test_lone_host.py`, on real processes.

**Cost.** One small write for each reserve.

**Limit.** The host must live until that write is done, a moment after the ledger names the reserve.

**A reserve that is spread over several disks,** with all of it on none that is left, was known only to the ledger. Each disk with a slice now keeps the description, unless it has a whole reserve of its own.
`such_a_reserve_outlasts_the_ledger_and_the_only_disk_that_has_all_of_it` tests that.

**A reserve from before the job's snapshot** may have drifted, and only the ledger kept the members' hash of it. So it was still lost with the ledger. Its description now says whether it has been compared
with that hash (`Reserve::is_compared`), and each snapshot's manifest has the newest 256 of the ledger's hashes, for a host that never heard them. That adds up to 6 KB to a commit record without a store.
In `removed_member.rs`, `a_reserve_from_before_the_snapshot_outlasts_the_ledger`, `a_reserve_that_has_been_compared_needs_no_other_record_of_the_hash` and
`a_reserve_is_compared_with_the_hash_on_another_disk_if_the_ledger_is_lost` fail without that.

**A reserve that was never compared** was still lost once the job had dropped its hash. [The hash archive](reserve-whose-hash-was-dropped.md) has fixed that.

**Review.** An independent review played about 4,500 random scripts of waves, restarts, restored ledgers, notices, recoveries and moves to a store, half of them with a drift, and 400 with steps that were only agreed.
It found [two ways to recover a drifted state](drifted-reserve.md), [two in which no reserve was saved](removed-member-saves-no-reserve.md), and [a command that returned too early](store-command-returns-too-early.md).
None recovered another job's state or steps that an operator had given up. The oracle's other objections are [explained](../open-findings.md#false-alarms).
