# 703, 711: After a `break`, a snapshot was saved on trust or not at all

Status: fixed.

**How it showed.** Six loops changed a few elements for an evaluation and left by `break`, and five hosts were killed. The sixth's state was saved with a warning,
replaced the sound log, and was trained on (703). Without any fault, a lone worker with 32 MiB that left by `break` saved no last snapshot, so `instep export` gave
step 0 (711). It was among this journal's open findings or documented limits, and an independent review of `17b4704` reproduced it.

**Cause.** A share of over 8 MiB was not hashed before the loop got the state, so nothing could prove a snapshot of it. The leader gave such a snapshot up, unless it
took the state for the only copy.

**Fix.** Every result is [hashed right after `apply`](303-503-loop-changes-the-state.md), and a snapshot must have that hash. The rule that took one on trust is gone, and
so is its limit in docs/promises.md. If members were lost before they had reported, one report for each block is enough to prove a snapshot, but not to call
anybody drifted. If some block has none, each member hashes the whole result before its loop gets it. Without that, `close` waited for its whole `timeout` with a sound
state that nothing could prove (`close_saves_the_only_copy_although_the_other_members_were_lost_with_their_hashes`).

This also ends the other case of that rule, in which a job without a store gave a sound snapshot up as unprovable while the hosts with the log were leaving.

**Test.** `a_state_that_is_borrowed_at_a_break_is_not_saved_although_commits_wait_for_a_snapshot` in `crates/sim/tests/scripts/result_hashes.rs`, and
`tests/test_snapshots.py::test_a_snapshot_after_a_break_needs_a_hash_from_before_it`. Both fail without the fix. Scenarios 703 and 711 pass.

**Cost.** That of the hashes. If the saved data is lost and every loop has left with a changed state, the job now waits for the data or its operator. A loop that is only in a `flush`
[gets `False`](802-flush-waits-for-its-own-snapshot.md), and the snapshot is proved when it asks for a step.

**Review.** An independent review read the proof of a snapshot, and had a member leave by `break` while the others were lost with their hashes. The state was
copied only once.
