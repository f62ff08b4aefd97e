# Hosts took the state away during a move to a store

Status: fixed.

**Found by** an independent review of the fix of [4009](4009-kept-steps-leave-during-a-move.md).

**How it showed.** A job's first store took the commit records, but no piece. All hosts got a notice, and the coordinator was lost. No host printed `keep this disk`, although the whole state was only on their disks. The move's command had not succeeded.

**Cause.** A host that hears no leader looked for kept steps from before the move, but not for such a snapshot or log.

**Fix.** It also asks for its disk while its commit record rests on any piece of an earlier generation (`own_keep_reason`).

**Cost.** Between a move or an accepted loss and the next snapshot, a host that leaves without hearing a leader stays 13 s and asks for its disk, perhaps needlessly. Its exit code is 1 without a notice, and still 0 with one.

**Test.** Scenario 4101 in tests/attacks, and crates/sim/tests/scripts/end_during_a_move.rs.
