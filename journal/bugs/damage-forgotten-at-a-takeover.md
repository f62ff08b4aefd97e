# Known damage in the store was forgotten at a takeover

Status: fixed.

**How it showed.** In an independent review, one bit of a slice rotted. The leader found it, stopped committing, and was killed before the repair. The standby committed on, and `instep status` vouched for the store.
When the hosts were then replaced, all 174 steps were lost, in three runs of five.

**Cause.** The damaged objects were known only in the leader's memory. A new leader lists the store before it commits, but a listing shows only sizes, and its scrub may reach a given slice an hour later.

**Fix.** The ledger lists the objects that are damaged or unreadable (`JobState::damaged`). That entry goes ahead of the next commit record, and the log speaks of the damage only once the ledger has it.
The next commit record repeats the list, so it outlives a lost ledger too. A new leader takes the union of the ledger's, the hosts' and the record's lists, commits nothing, and orders the repair.
It also reads those objects first, since an old ledger may name one that has been repaired. Lost objects are not listed: the first listing finds them again, and there may be tens of thousands.

**Not chosen.** A new leader could read everything before its first commit. That needs no saved field, but stops a job with a 16 GB state for 13 s at every takeover (computed for 10 Gbit/s).

**Tests.** In `crates/sim/tests/scripts/store_verification.rs`: `a_new_leader_commits_nothing_on_top_of_damage_that_the_last_one_had_found`, with a restart and with a blackout that loses the ledger,
and `damage_that_only_an_old_ledger_remembers_is_cleared_by_reading`.

**Limit.** A leader that died between its read and the ledger's entry had told nobody. It now [tells the hosts too](7008-damage-that-was-read-is-forgotten.md).

**Review.** An independent review [tried variations](../runs/promises.md#tries-at-breaking-the-fixes) on real processes.
