# A stop during a move to no store

**Found by** an independent review of the operator's tools.

**How it showed.** `instep stop` came during `instep store --none`, on a store that sometimes failed. The hosts exited without `keep this disk`, and the job left its store a second later. The move's command had not succeeded. This was seen twice in random runs. In the simulator, notices or the job's own end do the same.

**Cause.** The dismissal of hosts counted on the store, while the move counted on the same hosts' disks. Neither looked at the other.

**Fix.** The closing record counts no copy on a host that has said goodbye. A host that says goodbye once that record is on its way is held, until the next term knows whether its disk is needed. A move that the job's end overtakes waits for workers, like one that is begun after the end.

**Cost.** Such a move waits until the job is run again. A host may stay up to 40 s for a slow closing record, and then asks for its disk, perhaps needlessly.

**What is left.** If the leader is lost just after it has sent the closing record, and before the hosts have heard of it, a host with a notice can still leave without asking for its disk. The command has not succeeded then, so the manual says to keep the old store. That has every piece, but no command takes the job back to it without the disks.

**Test.** Scenario 4108 in tests/attacks, and crates/sim/tests/scripts/end_during_a_move.rs. The scripts with a held closing record and with an overtaken move fail without the fix.
