# A reserve doesn't count after 128 takeovers

**Status:** open.

**How it showed.** By reading, and then in a script. Without a store, a host leaves with a [reserve](reserve-lost-with-the-ledger.md). The leader changes 128 times, the job's snapshot is lost, and that host comes back.
`instep recover` gives up every committed step, although it could have kept those up to the reserve's.

**Cause.** A commit record has the fences of the last 128 terms (`lineage.rs`). Without the fences that followed the reserve's term, nothing shows that its step was not given up.
The [hash archive](reserve-whose-hash-was-dropped.md) doesn't show that, since it may have the hash of a step that was agreed and then given up.

**Attempts.** None has been made. The fix that is left to try is to archive the fences too, each with the one before it, and to count a reserve only if an unbroken chain of them leads from its term to the record.

**Test.** `a_reserve_outlasts_any_number_of_takeovers` in `crates/sim/tests/scripts/removed_member.rs` is expected to fail.

**Cost.** None.
