# A reserve of a drifted state became the job's state

Status: fixed.

**How it showed.** An independent review of [the reserve of a removed member](removed-member-saves-no-reserve.md) let a worker drift in a step, and cut its host off before it heard of the other members' hash.
The others went on, and were lost with their disks. The host saved its state, and `instep recover` went on from it, although the ledger had another hash of that step.

**Cause.** A host that has seen no hash of a step proves its reserve by the worker's own hash. Nothing compared that with the members' hash later.

**Fix.** A reserve does not count if the ledger or the chosen commit record has another hash of its step, or if the members disputed that step and have none (`Reserve::is_refuted_by`, `Reserve::in_place_of`).
The log loses a hash with the second snapshot after it. So a job without a store keeps the hashes of the last two results before each removal of a host (`Record::farewell_hashes`).

If nobody else ever hashed the step, there is nothing to compare with, as for any lone survivor.

**Test.** `a_state_that_drifted_just_before_the_cut_is_not_recovered` in `crates/sim/tests/scripts/removed_member.rs`, which fails without the fix. It has a notice or none, and newer snapshots or none.

**Cost.** `instep recover` goes back to an older state, or to the beginning, in place of the wrong one. Without a store, a checkpoint in the ledger and a host's welcome grow by up to 2,048 hashes, or about 50 KB.
That covers the last 1,024 removals, which at one loss in 10 s are three hours. A reserve from before those can't be compared, and does not count.

**Review.** An independent review found that a reserve still counted if the job had no hash of its step at all. `instep recover` went on from a drifted state in two such cases: a spare had been cut off, for which no hash was kept,
or the ledger had been lost and the job had gone on with a new one. Now a state from before the job's snapshot is saved or counts only if it is compared with the members' hash.
So that a sound one still counts, the job keeps the hashes of the last four seconds of steps, 128 at most, when a spare stops following and when a term begins, and [they outlast the ledger](reserve-lost-with-the-ledger.md).
`the_reserve_of_a_spare_that_was_cut_off_is_recovered_unless_it_has_drifted` and `a_reserve_is_compared_although_the_ledger_was_lost_while_its_host_was_away` fail without that.

If every record of the members' later steps is lost too, the reserve looks like a lone survivor's, and [is believed](drift-that-nobody-else-has-hashed.md).
