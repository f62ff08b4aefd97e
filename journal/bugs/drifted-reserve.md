# A reserve of a drifted state became the job's state

**Status:** fixed.

**How it showed.** An independent review of [the reserve of a removed member](removed-member-saves-no-reserve.md) let a worker drift in a step, and cut its host off before it heard of the other members' hash.
The others went on, and were lost with their disks. The host saved its state, and `instep recover` went on from it, although the ledger had another hash of that step.

**Cause.** A host that has seen no hash of a step proves its reserve by the worker's own hash. Nothing compared that with the members' hash later.

**Fix.** A reserve does not count if the ledger or the chosen commit record has another hash of its step, or if the members disputed that step and have none (`Reserve::is_refuted_by`, `Reserve::in_place_of`).
The log loses a hash with the second snapshot after it. So a job without a store keeps the hashes of the last two results before each removal of a host (`Record::farewell_hashes`).

If nobody else ever hashed the step, there is nothing to compare with, as for any lone survivor.

**Test.** `a_state_that_drifted_just_before_the_cut_is_not_recovered` in `crates/sim/tests/scripts/removed_member.rs`, which fails without the fix. It has a notice or none, and newer snapshots or none.

**Cost.** `instep recover` goes back to an older state, or to the beginning, in place of the wrong one. Without a store, a checkpoint in the ledger and a host's welcome grow by up to 2,048 hashes, or about 50 KB.
That covers the last 1,024 removals, which at one loss in 10 s are three hours. A reserve from before those can't be compared, and does not count.
