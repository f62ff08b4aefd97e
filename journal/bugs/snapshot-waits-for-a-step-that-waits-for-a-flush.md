# A repair waits for ever if one member flushes after the membership has changed

Status: fixed.

**How it showed.** Seed 701057100 of the full sweep on `be907a1`. The store had lost an object, so commits waited for a new snapshot. The leader gave that snapshot up every 10 s, until the workers' `timeout`.
No step was lost. It takes only two lost hosts, a lost object and a loop in which some members call `flush` and others don't.

**Cause.** A snapshot counts once two members have hashed each block. A member that has carried its gradients into a smaller membership answers with the share that it hashed for the old one, since its loop
may have the state borrowed. A member in a `flush` hashes its share of the new one. If the result's hash is not saved, some block then has only one hash, and the leader waits for the next step to settle it.
But that step waits for the member in the `flush`, which waits for the commit, which waits for the snapshot.

**Fix.** When such a snapshot is given up while commits wait for it, the leader ends the flushes, as it already did for a state that may be borrowed (`Failure::Unsettled` in
`coordinator/durability/snapshots/taking.rs`). The members then end the next step, whose hashes prove the next snapshot.

**Test.** `a_repair_goes_on_if_one_member_flushes_and_the_others_have_hashed_for_another_membership` in `crates/sim/tests/scripts/lost_data.rs` fails without the fix. The seed passes with it.

**Cost.** The job still stands still for 10 s and takes the snapshot twice, and that `flush` returns `False`, as [documented](../../docs/api.md).

**Review.** An independent review ran 68 variations of the script: four to eight hosts, one to three of them lost, one, all but one or all survivors in a `flush`, steps of 1 s with 64 MB or of 25 s with 15 GB,
and a takeover during the wait or none. The job went on in each.
