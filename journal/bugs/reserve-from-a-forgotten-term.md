# A reserve did not count after 128 takeovers

Status: fixed.

**How it showed.** By reading, and then in a script. Without a store, a host leaves with a [reserve](reserve-lost-with-the-ledger.md). The leader changes 128 times, the job's snapshot is lost, and that host comes back.
`instep recover` gave up every committed step, although it could have kept those up to the reserve's.
Who found it was not recorded.

**Cause.** A commit record has the fences of the last 128 terms (`lineage.rs`). Without the fences that followed the reserve's term, nothing shows that its step was not given up.
The [hash archive](reserve-whose-hash-was-dropped.md) doesn't show that, since it may have the hash of a step that was agreed and then given up.

**Fix.** The archive has all but the newest 64 fences too, each with the one before it. Such a reserve counts only if an unbroken chain of fences leads from its term to the record, and each has kept its step
(`Descent` in `hash_archive.rs`). Until that is shown, its host keeps it and reports it apart from other reserves.

**Tests.** In `crates/sim/tests/scripts/removed_member.rs`, these fail without the fix: `a_reserve_outlasts_any_number_of_takeovers`, `a_running_leader_names_a_reserve_of_a_forgotten_term_unless_it_has_drifted`
and `a_reserve_of_a_forgotten_term_counts_only_with_the_fences_since`. A unit test in `hash_archive.rs` covers a step that a forgotten fence has given up.

**Cost.** Without a store, each takeover after the first 64 adds 64 bytes to each host's file. The inquiry of a starting leader and its answer have three more fields.

**Limit.** The chain is broken if no disk that is left has some fence, or if the job had a store for more than 64 terms in between.

**Review.** An independent tester of the core ran this once on real processes, and found no fault. A host left with a reserve of step 12, and the leader was killed 135 times. Then only that host and a host that had joined
after the last takeover kept their disks. `instep recover` went on from step 12. In a run in which the host had drifted, it saved no reserve, so the refusal of one was not tried.
