# 702: A lone member that had drifted was believed

Status: fixed.

**How it showed.** One member's `apply` went wrong once, and the step's other members were preempted. Its wrong hash was saved, and it ended as `"finished"`. Under
`--max-workers 1`, two spares that had the right result failed with `StateMismatch`. It was among this journal's open findings or documented limits, and an independent review of `17b4704` reproduced it.

**Cause.** A job's only veteran is believed by itself. The leader made an exception only if it remembered that two whole hashes had differed. So it missed a dispute
about a share, one that an earlier leader had seen, and one that a host had held back for half a second. Spares were never asked.

**Fix.** Hosts report at once, and a difference goes into the ledger as a retry with a cause of its own. All members then hash the whole state. If fewer than two
veterans remain first and no hash is saved, hosts reload every worker that computed the step, and a single hash counts only if it is of a replay. The member stays a
member meanwhile, for up to 300 s, since a spare with another program would otherwise take its place.

Under `--max-workers 1`, a spare that has passed the hash before a step hashes its result too. The member's hash waits for one such report, for at most three steps'
time or a second. A spare disputes it only if the saved data can rebuild the state. A needless reload may destroy the only copy.

The first form kept the dispute until the next step was agreed. A script and a seed then showed a member that the majority had found right, and that reloaded when
another left. So the entry that removes those who were wrong also settles the dispute.

A result that only one of several members has hashed is now [treated as disputed too](drift-that-nobody-else-has-hashed.md).

**Test.** `crates/sim/tests/scripts/result_hashes.rs`: `a_disputed_member_loads_the_state_again_if_the_other_dies_at_once`, `a_dispute_outlives_the_leader`,
`a_dispute_about_one_share_is_not_forgotten_when_the_others_die` and `the_only_member_stays_one_while_it_replays_a_step_that_a_spare_disputes`, which fail
without the fix. Scenarios 702 and 42 pass.

**Cost.** A hash of the whole state by every member for each dispute, and one restore if it leaves a lone member. Under `--max-workers 1` the job goes no faster than
its quickest spare that keeps up, which hashes the whole state twice a step. The ledger's record has a new field, and a retry two new causes.

**Review.** An independent review tried about 1,700 disputes in the simulator: among one to four members, with a store or none, in the last step or between two
loops, and followed by a takeover, kills, pauses, notices, `aside`, `flush`, `break` or a blackout. It found two bugs, both after a dispute that a spare had raised.

If the member went before it had replayed the step, the spare took its place and was believed, although it was the one that had drifted. Now spares that have reported
that result load the state again too once no veteran is left. If the saved data is lost just then, the job waits for it. And a member that left by `break` after it was
told to load the state again stayed until its `timeout`, for a snapshot that it could not give, and kept the spare out. Now it leaves at once. The tests are
`a_spare_that_has_disputed_a_result_is_not_believed_because_the_member_goes` and `a_member_that_leaves_in_place_of_replaying_a_disputed_step_stays_for_no_snapshot`.

A second review killed the member's host on real processes after a drifted spare's dispute, once with a store and once without, and the job ended with the right state
both times; it did not try losing the saved data at that moment.
